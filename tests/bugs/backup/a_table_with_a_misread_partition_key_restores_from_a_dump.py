"""S1: If a partition key from 0.4.0 is an expression that 0.4.0 misread, such as `name ~* '[a-z]'` for `ſ`, a dump may restore a partition empty, with an error. `ledgerline upgrade` names the table.

Promise: D97. LEDGERLINE_0_4_0 names the binary of 0.4.0.
Cause: the key keeps its old meaning, and the restore reads it by the new. See journal/bugs/an-upgrade-passed-over-domains-columns-and-keys.md.
"""
# Slow set: takes long.
import os

import rig
from _dump import restored
from rig import Cluster, Session, expect_all, scratch

this = rig.BINARY
with scratch() as folder:
    rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        Session(old.url).must("CREATE TABLE fans (name text) PARTITION BY LIST ((name ~* '^[a-z]+$'))",
                              "CREATE TABLE plain PARTITION OF fans FOR VALUES IN (true)", "CREATE TABLE others PARTITION OF fans DEFAULT",
                              "INSERT INTO fans VALUES ('ann'), ('\u017fam'), ('r2d2')")
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        new.do("upgrade").check_returncode()
        copy, errors = restored(new.url)
        expect_all(("the restored rows", copy("SELECT count(*) FROM fans"), 3), ("errors of the restore", errors, []))
