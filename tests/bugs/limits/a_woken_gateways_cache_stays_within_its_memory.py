"""S4: a gateway that wakes from a pause of seconds takes two or three times --gateway-memory, if a long row in its cache has had a counter updated meanwhile.

A change of 40 bytes in the stream costs a whole copy of the row, and some 260 epochs are caught up at once. Where the limit is a container's, that ends the process.
Cause: `Part::apply` (crates/commit/cache/src/part.rs) keeps a new version of the row for each delta, and even for each lock. `Feeder::follow_stream`
(crates/commit/cache/src/feeder.rs) applies all that has arrived before it trims versions or looks at the capacity, and a fill takes in rows of any length.
Fix: leave long rows out of fills, as `Extend` does, share the bytes of an unchanged version, and hold to the capacity while applying.
"""
# Slow set: takes long, takes gigabytes.
from rig import *

LIMIT = 256

with cluster(gateway_memory=LIMIT, storage_memory=256) as c:
    reader, seller = Session(c.urls[0]), Session(c.urls[1])
    seller.must("CREATE TABLE events (id int PRIMARY KEY, remaining int, seat_map text)", "INSERT INTO events VALUES (1, 50000, repeat('x', 3000000))")
    gateway = lambda: next(p for p in c.processes("gateway") if p["url"].rsplit(":", 1)[1] == c.urls[0].rsplit(":", 1)[1])
    for _ in range(20):
        [reader("SELECT remaining FROM events WHERE id = 1") for _ in range(50)]
        if gateway()["metrics"]["gateway_cache_hits_total"] > 50:
            break
    pid = gateway()["pid"]
    reader("SELECT remaining FROM events WHERE id = 1")
    send(signal.SIGSTOP, pid)
    sold, end = 0, time.time() + 8
    while sold < 600 and time.time() < end:
        sold += seller("UPDATE events SET remaining = remaining - 1 WHERE id = 1") == 1
    send(signal.SIGCONT, pid)
    time.sleep(3)
    peak = next(int(line.split()[1]) for line in open(f"/proc/{pid}/status") if line.startswith("VmHWM")) // 1024
    if peak > LIMIT:
        raise Bug(f"after {sold} updates of one row, a gateway that may use {LIMIT} MB took {peak} MB")
    assert sold > 150, f"only {sold} updates were made during the pause"
