"""S5: Two ordinary inserts of 150 MB take each router past the 256 MiB that it is given (K32).

Promise: B12 (a router holds no more than 256 MiB). docs/pauses-and-overload.md admits that nothing enforces the total.

Cause: a router holds each large transaction whole, about twice over, while it passes through (crates/commit/router). This is
from that document, and was not traced further.

Seen 3 of 3, with 355 to 674 MB. Control: it holds with CONTROL=1, where the same rows are committed in pieces of 2 MB.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes gigabytes.
from rig import *
from _watch import megabytes

LIMIT, ROWS = 256, 150_000
PIECE = 2000 if os.environ.get("CONTROL") else ROWS


def load(url, table):
    Session(url).must(f"CREATE TABLE {table} (k int PRIMARY KEY, v text)",
                      *[f"INSERT INTO {table} SELECT k, repeat(md5(k::text), 32) FROM generate_series({first}, {first + PIECE - 1}) k"
                        for first in range(0, ROWS, PIECE)])


with cluster(router_memory=LIMIT, storage_memory=256) as c:
    routers = c.pids("router")
    for loader in [meanwhile(load, url, f"load_{number}") for number, url in enumerate(c.urls[:2])]:
        loader.result()
    peaks = [megabytes(router, "VmHWM") for router in routers]
    print(f"the routers took {peaks} MB")
    expect(max(peaks) <= LIMIT, True, what=f"peaks of {peaks} MB are within {LIMIT}")
