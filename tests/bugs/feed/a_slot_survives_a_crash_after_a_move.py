"""S1: killing the storage processes just after ranges have moved loses a slot's changes for good, although no disk is lost.

docs/replication.md says "No kill, pause or cut can then lose a slot". A move copies rows and not the row log, so the log up to the move
is only on the old replicas, and there only in memory until their next flush. `Flusher::reconsider` in
crates/commit/storage/src/flusher.rs hurries for a range that is gained, and not for one that is dropped, and placement does not wait for
one. After a crash a node is back at its last flush, and `Storage::open` adopts the new topology first. So it never replays the epochs of
the range that it has lost. If a range's three replicas were all replaced, nobody has those changes. A continuous backup that was
paused meanwhile ends in the same way.

A fix: while there is a slot, an old replica leaves a range only once it has flushed past the epoch at which the new one's log begins.
"""
# Slow set: depends on a race.
from rig import *
from _stream import Stream

with cluster(gateways=1, journals=1, checkers=1) as c:
    s = Session(c.url)
    s.must("CREATE TABLE orders (id int PRIMARY KEY)", "SELECT pg_create_logical_replication_slot('feed', 'test_decoding')",
           "INSERT INTO orders SELECT generate_series(1, 1000)")
    scaled = c.do("scale", "--subscribers=12")
    if scaled.returncode:
        raise RuntimeError(scaled.stderr)
    send(signal.SIGKILL, *c.pids("storage"))
    time.sleep(1)
    if not c.healthy():
        raise RuntimeError("the cluster did not come back")
    expect(s("SELECT count(*) FROM orders"), 1000, what="the rows")
    inserts, deadline = 0, time.time() + 30
    try:
        stream = Stream(c.url, "feed")
        while inserts < 1000 and time.time() < deadline:
            inserts += b"INSERT" in ((stream.next() or (0, None))[1] or b"")
    except ConnectionError as error:
        raise Bug(f"after {inserts} of 1000 inserts: {error}")
    expect(inserts, 1000, what="the inserts in the stream")
