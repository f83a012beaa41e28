"""S4: One client's inserts are acknowledged until the disks of all three stores are full. Then the stores die at every start, no table can be read, and `DROP TABLE` cannot free the room.

Promise: D9 and D108 (a dropped table's disk is freed). docs/runbook.md admits that writes are not refused. This is K19, which had no test.
Cause: `Storage::room_bytes` (crates/commit/storage/src/node.rs) knows when a disk is down to its reserve, but `RangeReport` does not carry that, so
`Retention::judge` (crates/commit/sequencer/src/retention.rs) throttles nothing. The journals then hold more than fits, and each restart replays it.
It holds if another table can still be read once inserts fail, and the big one can be dropped.
Seen 3 of 3 times. With CONTROL=1 the client stops at 100 MB. This needs `unshare`.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, takes gigabytes.
from rig import *
from _machines import answer_at
from _stores import *

with_mounts_of_its_own()

with stores_on_disks(400) as f:
    session = Session(f[0].url)
    session.must("CREATE TABLE orders AS SELECT 1 AS id", "CREATE TABLE files (id integer PRIMARY KEY, body bytea)")
    id, last_success = 0, time.monotonic()
    while time.monotonic() - last_success < 10 and id < (100 if os.environ.get("CONTROL") else 600):
        id += 1
        if session("INSERT INTO files SELECT * FROM unnest(%b::integer[], %b)", (list(range(20 * id, 20 * id + 20)), [os.urandom(50_000) for _ in range(20)])) == 20:
            last_success = time.monotonic()
    print(f"the inserts ended at {id} MB")

    read, dropped, deadline = None, None, time.monotonic() + 60
    while (read, dropped) != (1, -1) and time.monotonic() < deadline:
        dropped = dropped if dropped == -1 else answer_at(f[0].url, "DROP TABLE IF EXISTS files")
        read = answer_at(f[0].url, "SELECT id FROM orders")
        time.sleep(1)
    print("deaths of each store:", deaths_for_lack_of_room(f))
    expect_all(("a read of another table, a minute later", read, 1), ("DROP TABLE", dropped, -1))
