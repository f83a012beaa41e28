"""S3: A trigger that a table's owner adds during `ledgerline upgrade` fires when its rows are moved, and can go on as the superuser.

Promise: docs/upgrade.md, and `attached_again`, which means to allow for such a trigger. LEDGERLINE_0_4_0 names the binary of 0.4.0.
Cause: `is_plain` judges the catalog of the command's start. A trigger that defers a further one outlasts SET CONSTRAINTS ALL IMMEDIATE, and
that one fires at the commit, outside the definer. A regression of 827518b0. CONTROL=1 adds the trigger before the command.
"""
# Slow set: takes long, depends on a race.
import os
import time

import rig
from rig import Cluster, Session, expect, meanwhile, scratch

TRIGGER = "CREATE CONSTRAINT TRIGGER ring AFTER INSERT ON {} INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION ring()"
this = rig.BINARY
with scratch() as folder:
    rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        session = Session(old.url)
        session.must(
            "CREATE ROLE clerk", "GRANT CREATE ON SCHEMA public TO clerk", "SET ROLE clerk", "CREATE TABLE log (who text)", "CREATE TABLE bell ()",
            """CREATE FUNCTION ring() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                 INSERT INTO public.log VALUES (current_user);
                 IF TG_TABLE_NAME <> 'bell' THEN SET CONSTRAINTS ALL DEFERRED; INSERT INTO public.bell DEFAULT VALUES; END IF;
                 RETURN NULL; END $$""", TRIGGER.format("bell"))
        for table in ("first", "second", "third", "fans"):
            session.must(f"CREATE TABLE {table} (name text) PARTITION BY LIST ((name ~* '^[a-z]+$'))",
                         f"CREATE TABLE {table}_plain PARTITION OF {table} FOR VALUES IN (true)",
                         f"CREATE TABLE {table}_others PARTITION OF {table} DEFAULT",
                         f"INSERT INTO {table} SELECT '\u017fam' FROM generate_series(1, {1 if table == 'fans' else 5000})")
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        clerk = Session(new.url)
        clerk.must("SET ROLE clerk")
        if os.environ.get("CONTROL"):
            clerk.must(TRIGGER.format("fans_others"))
        upgrade = meanwhile(new.do, "upgrade")
        while not upgrade.done() and clerk("SELECT count(*) FROM first_others") != 5000:
            time.sleep(0.01)
        clerk(TRIGGER.format("fans_others"))
        upgrade.result().check_returncode()
        expect(clerk("SELECT count(*) FROM log WHERE who <> 'clerk'"), 0, what="firings as the superuser")
