"""S4: Bumping a counter in one row of 1 MB fills the disks of all three stores within seconds, and they all die, although the whole database takes 1 MB.

Promise: D9 and D10 (plain use stops no process), and docs/runbook.md, "Disks": a store keeps a reserve, and gives up old snapshots when its disk needs the room.
Cause: a delta of a few bytes puts the whole row, uncompressed, into the scratch file of old versions (`HistoryWriter::add`, crates/commit/storage/src/index/history.rs),
at 40 to 250 MB a second. `Storage::follow_stream` and `tend_disk` (node.rs) never keep less than a minute of that, even with no room and no reader of it.
So at the higher rate any disk with under 15 GB free would fill. Here they have 800 MB. The replicas do it in step, so all die together.
Seen 3 of 3 times. With CONTROL=1 the counter is in a short row beside the long one. This needs `unshare`.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, takes gigabytes.
from rig import *
from _stores import *

with_mounts_of_its_own()

with stores_on_disks(800) as f:
    session = Session(f[0].url)
    session.must("CREATE TABLE pages (id integer PRIMARY KEY, views bigint, body text)", "INSERT INTO pages VALUES (1, 0, repeat('x', 1000000)), (2, 0, '')")
    deadline = time.monotonic() + 40

    def view():
        visitor, views = Session(f[0].url), 0
        while time.monotonic() < deadline:
            views += visitor(f"UPDATE pages SET views = views + 1 WHERE id = {2 if os.environ.get('CONTROL') else 1}") == 1
        return views

    visitors = [meanwhile(view) for _ in range(8)]
    while time.monotonic() < deadline and not all(deaths_for_lack_of_room(f)):
        time.sleep(0.5)
    took, deadline = 40 - (deadline - time.monotonic()), 0
    print(f"{sum(it.result() for it in visitors)} views in {took:.0f} s")
    expect(deaths_for_lack_of_room(f), [0, 0, 0], what="how often each store died for lack of room")
