"""S4: Once other files have filled the stores' disks, adding storage does not bring writes back. Ranges stay on the full stores beside three nearly empty ones, and `scale` never returns.

Promise: docs/runbook.md (Disks): "Never free space by deleting files in `D`. Add storage instead." D11 and D106 (`scale` finishes), D103.
Cause: placement (crates/operate/placement/src/ranges/bulk.rs) only evens out the bytes that stores hold. It gives a full store no more, but takes nothing from one
that has its share. `ensure_room` refuses rows for each range that keeps two full replicas, and `scale` waits for that problem to end.
Seen 2 of 2 times, and once with other sizes. With CONTROL=1 the old disks are not filled. This needs `unshare`.
"""
# Slow set: takes long, takes gigabytes.
import shutil

from rig import *
from _machines import Machine
from _stores import *

with_mounts_of_its_own()

with stores_on_disks(400) as f:
    session = Session(f[0].url)
    session.must("CREATE TABLE orders (id serial PRIMARY KEY, body bytea)")
    for _ in range(20):
        assert session("INSERT INTO orders (body) SELECT unnest(%b)", [[os.urandom(5000) for _ in range(200)]]) == 200
    time.sleep(15)
    if not os.environ.get("CONTROL"):
        for machine in f.machines[3:]:
            subprocess.run(["fallocate", "-l", str(shutil.disk_usage(machine.folder).free - 200 * MB), machine.folder / "other"], check=True)
        time.sleep(6)
        assert session("INSERT INTO orders DEFAULT VALUES") == "40001"

    f.machines += [Machine(f, number, "storage = 1") for number in (7, 8, 9)]
    f.write_file()
    for machine in f.machines[6:]:
        machine.start()
    try:
        scaled = f[0].do("scale", "--file", f.file, timeout=180).returncode
    except subprocess.TimeoutExpired as late:
        scaled = late.stderr.decode().splitlines()[-1]
    refused = sum(session("INSERT INTO orders DEFAULT VALUES") != 1 for _ in range(100))
    print("ranges of each store:", [it["ranges"] for it in f.processes("storage")])
    expect_all(("refused inserts of 100", refused, 0), ("scale", scaled, 0))
