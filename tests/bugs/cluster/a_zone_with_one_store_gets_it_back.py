"""S5: A zone whose only storage machine was away for 30 s never gets storage again. Every range keeps two replicas in another zone, one on a machine that was to have no storage.

It breaks D152 ("the zone gets its roles again when it is back") and D103. `plan` gives six machines in three zones just three stores.

Cause: `repair::recruit_for` (crates/operate/placement/src/ranges/repair.rs) starts a store in another zone and drains the silent one.
Unlike `Planner::retire` (groups.rs) it notes no stand-in, so the zone is left with no storage process, and `spread_over_zones` has nowhere to go.

Seen in 3 of 3 runs. With CONTROL=1 zone a has an idle store already, so none is started, and the ranges go back to zone c.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from _zones import *

FULL = "gateway = 1, checker = 1, journal = 1, sequencer = 1, storage = 1"
IDLE = ", storage = 1" if os.environ.get("CONTROL") else ""

with zoned_fleet(("a", FULL), ("b", FULL + ", router = 1"), ("c", FULL), ("a", "router = 1" + IDLE)) as f:
    zones = lambda: sorted(f.zone_of(it) for it in f.processes("storage") if it["ranges"])
    Session(f[0].url).must("CREATE TABLE orders (id int)")
    f[2].kill()
    time.sleep(40)
    f[2].start()
    assert f.healthy()
    if not within(90, lambda: "c" in zones()):
        raise Bug(f"90 s after zone c was back, the ranges are in the zones {zones()}. `status` says {f.status()['single_points']}")
