"""S5: One transaction of 245 MB takes each router past the 256 MiB that it is given (K32).

Promise: B12. Cause: a router holds an epoch whole (crates/commit/router/src/merge.rs). journal/bugs/a-router-held-large-commits-twice.md says what was done.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes gigabytes.
from rig import *
from _watch import megabytes

LIMIT, ROWS, PIECE = 256, 235_000, 5000

with cluster(router_memory=LIMIT, storage_memory=256) as c:
    routers = c.pids("router")
    inserts = [f"INSERT INTO files SELECT k, repeat(md5(k::text), 32) FROM generate_series({first}, {first + PIECE - 1}) k" for first in range(0, ROWS, PIECE)]
    Session(c.url).must("CREATE TABLE files (k int PRIMARY KEY, v text)", "BEGIN", *inserts, "COMMIT")
    peaks = [megabytes(router, "VmHWM") for router in routers]
    expect(max(peaks) <= LIMIT, True, what=f"peaks of {peaks} MB are within {LIMIT}")
