"""S1: If the last records of its manifest read as zeros, a store deletes its newest table files, which are sound. When that befalls all three replicas, the rows are gone for good.

Promise: D138 (nothing readable is deleted for its damage until another copy is durable), and D17. This is K6, which had no test.
Cause: `is_damaged` (crates/commit/storage/src/engine/rocks/manifest.rs) takes an end of zeros for a torn record, however many synced records it replaces.
RocksDB opens the earlier state, and deletes the later files as unused. Nothing is logged as damage, and the journals have long been trimmed.
It holds if the rows can be read, or if the files that had them are still somewhere on a disk.
Seen 3 of 3 times. With CONTROL=1 the stores are killed in the same way, and their manifests are left alone.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
import struct

from rig import *
from _stores import *

ORDERS = 20000


def records(manifest):
    """Where each record begins. This manifest is shorter than one of its blocks."""
    offset = 0
    while offset + 7 <= len(manifest):
        yield offset
        offset += 7 + struct.unpack_from("<H", manifest, offset + 4)[0]


def table_files(folder):
    return {(it.stat().st_ino, it.stat().st_size) for it in folder.glob("storage-*/**/*.sst*")}


with cluster(gateways=1, journals=1, checkers=1, gateway_cache=0) as c:
    session, stores = Session(c.url), c.processes("storage")
    session.must("CREATE TABLE orders (id integer PRIMARY KEY, body text)", f"INSERT INTO orders SELECT n, md5(n::text) FROM generate_series(1, {ORDERS}) n")
    await_flushes(c)
    time.sleep(13)  # The journals keep ten seconds.

    send(signal.SIGSTOP, *[it["pid"] for it in stores])
    before = table_files(c.folder)
    for rows in c.folder.glob("storage-*/rows") if not os.environ.get("CONTROL") else ():
        path = rows / (rows / "CURRENT").read_text().strip()
        manifest = path.read_bytes()
        # A record that adds a table file has the file's last key, which is one of the store's own.
        start = next(start for start, end in zip(records(manifest), [*records(manifest), len(manifest)][1:]) if b"\xff\xff" in manifest[start + 7:end])
        path.write_bytes(manifest[:start] + bytes(len(manifest) - start))
        print(f"the last {len(manifest) - start} of {len(manifest)} bytes are zeros in {path.relative_to(c.folder)}")
    send(signal.SIGKILL, *[it["pid"] for it in stores])

    time.sleep(2)
    is_healthy, count = c.healthy(20), session("SELECT count(*) FROM orders")
    left = before & table_files(c.folder)
    print(f"healthy: {is_healthy}, orders: {count}, bytes of table files: {sum(it[1] for it in before)}, of which {sum(it[1] for it in left)} are left")
    if count != ORDERS and not left:
        raise Bug(f"a count of {ORDERS} acknowledged orders gives {count}, and all {len(before)} sound files that had them have been deleted")
