"""S4: Saving a long transaction's snapshot holds up to 2,048 changed rows in one batch, whatever their size, on all replicas at once.

`Version::rewind` (crates/commit/storage/src/version.rs) says that it bounds its memory, but it counts only keys, and uses
`REWOUND_BYTES_PER_COMMIT` only in `restore`. The batch is then copied into a write buffer. So a transaction that stays open for half a
minute, such as pg_dump's, while small transactions change rows of 4 MB, costs every storage process 16 GB in the same second. Commit
the fork by bytes too.
"""
# Slow set: takes long, takes gigabytes.
from rig import *


def peak_megabytes(pid):
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


with cluster(storage_memory=64, gateway_cache=0) as c:
    session, report, storage = Session(c.url), Session(c.url), c.pids("storage")
    session.must("CREATE TABLE documents (id int PRIMARY KEY, body text)")
    for first in range(0, 700, 10):
        session.must(f"INSERT INTO documents SELECT n, repeat('x', 1000000) FROM generate_series({first}, {first + 9}) n")
    report.must("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1 FROM documents WHERE id = 0")
    for number in range(700):
        session.must(f"DELETE FROM documents WHERE id = {number}")
    before = max(map(peak_megabytes, storage))

    for _ in range(60):
        if all(it["metrics"].get("storage_snapshots_saved") for it in c.processes("storage")):
            break
        time.sleep(1)
    after = min(map(peak_megabytes, storage))
    if after > before + 700:
        raise Bug(f"every storage process, given 64 MB, has grown from {before} to {after} MB or more")
    expect(report("SELECT count(*) FROM documents"), 700, what="the rows at the snapshot")
