"""S4: If a machine dies just as a replica of the sequencer is moved off another's slow disk, the dead replica is never replaced, although that disk is well again (K18).

It breaks D9 and D16. The sequencer stays on two replicas for good, and the next reboot stops the cluster.

Cause: `Survey::compare_disks` (crates/operate/placement/src/survey.rs) counts `slow_disk_rounds` down only for members, so the replica that has left
stays slow for ever. `recruit_where` (sites.rs) passes over a machine with such a node, here the only one that is free. And `remove_drained` (groups.rs)
keeps that node until all members are ready, the dead one included. Seed 43005202 of the simulator has the same events.

Seen in 3 of 3 runs. With CONTROL=1 the machine dies ten seconds later, and its replica is replaced after 30 s.
It needs leave to use ptrace, by which it stops the thread that syncs.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, depends on a race.
from _slow_disk import *

with fleet(*BACK, "gateway = 1, storage = 1") as f:
    Session(f[3].url).must("CREATE TABLE orders (id int)")
    slow = follower(f)
    with crawling_disk(slow["pid"]):
        await_leaving(f, slow)
    time.sleep(10 if os.environ.get("CONTROL") else 0.7)
    f.machine_of(follower(f)).kill()
    if not f.healthy(120):
        raise Bug(f"two minutes after the last fault, `status` says {f.status()['problems']}")
