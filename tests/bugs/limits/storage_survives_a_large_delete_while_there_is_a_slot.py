"""S4: while there is a slot or a continuous backup, one transaction that deletes more bytes than storage has memory kills all three replicas, and again at every restart.

A write set counts only the keys of deleted rows, so a transaction of many DELETEs may remove any amount. `Store::log_rows` in
crates/commit/storage/src/store/logging.rs and `RowLog::entries` in row_log.rs gather every old row of the epoch in memory, and then in one batch. The commit is
already in the journal, so each replica meets it again when it replays, and the cluster serves nothing. A limit on each process's
memory, 400 MB above what it uses, stands here for a machine's. The same delete of 800 MB under the same limit does no harm without a slot.

A fix: count old rows against the transaction's limit while there is a slot, or write an epoch's log in bounded pieces.
"""
# Slow set: takes long, takes gigabytes.
import resource
from rig import *


def data_bytes(pid):
    return int(Path(f"/proc/{pid}/status").read_text().split("VmData:")[1].split()[0]) << 10


with cluster(gateways=1, journals=1, checkers=1, storage_memory=128) as c:
    s = Session(c.url)
    s.must("SET ledgerline.patient_reads = on", "CREATE TABLE files (id int PRIMARY KEY, body text)", "CREATE TABLE orders (id int)")
    for first in range(0, 8000, 100):
        s.must(f"INSERT INTO files SELECT i, repeat('x', 100000) FROM generate_series({first}, {first + 99}) i")
    s.must("SELECT pg_create_logical_replication_slot('feed', 'test_decoding')", "BEGIN")
    for first in range(0, 8000, 100):
        s(f"DELETE FROM files WHERE id BETWEEN {first} AND {first + 99}")
    storage = c.pids("storage")
    limit = max(map(data_bytes, storage)) + (400 << 20)
    for pid in [c.up.pid, *storage]:
        resource.prlimit(pid, resource.RLIMIT_DATA, (limit, limit))
    s("COMMIT")
    s.must("RESET ledgerline.patient_reads")
    deadline = time.time() + 30
    while (answer := s("SELECT count(*) FROM orders")) != 0 and time.time() < deadline:
        time.sleep(1)
    if deaths := sum("role=storage" in line and "restarting" in line for line in c.log.read_text().splitlines()):
        raise Bug(f"storage processes died {deaths} times, and a read of another table then got {answer!r}")
