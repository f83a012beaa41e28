"""S1: If `rows/SYNCED` reads as zeros as well as the manifest's end, a store still deletes its sound table files.

Promise: D138. Likely cause: engine/rocks/manifest.rs takes an unreadable note for none. It takes two damaged files on each replica.
With CONTROL=1 only the manifest is damaged. 0.4.0 was not run: it has no note, and its journal says that the manifest's damage alone does this.
"""
# Slow set: takes long.
import struct

from rig import *
from _machines import *
from _images import cut_power, start
from _stores import await_flushes

ORDERS = 20000


def table_files(folder):
    return {it.read_bytes() for it in folder.glob("machine?/storage-*/**/*.sst*")}


def current(rows):
    return rows / (rows / "CURRENT").read_text().strip()


def first_table_record(manifest):
    """A record that adds a table file has the file's last key, which is one of the store's own."""
    offset = 0
    while True:
        end = offset + 7 + struct.unpack_from("<H", manifest, offset + 4)[0]
        if b"\xff\xff" in manifest[offset + 7:end]:
            return offset
        offset = end


with fleet(*THREE, tuning=["--gateway-cache=0"]) as f:
    Session(f[0].url).must("CREATE TABLE orders (id integer PRIMARY KEY, body text)", f"INSERT INTO orders SELECT n, md5(n::text) FROM generate_series(1, {ORDERS}) n")
    await_flushes(f)
    time.sleep(13)  # The journals keep ten seconds.
    cut_power(f)
    stores = list(f.folder.glob("machine?/storage-*/rows"))
    before = table_files(f.folder)
    for rows in stores:
        manifest = current(rows).read_bytes()
        place = first_table_record(manifest)
        current(rows).write_bytes(manifest[:place].ljust(len(manifest), b"\0"))
        if not os.environ.get("CONTROL"):
            (rows / "SYNCED").write_bytes(bytes(30))
    start(f.machines)
    is_healthy = f.healthy(8)
    left = before & table_files(f.folder)
    print(f"healthy: {is_healthy}, and {len(left)} of {len(before)} table files are left")
    count = answer_at(f[0].url, "SELECT count(*) FROM orders") if is_healthy else "no healthy cluster"
    if count != ORDERS and not left:
        raise Bug(f"a count of {ORDERS} acknowledged orders gives {count}, and all {len(before)} sound files that had them have been deleted")
