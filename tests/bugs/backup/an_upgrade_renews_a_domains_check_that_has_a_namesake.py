"""S1: If a domain's misread check has a namesake in a domain over it, `upgrade` renews the wrong one at every run, and a dump restores the table empty.

Promises: D97, D31. Cause: `origin` (crates/operate/extract/src/outdated.rs) takes the outermost domain that has a check of that name.
0.4.0 restores its own dump. With CONTROL=1 the names differ. LEDGERLINE_0_4_0 names the binary of 0.4.0.
"""
# Slow set: takes long.
import os

import rig
from _dump import restored
from rig import Cluster, Session, expect_all, scratch

this, name = rig.BINARY, "short" if os.environ.get("CONTROL") else "sound"
with scratch() as folder:
    rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        Session(old.url).must("CREATE DOMAIN word AS text CONSTRAINT sound CHECK (VALUE ~* '^[a-z]+$')",
                              f"CREATE DOMAIN tag AS word CONSTRAINT {name} CHECK (length(VALUE) < 5)",
                              "CREATE TABLE tags (tag tag)", r"INSERT INTO tags VALUES ('ann'), (U&'\017Fam')")
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        new.do("upgrade").check_returncode()
        again = new.do("upgrade").stdout
        copy, errors = restored(new.url)
        expect_all(("whether a second run renews anything", "Renewing" in again, False),
                   ("restored rows", copy("SELECT count(*) FROM tags"), 2), ("errors of the restore", errors, []))
