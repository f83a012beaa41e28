"""S5: A machine under maintenance has its log rebuilt elsewhere if its disk is slow for 30 s, as while an array is rebuilt. It does not get the replica back afterwards.

It breaks D88. The command itself says that nothing on the machine "will be rebuilt elsewhere".

Cause: `Survey::compare_disks` (crates/operate/placement/src/survey.rs) counts slow rounds without regard to `is_in_maintenance`.

Seen in 3 of 3 runs. With CONTROL=1 the disk hangs altogether, and the replica keeps its place.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from _slow_disk import *

with fleet(*BACK, "gateway = 1, storage = 1") as f:
    slow = follower(f)
    f[3].do("maintenance", slow["machine"], "--minutes=90").check_returncode()
    with (hung_disk if os.environ.get("CONTROL") else crawling_disk)(slow["pid"]):
        for _ in range(75):
            members = [it["node"] for it in f.processes("sequencer") if it["group"]]
            if slow["node"] not in members:
                break
            time.sleep(0.9)
    expect(slow["node"] in members, True, what=f"whether n{slow['node']} is still among the sequencer's replicas {members}")
