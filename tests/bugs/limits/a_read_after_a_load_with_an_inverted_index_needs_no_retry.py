"""S5: with no fault, a read that comes straight after a load of 200,000 rows with an inverted index may fail with 40001. No row is lost.

Seen on 681fe0ad. The rows have two million entries, and the commit is confirmed before storage has applied them.
So that a fast machine shows it too, the three storage processes here share one processor.
"""
# Slow set: takes long, judges a time, takes gigabytes.
import contextlib
import os

from rig import Session, cluster, expect_all

with cluster(gateways=1, journals=1, checkers=1) as c:
    s = Session(c.url)
    s.must("CREATE TABLE events (id int PRIMARY KEY, tags int[])", "CREATE INDEX ON events USING gin (tags)")
    processor = min(os.sched_getaffinity(0))
    for pid in c.pids("storage"):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), {processor})
    tags = ", ".join(f"n % {991 + place} * 10 + {place}" for place in range(10))
    s.must(f"INSERT INTO events SELECT n, ARRAY[{tags}] FROM generate_series(1, 200000) n")
    expect_all(("the first read", s("SELECT id FROM events WHERE id = 5"), 5),
               ("the first search", s("SELECT count(*) FROM events WHERE tags @> '{0}'"), 200_000 // 991))
