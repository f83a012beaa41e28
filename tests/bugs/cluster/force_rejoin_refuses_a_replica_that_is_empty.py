"""S1: `force-rejoin`, given the list that `status` prints for it, loses acknowledged commits whose disk was only switched off, and that disk is overwritten when it returns.

One machine is down while orders are taken. It comes back, a second is off for a while, and the third has had its disk replaced. So only one disk is lost.
`status` lists the sound replicas and the empty ones alike as "rejoining". The runbook admits the loss "if that disk was old or empty". But a replica that is empty knows it.
The sequencer that had the commits panics when it comes back ("the cut at index 76 does not follow the last"), since terms were used twice, and the cluster is then called healthy.

Cause: `Group::stop_waiting_for_peers` (crates/base/consensus/src/group.rs) and `force_rejoin` (crates/operate/ledgerline/src/restart.rs) do not ask whether the replica has a log.
Fix: show an empty replica as such in `status`, and refuse it without a further flag that says that commits may be lost.
"""
# Slow set: takes long.
from rig import *
from _machines import *

ALL = "gateway = 1, checker = 1, journal = 1, sequencer = 1, storage = 1"
with fleet(ALL + ", router = 1", ALL + ", router = 1", ALL) as f:
    session = Session(f[1].url)
    session.must("CREATE TABLE orders (id integer PRIMARY KEY)")
    f[0].kill()
    time.sleep(2)
    acknowledged = sum(session(f"INSERT INTO orders VALUES ({id})") == 1 for id in range(50))
    assert acknowledged

    f[1].kill()
    f[2].wipe()
    f[0].start()
    f[2].start()
    time.sleep(3)
    listed = [line.split()[1:] for line in f[0].do("status").stdout.splitlines() if line.startswith("rejoining")]
    f[0].do("force-rejoin", *sum(listed, []))
    time.sleep(5)

    f[1].start()
    f.healthy(60)
    expect(answer_at(f[0].url, "SELECT count(*) FROM orders"), acknowledged, what="the orders, once all machines are back")
