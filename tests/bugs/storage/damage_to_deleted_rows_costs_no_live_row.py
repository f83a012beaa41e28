"""S1: Each replica has one flipped bit, in a different row that was deleted earlier. No live row is damaged anywhere, yet all three delete the same sound rows on both sides of the deleted run, and those are lost.

The range then never has a whole replica again, and a scan across it always gets 40001.
Promise: D138 (nothing readable is deleted for its damage until another copy is durable; replicas that are damaged in different places repair each other).
Cause: `unreadable_around` (crates/commit/storage/src/engine/rocks/damage.rs) widens the damage to the nearest live rows, however far away, and `Store::give_up`
(store/damage.rs) deletes those at once. It writes only the bookkeeping again above the deletion, and not the rows that it could still read.
Seen 3 of 3 times. With CONTROL=1 the same bits are flipped but no row has been deleted, and the replicas repair each other.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from rig import *
from _stores import *

BODIES = [os.urandom(200) for _ in range(30000)]
KEPT = [*range(995, 1001), *range(20000, 20006)]

with cluster(gateways=1, journals=1, checkers=1, gateway_cache=0) as c:
    session = Session(c.url)
    session.must("CREATE TABLE orders (shop integer, number bigint, body bytea, PRIMARY KEY (shop, number))")
    assert session("INSERT INTO orders SELECT 1, number, body FROM unnest(%b) WITH ORDINALITY AS it (body, number)", [BODIES]) == len(BODIES)
    await_flushes(c)
    if not os.environ.get("CONTROL"):
        session.must("DELETE FROM orders WHERE shop = 1 AND number BETWEEN 1001 AND 19999")
    await_flushes(c)
    c.do("restart", "--keep-gateways").check_returncode()  # So the blocks are in no cache.

    for store, number in zip(c.processes("storage"), (5000, 10000, 15000)):
        damage_row(store, BODIES[number])
    with contextlib.suppress(subprocess.TimeoutExpired):
        c.do("verify", timeout=5)

    is_healthy = c.healthy(45)
    assert "a file is damaged" in c.log.read_text()
    lost = [it for it in KEPT if session("SELECT body FROM orders WHERE shop = 1 AND number = %s", [it]) != BODIES[it - 1]]
    expect_all(("orders that can no longer be read", lost, []), ("health", is_healthy, True))
