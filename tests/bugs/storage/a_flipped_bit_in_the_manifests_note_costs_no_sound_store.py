"""S1: One flipped bit in `rows/SYNCED`, at a different place on each replica, makes all three set their stores aside, although every manifest and table file is sound. No row can be read any more.

The files stay in `rows.damaged-1`, but the journals have been trimmed, so the cluster does not recover by itself.
Promise: D138 (replicas that are damaged in different places repair each other with no operator), and D17.
Cause: the note that 48ad4a9c added has no checksum of its own, so `has_lost_its_end` (crates/commit/storage/src/engine/rocks/manifest.rs)
blames the manifest for a wrong digit in the note. 0.4.0 has no such file, and so not this bug.
Seen 3 of 3 times. With CONTROL=1 the stores are killed in the same way, and the notes are left alone.
"""
# Slow set: takes long.
from rig import *
from _stores import *

with cluster(gateways=1, journals=1, checkers=1, gateway_cache=0) as c:
    session, stores = Session(c.url), c.processes("storage")
    session.must("CREATE TABLE orders AS SELECT generate_series(1, 20000) AS id")
    await_flushes(c)
    time.sleep(13)  # The journals keep ten seconds.

    send(signal.SIGSTOP, *[it["pid"] for it in stores])
    for place, store in enumerate([] if os.environ.get("CONTROL") else stores, 1):
        for path in Path(store["data_dir"]).glob("rows/SYNCED"):
            note = bytearray(path.read_bytes())
            note[-place] ^= 1
            path.write_bytes(note)
    send(signal.SIGKILL, *[it["pid"] for it in stores])

    time.sleep(2)
    is_healthy = c.healthy(90)
    expect_all(("the acknowledged orders", session("SELECT count(*) FROM orders"), 20000), ("health", is_healthy, True))
