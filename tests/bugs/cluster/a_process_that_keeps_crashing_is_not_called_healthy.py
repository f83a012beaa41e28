"""S5: Where there is no other machine for it, a process that dies every few seconds is called healthy between its crashes.

Placement counts the restarts of storage, and moves its ranges if it can. `status` (crates/operate/console/src/status.rs) sees only
the present life. The supervisor knows how many came before, and could have the process report that.
"""
# Slow set: takes long.
from rig import *
from _machines import *

with fleet(*THREE) as f:
    for _ in range(12):
        send(signal.SIGKILL, next(it["pid"] for it in f.processes("storage") if it["machine"] == f[0].host))
        time.sleep(3)
    expect(f.status()["healthy"], False, what="healthy, after 12 crashes in 36 s")
