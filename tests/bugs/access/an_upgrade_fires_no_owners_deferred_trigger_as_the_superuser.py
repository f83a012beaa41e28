"""S3: While `ledgerline upgrade` or a restore moves the rows of a misread partition key, a plain role's trigger runs as the superuser.

Promise: docs/upgrade.md, and `is_plain`: none of the owner's code is run by a superuser. LEDGERLINE_0_4_0 names the binary of 0.4.0.
Cause: `partition_key::is_plain` passes a forced policy that reads a view, and the view may call a function that writes. `attach_again` ends
with SET CONSTRAINTS ALL IMMEDIATE, but a trigger that fires then may defer a further one. That fires at the commit, outside the definer.
It shows in every run, and is a regression of 827518b0: the binary before it moves no rows. CONTROL=1 leaves the second deferral out.
"""
# Slow set: takes long.
import os

import rig
from rig import Cluster, Session, expect_all, ledgerline, scratch

AGAIN = "" if os.environ.get("CONTROL") else "SET CONSTRAINTS ALL DEFERRED;"
WHO = "SELECT count(*) FROM log WHERE who <> 'clerk'"
this = rig.BINARY
with scratch() as folder:
    rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        Session(old.url).must(
            "CREATE ROLE clerk", "GRANT CREATE ON SCHEMA public TO clerk", "SET ROLE clerk",
            "CREATE TABLE log (who text)", "CREATE TABLE bell (n int)",
            f"""CREATE FUNCTION ring() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                  INSERT INTO public.log VALUES (current_user);
                  IF NEW.n = 1 THEN {AGAIN} INSERT INTO public.bell VALUES (2); END IF;
                  RETURN NULL; END $$""",
            "CREATE CONSTRAINT TRIGGER ring AFTER INSERT ON bell INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION ring()",
            "CREATE FUNCTION pull() RETURNS bool LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.bell VALUES (1); RETURN true; END'",
            "CREATE VIEW pulled AS SELECT pull()",
            "CREATE TABLE fans (name text) PARTITION BY LIST ((name ~* '^[a-z]+$'))",
            "CREATE TABLE fans_plain PARTITION OF fans FOR VALUES IN (true)", "CREATE TABLE fans_others PARTITION OF fans DEFAULT",
            "INSERT INTO fans VALUES ('\u017fam')", "ALTER TABLE fans ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
            "CREATE POLICY everybody ON fans USING ((SELECT pull FROM pulled))")
        old.do("backup", "--to", folder / "archive").check_returncode()
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        new.do("upgrade").check_returncode()
        upgraded = Session(new.url)(WHO)
    ledgerline("restore", "--dir", folder / "copy", "--from", folder / "archive").check_returncode()
    with Cluster(folder / "copy", gateways=None, journals=None, subscribers=None, checkers=None) as copy:
        expect_all(("firings as the superuser in the upgrade", upgraded, 0), ("those in the restore", Session(copy.url)(WHO), 0))
