"""S4: a role with no grant takes a gateway to twice --gateway-memory, by one commit that sends 150,000 notifications to 600 listeners.

Seen on 3d2ff08b. `Listeners::deliver` (crates/commit/transaction/src/stream/notifications.rs) fills the queues with a whole batch
before it holds them to their bound. A fix: do that between notifications.
"""
# Slow set: takes gigabytes.
from rig import *
from _roles import *

LIMIT, CROWD = 512, 600

with cluster(gateway_memory=LIMIT) as c:
    gateway = next(one["pid"] for one in c.processes("gateway") if one["url"] == c.urls[0])
    Session(c.url).must("CREATE USER eve")
    witness, sender, crowd = Session(c.urls[0]), log_in(c.urls[1], "eve"), [log_in(c.urls[0], "eve") for _ in range(CROWD)]
    witness.must("LISTEN done")
    for eve in crowd:
        eve.must("LISTEN c", "BEGIN")
    sender.must("SELECT count(pg_notify('c', g::text)) FROM generate_series(1, 150000) g", "NOTIFY done")
    assert list(witness.connection.notifies(timeout=60, stop_after=1))
    # The witness speaks only for its own thread.
    time.sleep(3)
    expect(peak_megabytes(gateway) <= LIMIT, True, what=f"whether the gateway's {peak_megabytes(gateway)} MB are within its limit")
