"""S4: While the machine of a spare is down for maintenance, a dead replica of the sequencer is not replaced, although other machines could take it. The sequencer stays on two replicas, and the next reboot stops the cluster.

It breaks D16 and D9. The machine under maintenance holds nothing, and `status` calls the cluster healthy without it.

Cause: `Planner::successor` (crates/operate/placement/src/groups.rs) waits for a spare that is neither sound nor dead, taking it for one that
is starting. `Survey::close_round` never counts a machine under maintenance as dead, so the wait lasts as long as the maintenance.

Seen in 3 of 3 runs. With CONTROL=1 the spare's machine goes down without `maintenance`, and the replica is replaced after 30 s.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from rig import *
from _machines import *

WORK = "checker = 1, journal = 1, storage = 1"

with fleet(f"gateway = 1, {WORK}", *[f"router = 1, {WORK}"] * 2, *["sequencer = 1"] * 4) as f:
    Session(f[0].url).must("CREATE TABLE orders (id int)")
    members = lambda: [f.machine_of(it) for it in f.processes("sequencer") if it["group"]]
    spare = next(it for it in f.machines[3:] if it not in members())
    if not os.environ.get("CONTROL"):
        f[0].do("maintenance", spare.host, "--minutes=90").check_returncode()
    spare.kill()
    assert f.healthy()

    dead = members()[-1]
    dead.kill()
    if not f.healthy(90):
        problems, rebooted = f.status()["problems"], members()[0]
        rebooted.kill()
        rebooted.start()
        time.sleep(10)
        raise Bug(f"90 s after its death, `status` says {problems}. "
                  f"10 s after another machine's reboot, a read gets {answer_at(f[0].url, 'SELECT count(*) FROM orders')!r}")
