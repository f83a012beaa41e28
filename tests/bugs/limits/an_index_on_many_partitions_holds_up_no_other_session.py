"""S4: `CREATE INDEX` on an empty table with ten years of daily partitions freezes its gateway's thread for 4 to 5 s at its commit (K38).

No other session of the thread gets any answer meanwhile, not even to `SELECT 1`. The stall is quadratic: 2,000 partitions take about 2 s.

Promise: B6 (a read waits at most 2 s), and docs/limits.md (a long statement yields its thread every quarter of a millisecond).

Cause: `Divider::guard` (crates/commit/transaction/src/commit/read_write_set.rs) compares every key with every guarded table, and
has no checkpoint. Each changed table brings hundreds of keys. It had 98% of a profile of the stall.
An earlier, shorter stall comes while the index is filled, in `scan_as_of` and `note_if_redefined`.

Seen 3 of 3. Control: it holds with CONTROL=1, where one year's partitions get the index.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, judges a time.
from rig import *
from _partitions import partitioned
from _watch import watch

with cluster(gateways=1, gateway_threads=1) as c:
    session = Session(c.url)
    session.must(*partitioned("sales", 6 if os.environ.get("CONTROL") else 60, 61))
    seen = watch(c.pids("gateway")[0], Session(c.url), session, "CREATE INDEX ON sales (amount)", most_seconds=120)
    assert seen.answer == -1, seen.answer
    expect(seen.gap < 2, True, what=f"another session waited {seen.gap:.1f} s for `SELECT 1`, which is under 2 s")
