"""S5: with no fault, a read that comes straight after a COPY of millions of narrow rows may fail with 40001. No row is lost.

Seen on 4f9b8974. Such a load is one ordinary commit. It is confirmed before storage has applied it, which took each process 2.9 s of processor time,
and a read waits only 2 s. So that a fast machine shows it too, the three storage processes here share one processor.
"""
# Slow set: takes long, judges a time, takes gigabytes.
from rig import *

ROWS = 4_000_000

with cluster(gateways=1, journals=1, checkers=1) as c:
    s = Session(c.url)
    s.must("CREATE TABLE t (id int PRIMARY KEY)")
    processor = min(os.sched_getaffinity(0))
    for pid in c.pids("storage"):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), {processor})
    with s.connection.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write("".join(f"{number}\n" for number in range(ROWS)))
    first = s("SELECT count(*) FROM t")
    assert first == ROWS or "waiting for storage" in s.complaint, first
    expect(first, ROWS, what="the first count after the load")
