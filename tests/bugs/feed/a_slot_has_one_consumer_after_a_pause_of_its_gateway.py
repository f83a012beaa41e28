"""S2: After a gateway has been paused for two seconds, two consumers stream from one slot for good, and each commit is delivered twice.

A standby consumer that keeps asking for the slot, as in the usual pair of CDC workers, is refused with 55006 until the first consumer's gateway
pauses. Then it gets the slot. The first stream is not ended when its gateway wakes. Both get every later commit.

Promises: D75 ("each committed transaction once"), D2, and promises.md's "Listeners and logical replication get each commit once".
Cause: `Context::await_other_users` (sql/context/src/replication.rs) discards the survey's `is_complete`, so a silent gateway counts as using no
slot. The slot records no holder, so neither `Sender::stream` nor `HeldSlot::confirm` can tell that it was taken over.
Either cure passes: refusing the second consumer, or ending the first.
Seen: 2 of 2 runs on 3c6d0995. CONTROL=1 leaves out the pause.
"""
# Slow set: takes long.
from rig import *
from _stream import Stream


def drain(stream, seconds=3):
    """The ids of the rows that come, and the last position. A stream that has been ended brings nothing more."""
    ids, position, end = [], 0, time.monotonic() + seconds
    with contextlib.suppress(ConnectionError):
        while stream and time.monotonic() < end:
            if message := stream.next(0.2):
                position = max(position, message[0])
                ids += [int(message[1].rsplit(b":", 1)[1])] if (message[1] or b"").startswith(b"table") else []
    return ids, position


def ask_for_the_slot(url, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        try:
            return Stream(url, "events")
        except ConnectionError as refusal:
            print(str(refusal).strip())


with cluster(journals=1, checkers=1) as c:
    admin, gateway = Session(c.urls[0]), next(it["pid"] for it in c.processes("gateway") if it["url"] == c.urls[1])
    admin.must("CREATE TABLE orders (id int PRIMARY KEY)", "SELECT pg_create_logical_replication_slot('events', 'test_decoding')")
    first = Stream(c.urls[1], "events")
    admin.must("INSERT INTO orders VALUES (0)")
    ids, position = drain(first)
    assert ids == [0], ids
    first.confirm(position)
    assert not ask_for_the_slot(c.urls[0], 0.1), "a second consumer is let in with no fault"

    if not os.environ.get("CONTROL"):
        send(signal.SIGSTOP, gateway)
    asking = meanwhile(ask_for_the_slot, c.urls[0], 1)
    time.sleep(2)
    send(signal.SIGCONT, gateway)
    second = asking.result(60)
    assert c.healthy()
    time.sleep(15)  # The first stream has ample time to notice, and to save its position.

    admin.must(*(f"INSERT INTO orders VALUES ({n})" for n in range(1, 6)))
    (one, _), (other, _) = drain(first), drain(second)
    print("first:", one, "second:", other, "streams:", admin("SELECT count(*) FROM pg_stat_replication"))
    assert one or other, "neither consumer is served"
    expect(sorted(id for id in one + other if id), [1, 2, 3, 4, 5], what="the orders that the slot has delivered, all committed 15 s after the pause")
