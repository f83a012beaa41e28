"""S5: `status --wait` that begins a moment before `up` has reopened a directory waits out its whole time and fails, although the cluster has long been healthy.

So `ledgerline up --dir D & ledgerline status --dir D --wait 60` works on a new directory, and on a used one only if `up` wins the race.

Cause: `status::run` (crates/operate/ledgerline/src/status.rs) reads `running.json` once, and finds the last run's, whose corner of the loopback network is not the new one.
Fix: wait until the directory is supervised and the file is that supervisor's, or start afresh when the file changes.
"""
# Slow set: takes long, depends on a race.
from rig import *

with scratch() as folder:
    with Cluster(folder / "cluster") as c:
        pass
    waiting = meanwhile(c.healthy, 20)
    time.sleep(1)
    with Cluster(c.folder) as c:
        assert c.healthy()
        expect(waiting.result(), True, what="the verdict of `status --wait`")
