"""S4: After a loss of all power, one machine that stays off keeps the whole cluster down, although two of three replicas of everything are back with sound disks (K17).

It breaks D9 and D16: the cluster is not healthy within 90 s without an operator, and the dead machine's replicas are not rebuilt.

Cause: `Recovery::has_heard_enough` (crates/base/consensus/src/group/recovery.rs). A replica without a witness waits for every other voter.
Placement runs beside the sequencer's leader, so nothing is replaced either.

Seen in 3 of 3 runs. With CONTROL=1 the machine that stays off has only storage, and the cluster serves at once.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from rig import *
from _machines import *
from _images import cut_power, start

with fleet(*THREE, "storage = 1", "storage = 1") as f:
    Session(f[0].url).must("CREATE TABLE orders (id int)", "INSERT INTO orders VALUES (1)")
    cut_power(f)
    off = f[4] if os.environ.get("CONTROL") else f[2]
    start([it for it in f.machines if it is not off])
    deadline = time.monotonic() + 90
    while (answer := answer_at(f[0].url, "INSERT INTO orders VALUES (2)")) != 1:
        if time.monotonic() > deadline:
            raise Bug(f"90 s after four of five machines were back, a write gets {answer!r}. `status` says {f.status()['problems'][:2]}")
        time.sleep(1)
