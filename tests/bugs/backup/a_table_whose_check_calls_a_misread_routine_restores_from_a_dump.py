"""S1: A dump restores a table empty if its check calls a function that 0.4.0 misread, and a row breaks that.

Promise: D97. LEDGERLINE_0_4_0 names the binary of 0.4.0.
Cause: it kept its old meaning, and the restore read it by the new. See journal/bugs/a-dump-forgets-the-rules-of-old-sql.md.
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
        Session(old.url).must("CREATE FUNCTION is_word(t text) RETURNS bool IMMUTABLE LANGUAGE sql AS $$ select t ~* '^[a-z]+$' $$",
                              "CREATE TABLE fans (name text CHECK (is_word(name)))",
                              "INSERT INTO fans VALUES ('ann'), ('\u017fam'), ('bob')")
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        new.do("upgrade").check_returncode()
        copy, errors = restored(new.url)
        expect_all(("the restored rows", copy("SELECT count(*) FROM fans"), 3), ("errors of the restore", errors, []))
