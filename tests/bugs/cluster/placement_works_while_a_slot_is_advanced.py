"""S4: While a session keeps calling pg_replication_slot_advance, placement gets nothing done: no repair, no split, no `scale`.

Slots are part of the topology, and each call makes a new version of it (`change_slots` in crates/commit/transaction/src/slots.rs).
The sequencer takes a proposal only on top of the present version (`check` in crates/commit/sequencer/src/proposal.rs). A gateway that
loses tries again at once. But `Placement::plan` (crates/operate/placement/src/node.rs) works from a copy that it refreshes ten times a
second, proposes once a second, and never hears that it lost. So with some hundred changes of slots a second it loses nearly every time,
and `status` shows no problem. The REPLICATION attribute is all that it takes. Let the sequencer merge a proposal with what has changed
only in the slots since, or keep their positions out of the topology. Spacing the changes of slots would do as well.

Without the two sessions, this `scale` takes about 3 s.
"""
# Slow set: takes long.
from rig import *

with cluster(gateways=1, subscribers=3) as c:
    over = threading.Event()

    def keep_advancing(slot):
        session, until = Session(c.url), time.time() + 60
        session.must(f"SELECT pg_create_logical_replication_slot('{slot}', 'pgoutput')", f"CREATE TABLE {slot} (n int)")
        while not over.is_set() and time.time() < until:
            session(f"INSERT INTO {slot} VALUES (1)")
            session(f"SELECT pg_replication_slot_advance('{slot}', pg_current_wal_lsn())")

    consumers = [meanwhile(keep_advancing, slot) for slot in ("first", "second")]
    time.sleep(2)
    scaling = meanwhile(c.do, "scale", "--subscribers=4")
    began = time.time()
    while not scaling.done() and time.time() - began < 40:
        time.sleep(0.5)
    was_done = scaling.done()
    assert not any(consumer.done() for consumer in consumers), "a consumer ended early"
    over.set()
    expect(scaling.result(120).returncode, 0, what="the exit code of `scale`")
    if not was_done:
        raise Bug(f"`scale --subscribers 4` was still waiting after 40 s, and ended {time.time() - began - 40:.0f} s after the sessions did")
