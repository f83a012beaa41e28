"""S2: a unique index that 0.4.0 made, and whose function calls `now()`, still admits duplicates after the upgrade.

0eb847c7 refuses only a new one. Its journal admits this, but no marked test shows it. 0.4.0 has the bug too.
Promises: D149, D31.
Cause: its entries are computed at its author's time (crates/sql/planner/src/plan/pinned.rs), and writes are neither judged otherwise nor refused.
Seen on 4f3869f1. It holds with CONTROL=1, whose function asks for no time. LEDGERLINE_0_4_0 names the binary of 0.4.0.
"""
# Slow set: takes long.
import os

import rig
from rig import Cluster, Session, expect, scratch

this, limit = rig.BINARY, "'infinity'" if os.environ.get("CONTROL") else "now()"
with scratch() as folder:
    rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        Session(old.url).must(f"CREATE FUNCTION has_begun(timestamptz) RETURNS bool LANGUAGE sql IMMUTABLE AS $$SELECT $1 <= {limit}$$",
                              "CREATE TABLE holds (seat int, since timestamptz)", "CREATE UNIQUE INDEX ON holds (seat) WHERE has_begun(since)")
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        new.do("upgrade").check_returncode()
        session = Session(new.url)
        for _ in range(2):
            session("INSERT INTO holds VALUES (7, now())")
        expect(session("SELECT count(*) FROM holds WHERE has_begun(since)"), 0, 1, what="the holds of one seat")
