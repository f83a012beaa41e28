"""S1: `ledgerline upgrade` neither renews nor names a partition key that 0.4.0 misread, so rows stay in, and go on reaching, the wrong partition, and a dump restores that partition empty.

Promises: D97, D31. The changelog says what becomes of an index, a check, a routine, a policy and a view, but not of a partition key.
LEDGERLINE_0_4_0 names the binary of 0.4.0, which routes the row in the same way.
Cause: `Outdated::of` (crates/operate/extract/src/outdated.rs) looks only at indexes and checks.
It showed in every run. CONTROL=1 leaves out the letter that 0.4.0 mismatched, and holds.
"""
# Slow set: takes long.
import os

import rig
from _dump import restored
from rig import Cluster, Session, expect_all, scratch

NAME = "sam" if os.environ.get("CONTROL") else "\u017fam"
this = rig.BINARY
with scratch() as folder:
    rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        Session(old.url).must("CREATE TABLE fans (name text) PARTITION BY LIST ((name ~* '^[a-z]+$'))",
                              "CREATE TABLE plain PARTITION OF fans FOR VALUES IN (true)",
                              "CREATE TABLE others PARTITION OF fans FOR VALUES IN (false)",
                              f"INSERT INTO fans VALUES ('ann'), ('bob'), ('{NAME}'), ('r2d2')")
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        upgrade, session = new.do("upgrade"), Session(new.url)
        if "fans" not in upgrade.stdout + upgrade.stderr:
            session.must(f"INSERT INTO fans VALUES ('{NAME}')")
            copy, errors = restored(new.url)
            expect_all(("rows that break their partition's bound", session("SELECT count(*) FROM plain WHERE name !~* '^[a-z]+$'"), 0),
                       ("the restored rows", copy("SELECT count(*) FROM fans"), 5),
                       ("errors of the restore", errors, []))
