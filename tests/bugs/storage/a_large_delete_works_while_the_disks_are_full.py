"""S5: While the disks are full, a DELETE of most of a large table is refused with "rows can only be read or deleted", however often it is tried.

Promise: docs/runbook.md (Disks): "Reads, `DELETE`, `TRUNCATE` and `DROP` go on". D108, D403.
Cause: a DELETE that outgrows an ordinary write replaces its table with a staged copy of the rows that stay (docs/sql/bulk-loads.md), and
`ensure_room` (crates/commit/transaction/src/commit.rs) refuses those rows as it does a load's.
Seen 2 of 2 times, and once on disks that the table itself had filled. With CONTROL=1 the disks are not filled. This needs `unshare`.
"""
# Slow set: takes long, takes gigabytes.
import shutil

from rig import *
from _stores import *

with_mounts_of_its_own()

with stores_on_disks(600) as f:
    session = Session(f[0].url)
    session.must("CREATE TABLE probe (id integer)", "CREATE TABLE logs (id integer PRIMARY KEY, body text)")
    for first in range(0, 8000, 100):
        while session(f"INSERT INTO logs SELECT id, repeat('x', 50000) FROM generate_series({first}, {first + 99}) id") == "40001":
            time.sleep(1)
    if not os.environ.get("CONTROL"):
        time.sleep(10)
        for machine in f.machines[3:]:
            subprocess.run(["fallocate", "-l", str(shutil.disk_usage(machine.folder).free - 200 * MB), machine.folder / "other"], check=True)
        time.sleep(6)
        assert session("INSERT INTO probe VALUES (1)") == "40001"
    for _ in range(3):
        if (answer := session("DELETE FROM logs WHERE id >= 100")) != "40001":
            break
        print(session.complaint)
    expect(answer, 7900, what="the DELETE")
