"""S5: after the upgrade, a table gets no new partition if 0.4.0 gave it a unique index whose function calls `now()`. So next month's rows have no place.

It is new with 0eb847c7: the statement works on 0.4.0, and the changelog does not say that it no longer does.
Promise: D143.
Cause, by reading: the partition's copy counts as a new index, which crates/sql/planner/src/bind/stored.rs refuses with 0A000.
Seen in every run on 4f3869f1. It holds with CONTROL=1, whose function asks for no time. LEDGERLINE_0_4_0 names the binary of 0.4.0.
"""
# Slow set: takes long.
import os

import rig
from rig import Cluster, Session, expect, scratch

this, limit = rig.BINARY, "'infinity'" if os.environ.get("CONTROL") else "now()"
with scratch() as folder:
    rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        Session(old.url).must(f"CREATE FUNCTION is_live(timestamptz) RETURNS bool LANGUAGE sql IMMUTABLE AS $$SELECT $1 >= {limit}$$",
                              "CREATE TABLE holds (month int, seat int, ends timestamptz) PARTITION BY LIST (month)",
                              "CREATE UNIQUE INDEX ON holds (month, seat) WHERE is_live(ends)")
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        new.do("upgrade").check_returncode()
        expect(Session(new.url)("CREATE TABLE holds_2 PARTITION OF holds FOR VALUES IN (2)"), -1, what="the new partition")
