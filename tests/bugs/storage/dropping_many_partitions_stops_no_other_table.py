"""S4: One `DROP TABLE` of 100 partitions of 22,000 rows each stops all three stores for about 40 s. Every read and write of any other table gets 40001 meanwhile, with no fault.

`TRUNCATE` does the same. With 36 partitions no read failed: the work grows with the square of their number.
Promise: D36 (with no fault and no overload, a single statement needs no retry), D108 and D284 (rows are dropped by a small commit, at any size).
Cause: each table of over 64 rows a bucket leaves 256 wipes. `Wipes::push` (crates/commit/storage/src/index/wipes.rs) discards the set of all their keys, and the next
`Store::empty` (store/apply.rs) builds and sorts it again, in `Wipes::hide`. `MOST_WIPES` bounds only those that are not flushed, and `Index::sweep` (index/cache.rs)
retires one in a turn that adds hundreds. So 25,600 wipes each sort up to 25,600 ranges, on the node's own thread.
Seen 3 of 3 times. With CONTROL=1 the same rows are in four partitions.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, judges a time.
from rig import *

PARTITIONS = 4 if os.environ.get("CONTROL") else 100
DAYS, ROWS_A_DAY = 100, 22_000

with cluster(gateways=1, journals=1, checkers=1, storage_memory=2048) as c:
    session = Session(c.url)
    session.must("CREATE TABLE wallets AS SELECT 100 AS balance", "CREATE TABLE visits (id integer, day integer, PRIMARY KEY (id, day)) PARTITION BY RANGE (day)")
    for first in range(0, DAYS, DAYS // PARTITIONS):
        session.must(f"CREATE TABLE visits_{first} PARTITION OF visits FOR VALUES FROM ({first}) TO ({first + DAYS // PARTITIONS})")
    session.must(*[f"INSERT INTO visits SELECT generate_series(1, {ROWS_A_DAY}), {day}" for day in range(DAYS)])
    time.sleep(2)

    session.must("DROP TABLE visits")
    began, failures = time.monotonic(), []
    while time.monotonic() - began < min(90, 10 + max(failures, default=0)):
        if session("SELECT balance FROM wallets") != 100:
            failures.append(time.monotonic() - began)
        time.sleep(0.1)
    if failures:
        raise Bug(f"{len(failures)} reads of another table failed, from {failures[0]:.0f} to {failures[-1]:.0f} s after the DROP")
