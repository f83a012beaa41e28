"""S5: Each of a range's three replicas has a different bad block in the row log of one large commit. The slot is lost, with a clear error, although every block is sound on two replicas.

That is more damaged disks than docs/promises.md allows, and no row is lost.
Cause: `RowLog::discard` (crates/commit/storage/src/row_log.rs) deletes the whole epoch of a bad block, before any peer has shown a copy.
Fix: in the first and the last epoch, give up only the keys of the unreadable entries.
"""
# Slow set: takes long.
import os
import time

from _stream import changes
from rig import Bug, Cluster, Session, expect, scratch


def tables(store):
    return [it for it in store.glob("rows/*.sst") if it.stat().st_size > 1 << 20]


with scratch() as folder:
    with Cluster(folder / "cluster") as c:
        Session(c.url).must("CREATE TABLE orders (id integer PRIMARY KEY, body text)",
                            "SELECT pg_create_logical_replication_slot('feed', 'test_decoding')",
                            "INSERT INTO orders SELECT n, md5(n::text) || md5((-n)::text) FROM generate_series(1, 10000) n")
        stores, deadline = sorted(c.folder.glob("storage-*")), time.monotonic() + 90
        while not all(map(tables, stores)):
            assert time.monotonic() < deadline, "storage has not flushed"
            time.sleep(1)
        time.sleep(25)  # The journals let go of what storage has.

    for store, share in zip(stores, (0.7, 0.8, 0.9)):
        [path] = tables(store)
        with open(path, "r+b") as file:
            os.pwrite(file.fileno(), b"damage", int(share * path.stat().st_size))
    with c:
        try:
            expect(len(changes(c.url, "feed")), 10000, what="the count of changes")
        except ConnectionError as error:
            raise Bug(error) from error
