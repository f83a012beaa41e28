"""S1: A domain of 0.4.0 that some table already has keeps its old rules after `ledgerline upgrade`. A later column of it with another collation admits bad rows, and a dump restores that table empty.

Promises: D97, D31. LEDGERLINE_0_4_0 names the binary of 0.4.0.
Cause: `renew_in` (extract/src/outdated/in_place.rs) gives the newest rules to a domain that reads alike so far only if it is unused.
This is an_upgrade_renews_a_generated_column_and_an_unused_domain.py with one more table.
Seen in every run. No regression: the binary before b25bf58e has it too. CONTROL=1 makes the domain after the upgrade, and holds.
"""
# Slow set: takes long.
import os

import rig
from _dump import restored
from rig import Cluster, Session, expect_all, scratch

SCHEMA = ["CREATE DOMAIN small AS text CHECK (VALUE = lower(VALUE))", "CREATE TABLE tags (tag small)"]
IS_CONTROL, this = os.environ.get("CONTROL"), rig.BINARY
with scratch() as folder:
    rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        Session(old.url).must(*([] if IS_CONTROL else SCHEMA))
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        upgrade, session = new.do("upgrade"), Session(new.url)
        upgrade.check_returncode()
        print(upgrade.stdout)
        for statement in SCHEMA if IS_CONTROL else []:
            session(statement)
        session.must('CREATE TABLE words (word small COLLATE "C")', "INSERT INTO words VALUES ('ann')")
        expect_all(("a bad word", session("INSERT INTO words VALUES ('Émile')"), "23514"),
                   ("the rows of a restored dump", restored(new.url)[0]("SELECT count(*) FROM words"), session("SELECT count(*) FROM words")))
