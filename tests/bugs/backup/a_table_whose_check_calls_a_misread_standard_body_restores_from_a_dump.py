"""S1: A routine that 0.4.0 misread, such as one with `name ~* '[a-z]'` for `ſ`, keeps its old meaning if its body may be a standard one, or if a generated column or a partition key calls it. A restored dump answers otherwise, and may leave a table that uses it empty, with an error.

Promise: D97. LEDGERLINE_0_4_0 names the binary of 0.4.0.
Cause: the old rules are the only mark of such a body, and the restore reads it by the new. See journal/bugs/a-dump-forgets-the-rules-of-old-sql.md.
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
        Session(old.url).must("CREATE FUNCTION is_word(t text) RETURNS bool IMMUTABLE LANGUAGE sql RETURN t ~* '^[a-z]+$'",
                              "CREATE TABLE fans (name text CHECK (is_word(name)))",
                              "INSERT INTO fans VALUES ('ann'), ('\u017fam'), ('bob')")
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        new.do("upgrade").check_returncode()
        copy, errors = restored(new.url)
        expect_all(("the restored rows", copy("SELECT count(*) FROM fans"), 3), ("errors of the restore", errors, []))
