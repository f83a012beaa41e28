"""S1: `ledgerline upgrade` only names a partition key that 0.4.0 misread, such as `name ~* '[a-z]'` for `ſ`, if a row has no partition to go to, if the database has a publication, or if the table has a trigger, a foreign key, an index on an expression, or uses a routine or a type of a user's. A dump may then restore a partition empty, with an error.

Promise: D97. LEDGERLINE_0_4_0 names the binary of 0.4.0.
Cause: moving its rows would have other effects. See journal/bugs/an-upgrade-passed-over-domains-columns-and-keys.md.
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
                              "CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END'",
                              "CREATE TRIGGER pass BEFORE INSERT ON fans FOR EACH ROW EXECUTE FUNCTION pass()",
                              "INSERT INTO fans VALUES ('ann'), ('\u017fam'), ('r2d2')")
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        new.do("upgrade").check_returncode()
        copy, errors = restored(new.url)
        expect_all(("the restored rows", copy("SELECT count(*) FROM fans"), 3), ("errors of the restore", errors, []))
