"""S4: once the disks are down to their reserve, a plain DELETE of 20,000 rows is refused with 40001 for lack of room, every time. It is what should free the room.

The disks still have 200 MB free, and the commit has under 2 MB. Each machine has a store and a journal, as `plan a b c` gives.

Promise: docs/runbook.md (Disks: "Reads, `DELETE`, `TRUNCATE` and `DROP` go on", and "delete in pieces of under 200 MiB").
Cause: since 8e04c6ab, `Survey::needed_bytes` (crates/commit/transaction/src/commit/room.rs) adds the journal's copy of the entry, and other
stores' unflushed bytes, also to a commit whose shares are all 0. The room is 0 by then, so any DELETE of over 256 KiB is refused.
0.4.0 does not have it. With CONTROL=1 the same rows are deleted 500 at a time. This needs `unshare`.
"""
# Slow set: takes long.
import shutil

from rig import *
from _machines import THREE, Fleet
from _stores import *

with_mounts_of_its_own()
ROWS = 20_000
PIECE = 500 if os.environ.get("CONTROL") else ROWS

with scratch() as folder:
    f = Fleet(folder, THREE, [])
    try:
        for machine in f.machines:
            machine.folder.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=450m", "none", machine.folder], check=True)
        f.create()
        assert f.healthy(30)
        session = Session(f[0].url)
        session.must("CREATE TABLE events (id int PRIMARY KEY, body text)",
                     f"INSERT INTO events SELECT g, md5(g::text) FROM generate_series(1, {2 * ROWS}) g")
        for machine in f.machines:
            (machine.folder / "earlier data").write_bytes(bytes(shutil.disk_usage(machine.folder).free - 200 * MB))
        time.sleep(8)
        for last in range(PIECE, ROWS + 1, PIECE):
            for _ in range(5):
                if (answer := session(f"DELETE FROM events WHERE id <= {last}")) != "40001":
                    break
                time.sleep(2)
            expect(answer, PIECE, what=f"the DELETE's last try ({session.complaint})")
    finally:
        for machine in f.machines:
            machine.kill()
        subprocess.run(["umount", "--lazy", *[it.folder for it in f.machines]])
