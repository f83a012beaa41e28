"""S4: If the sequencer has a spare, `scale` leaves two of its three replicas in one zone for good, and the loss of that zone then stops the cluster.

Here the one machine of zone c dies, and is replaced under another name as the runbook says. `scale` succeeds, twice, but the new machine only gets a spare.
`status` names zone a, and its advice in the runbook, to give the role more machines, only adds further spares. It breaks D152, D351 and D103.

Cause: `reconcile` (crates/operate/ledgerline/src/scale/reconcile.rs) clears the stand-ins. With over three processes of the sequencer it then takes
`keep_spares`, which has no `part_zones`. Placement exchanges a member for a spare only if it is dead, draining, slow or starved.

Seen in 3 of 3 runs. With CONTROL=1 the file has no spare, and the replicas end in three zones.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from collections import Counter

from _zones import *

FULL = "gateway = 1, checker = 1, journal = 1, sequencer = 1, storage = 1"
SPARE = "" if os.environ.get("CONTROL") else ", sequencer = 1"

with zoned_fleet(("a", FULL), ("b", FULL + ", router = 1"), ("c", FULL), ("a", "router = 1, storage = 1" + SPARE), ("c", "")) as f:
    voters = lambda: Counter(f.zone_of(it) for it in f.processes("sequencer") if it["group"])
    assert len(voters()) == 3
    Session(f[0].url).must("CREATE TABLE orders (id int)")
    f[2].kill()
    assert within(60, lambda: "c" not in voters())

    f[2].roles, f[4].roles = "", FULL
    f.write_file()
    f[4].start()
    for _ in range(2):
        f[0].do("scale", "--file", f.file).check_returncode()
    if not within(45, lambda: len(voters()) == 3):
        [(zone, count)] = voters().most_common(1)
        for machine, its_zone in zip(f.machines, f.zones):
            if its_zone == zone:
                machine.kill()
        time.sleep(3)
        raise Bug(f"45 s after `scale`, zone {zone} has {count} of the sequencer's replicas. "
                  f"Without that zone a read gets {answer_at(f[4].url, 'SELECT count(*) FROM orders')!r}")
