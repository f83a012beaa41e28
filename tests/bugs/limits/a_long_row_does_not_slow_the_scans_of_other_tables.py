"""S4: once a table has some rows of 40 MB, counting the ten rows of ANOTHER table stops all storage processes, and everybody's reads fail with 40001. There is no fault.

Repeated, this has kept storage "not answering" for two minutes, and had placement replace it. A row may have 64 MiB.
The long rows must be out of storage's own cache of rows, as they are once they outgrow it, or after a restart. Rows of 10 MB stayed within the time limit.
Cause: a long row lies in a data block of RocksDB (`options`, crates/commit/storage/src/engine/rocks.rs), which is too large to stay in its shard of the block cache.
Every seek that ends at that block decompresses it anew, and a scan has 256 seeks, most in empty buckets. `Reader::start_scan` (crates/commit/storage/src/reader.rs)
makes them on the node's own thread, all in one turn, and the gateway then sends the same scans to the other replicas.
Fix: keep long values out of data blocks, in blob files or in pieces, and bound the time that a turn spends on short scans.
"""
# Slow set: takes long, takes gigabytes.
from rig import *

with cluster() as c:
    a, bystander = Session(c.urls[0]), Session(c.urls[1])
    a.must("CREATE TABLE files (id int PRIMARY KEY, body text)", "CREATE TABLE wallets (id int PRIMARY KEY)",
           "CREATE TABLE events (id int PRIMARY KEY)", "INSERT INTO events SELECT generate_series(1, 10)")
    for id in range(10):
        a.must(f"INSERT INTO files VALUES ({id}, repeat(md5('{id}'), 1250000))")
    time.sleep(5)
    assert bystander("SELECT count(*) FROM wallets WHERE id = 0") == 0, bystander.complaint
    counted = a.waiting("SELECT count(*) FROM events")
    expect_all(("a bystander's lookup", bystander("SELECT count(*) FROM wallets WHERE id = 1"), 0), ("the count of ten rows", counted.result(60), 10))
