"""S4: A machine without a log asks its neighbours where its name leads. It must not stop when they cannot find it, or find a process that has just been restarted.

This has not been seen to fail. It is an attempt to break 64379b0e.
"""
# Slow set: takes long.
from rig import *
from _twins import *

with fleet(PLAIN + ", router = 1", PLAIN + ", router = 1", PLAIN, "checker = 1, storage = 1") as f:
    *others, last = f.hosts
    time.sleep(3)
    for senders, receivers in ([last], others), (others[:2], [last]):
        f.drop(senders, receivers)
        time.sleep(8)
        f.heal()
        expect([it.poll() for it in f.running], [None] * 4, what="the exit statuses of `run` after a cut")
    for _ in range(8):
        subprocess.run(["sh", "-c", f"kill -9 $(cat /proc/{f.running[3].pid}/task/*/children)"], stderr=subprocess.DEVNULL)
        time.sleep(1.3)
    expect([it.poll() for it in f.running], [None] * 4, what="the exit statuses of `run` after crashes")
    f.processes("gateway")
