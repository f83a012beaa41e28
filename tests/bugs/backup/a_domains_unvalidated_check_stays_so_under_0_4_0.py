"""S2: before `upgrade`, a domain takes a `NOT VALID` check, which 0.4.0 takes for valid. Its dump then restores the table empty, and after any ALTER DOMAIN there, VALIDATE passes over bad rows.

Promises: D144 and docs/upgrade.md ("Features that need the new version are unavailable until then"), D50. 0.4.0 alone refuses NOT VALID.
It shows in a cluster that mixes the releases too. An import makes such checks by itself.
Cause: `add_domain_check` (crates/sql/ddl/src/user_type.rs, 0d22cb41) does not wait for version 9, and 0.4.0 marks each table's copy as validated.
Seen 3 of 3 on 2944c5fe. It holds with CONTROL=1, which does not go back. LEDGERLINE_0_4_0 names the binary of 0.4.0.
"""
# Slow set: takes long.
import os
import sys

import rig
from _dump import restored
from rig import Cluster, Session, expect_all, scratch

this, old = rig.BINARY, os.environ["LEDGERLINE_0_4_0"]
with scratch() as folder:
    rig.BINARY = old
    with Cluster(folder / "cluster") as c:
        Session(c.url).must("CREATE DOMAIN small AS int", "CREATE TABLE t (id int PRIMARY KEY, n small)", "INSERT INTO t VALUES (1, 500), (2, 5)")
    rig.BINARY = this
    with Cluster(folder / "cluster") as c:
        assert c.healthy()
        added = Session(c.url)("ALTER DOMAIN small ADD CONSTRAINT low CHECK (VALUE < 100) NOT VALID")
    if added == "0A000":
        sys.exit(0)
    assert added == -1, added
    rig.BINARY = this if os.environ.get("CONTROL") else old
    with Cluster(folder / "cluster") as c:
        assert c.healthy()
        dumped = restored(c.url)[0]("SELECT count(*) FROM t")
        Session(c.url).must("ALTER DOMAIN small SET DEFAULT 1")
    rig.BINARY = this
    with Cluster(folder / "cluster") as c:
        assert c.healthy()
        expect_all(("VALIDATE with a row that fails", Session(c.url)("ALTER DOMAIN small VALIDATE CONSTRAINT low"), "23514"),
                   ("the rows that the dump restored", dumped, 2))
