"""S5: With storage in two zones, and a third that only votes, the loss of one zone leaves ranges on a single replica for half an hour.

It breaks D16 and D9. docs/placement.md lets a silent zone's ranges wait "on two replicas each". On one, the journals cannot be trimmed,
so commits stop when they are full, and one more lost disk loses the rows.

Cause: `may_wait` in `Zones::observe` (crates/operate/placement/src/zones.rs) is meant for this case, but counts all zones, and not those with storage.

Seen in 3 of 3 runs. With CONTROL=1 the voting machine names no zone, and the ranges are repaired after 30 s.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from collections import Counter

from _zones import *

LOGS = "journal = 1, sequencer = 1"
FULL = f"gateway = 1, checker = 1, router = 1, storage = 1, {LOGS}"
THIRD = None if os.environ.get("CONTROL") else "c"

with zoned_fleet(*[(zone, roles) for zone in "ab" for roles in (FULL, "storage = 1", "storage = 1")], (THIRD, LOGS)) as f:
    Session(f[0].url).must("CREATE TABLE orders (id int)")
    time.sleep(10)
    [((_, lost), count)] = Counter((name, f.zone_of(it)) for it in f.processes("storage") for name in it["ranges"]).most_common(1)
    assert count == 2
    for machine, zone in zip(f.machines, f.zones):
        if zone == lost:
            machine.kill()

    def lone_ranges():
        replicas = Counter(name for it in f.processes("storage") if it["ready"] for name in it["ranges"])
        return [name for name, count in replicas.items() if count == 1]

    time.sleep(5)
    if not within(115, lambda: not lone_ranges()):
        raise Bug(f"two minutes after zone {lost} was lost, {lone_ranges()} have one replica each, beside two other sound stores")
