"""S4: While there is a slot or a continuous backup, one transaction that deletes wide rows makes all replicas hold three times those rows in memory.

A deletion is a few bytes of the write set, so no limit on a transaction sees the size of its row. But the row log keeps each row that
an epoch found, and `RowLog::entries` (crates/commit/storage/src/row_log.rs) and `Store::log_rows` put them all into one list and one
batch. So purging 10 GB of documents takes 30 GB on every replica at once. If they die of it, they replay the same epoch at each start and
die again, and the database stays down. Count a deleted or overwritten row's size towards its transaction, as state/row_sizes.rs in
crates/commit/transaction does for deltas, or write the row log of a large epoch in parts, ahead of its commit.
"""
# Slow set: takes long, takes gigabytes.
from rig import *


def peak_megabytes(pid):
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


with cluster(storage_memory=64, gateway_cache=0) as c:
    session, storage = Session(c.url), c.pids("storage")
    session.must("CREATE TABLE documents (id int PRIMARY KEY, body text)")
    for first in range(0, 700, 10):
        session.must(f"INSERT INTO documents SELECT n, repeat('x', 1000000) FROM generate_series({first}, {first + 9}) n")
    session.must("SELECT pg_create_logical_replication_slot('warehouse', 'pgoutput')")
    before = max(map(peak_megabytes, storage))

    session.must("BEGIN")
    for number in range(700):
        session(f"DELETE FROM documents WHERE id = {number}")
    session("COMMIT")
    time.sleep(5)
    after = min(map(peak_megabytes, storage))
    if after > before + 1200:
        raise Bug(f"every storage process, given 64 MB, has grown from {before} to {after} MB or more")
