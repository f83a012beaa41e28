"""S5: a store whose disk was nearly full for a while never gets its copy of the row log back, and the cluster calls itself healthy. One lost disk then loses the slot.

Two stores' disks fill with somebody else's file, one after the other, and are freed. After each, `status --wait` ends with 0, and the slot is
`reserved`, since the third store has its log. Then that machine's disk is replaced, and the consumer gets 55000. A continuous backup that is
behind has the same kind of slot.

Promise: D121 (a slot survives disks that are lost one at a time, and the cluster is not healthy while its log lacks a copy). D76's caveat lets
a full disk lose a slot, but this one outlasted both: had the two disks been emptied outright, it would have been kept.
Cause: `RowLog::trim` (crates/commit/storage/src/row_log.rs) moves `start` past the slot and leaves no hole, so the copier fetches nothing once
there is room again, and the store stays ready.
It holds if the cluster is unhealthy or the slot shows as lost before the disk is replaced, or if the order is sent.
Seen 2 of 2. Control: with CONTROL=1 the first two disks are emptied instead of filled. This needs `unshare`.
"""
# Slow set: takes long.
import shutil

from _stores import stores_on_disks, with_mounts_of_its_own
from rig import *

with_mounts_of_its_own()


def replace_disk(machine):
    machine.wipe()
    machine.start()
    time.sleep(2)


def fill_for_a_while(machine):
    with open(machine.folder / "foreign", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(machine.folder).free - (150 << 20))
    deadline = time.time() + 90
    while "trimming the row log past a slot" not in machine.log.read_text() and time.time() < deadline:
        time.sleep(0.5)
    time.sleep(10)
    (machine.folder / "foreign").unlink()


with stores_on_disks(600) as f:
    one = Session(f[0].url)
    one.must("CREATE TABLE orders (id int PRIMARY KEY)", "SELECT pg_create_logical_replication_slot('feed', 'test_decoding')", "INSERT INTO orders VALUES (4711)")
    time.sleep(25)  # Storage flushes, and the journals let go of what it has.
    for machine in f.machines[3:5]:
        (replace_disk if os.environ.get("CONTROL") else fill_for_a_while)(machine)
        time.sleep(20)
        state = f.healthy(40), one("SELECT wal_status FROM pg_replication_slots")
        print("healthy, and the slot:", state, f.status()["warnings"])
    if state == (True, "reserved"):
        replace_disk(f[5])
        print("healthy after the new disk:", f.healthy(40))
        feed = subprocess.run(["timeout", "10", POSTGRES / "pg_recvlogical", "-d", f[0].url, "--slot", "feed", "--start", "--no-loop", "--file", "-"], capture_output=True, text=True)
        expect("4711" in feed.stdout, True, what=f"that the order is sent ({feed.stderr.strip()})")
