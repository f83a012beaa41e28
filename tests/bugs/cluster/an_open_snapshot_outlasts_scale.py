"""S5: A transaction that began less than half a minute before `scale` removes storage can never read again, with no fault.

docs/isolation.md promises that a snapshot can be read for as long as its transaction stays open, and the README that the cluster shrinks
while it serves. So a `pg_dump` or a report that has just begun fails, and docs/placement.md admits it. The new replicas of a range have
only its present, so the old snapshot lives only on the processes that are leaving. These stay while they hold a snapshot
(`holds_history`, crates/operate/placement/src/survey.rs), but gateways send a `Hold` only at an age of 20 to 30 s (`Holds::tick`,
crates/commit/transaction/src/read/holds.rs). Have gateways name all of their open snapshots to a draining process at once, or keep
a drained process for as long as that takes.
"""
# Slow set: takes long.
from rig import *

with cluster(subscribers=6, gateway_cache=0) as c:
    reader = Session(c.url)
    reader.must("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 1000)", "BEGIN READ ONLY")
    expect(reader("SELECT count(*) FROM t"), 1000)
    scaling = meanwhile(c.do, "scale", "--subscribers=3")
    end = time.monotonic() + 45  # `scale` may rightly wait for the reader
    while not scaling.done() and time.monotonic() < end:
        time.sleep(0.5)
    time.sleep(2)
    answer = reader("SELECT count(*) FROM t")
    expect(answer, 1000, what=f"the same query after `scale` ({reader.complaint})")
    reader.must("COMMIT")
    assert scaling.result().returncode == 0
