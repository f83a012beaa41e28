"""S4: Purchases that are sent whole wait 49 s for a hot row, while 1,480 later buyers who go step by step pass them and wait 1.5 s. Without groups nobody waits 3 s.

There is no fault, and the cores are idle. It has the signs of the untraced shortfall "a purchase waited for 40 s in the queue of a hot row, which moved slowly all that time",
of the course `groups` (tests/promises/RESULTS.md). Here each purchase stores a ticket of 60 KB. With nothing but a one-row UPDATE it shows too, from 65 waiters
on a thread: 1,000 such clients beside 300 others waited 8.3 s, and the others 2.5 s.

Promise: D42 and D114 (a row's queue is in the order of arrival). docs/isolation.md names three exceptions, and this is none of them.

Cause: all of a thread's whole transactions have one place in the row's queue (`gather_at`, crates/commit/transaction/src/group/gathering.rs), and one turn serves only 64 followers,
50 ms or 256 KiB (`MOST_FOLLOWERS`, and `next_follower` in group.rs). The rest get `Call::Regather`, and their new leader goes to the back of the queue. So the n-th waits for
n / 5 whole rounds of the queue here. Read, and the time fits: 200 / 5 rounds of 1.2 s.
Fix: give a thread a further place in the queue for each group's worth of waiters, as they arrive. Or let those whom a group has left over keep its place.

Seen 3 of 3. It is new in 0.5: 0.4.1 holds. With CONTROL=1 the crowd has a `lock_timeout`, which keeps it out of groups, and it holds. PostgreSQL is no control,
since it does not keep that order either. Its crowd waited 7 s.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, judges a time.
from rig import *

REGULARS, CROWD = 40, 200
TAKE = "SELECT sold FROM events WHERE id = 1 FOR UPDATE; UPDATE events SET sold = sold + 1 WHERE id = 1"
WHOLE = f"BEGIN; {TAKE}; INSERT INTO tickets VALUES (gen_random_uuid(), repeat('pdf', 20000)); COMMIT"
has_ended, served = threading.Event(), []


def buy_step_by_step(session):
    while not has_ended.is_set():
        began = time.monotonic()
        session.must("BEGIN", TAKE)
        time.sleep(0.025)
        session.must("COMMIT")
        served.append((began, time.monotonic()))


def buy_whole(session):
    session.must(WHOLE)
    return time.monotonic()


with cluster(gateway_threads=1) as c:
    Session(c.url).must("CREATE TABLE events (id int PRIMARY KEY, sold int)", "INSERT INTO events VALUES (1, 0)", "CREATE TABLE tickets (id uuid PRIMARY KEY, pdf text)")
    crowd = [Session(c.url) for _ in range(CROWD)]
    for session in crowd if os.environ.get("CONTROL") else []:
        session.must("SET lock_timeout = '10min'")
    regulars = [meanwhile(buy_step_by_step, session) for session in [Session(c.urls[1]) for _ in range(REGULARS)]]
    time.sleep(2)
    purchases = [meanwhile(buy_whole, session) for session in crowd]
    all_sent = time.monotonic()
    last = max(purchase.result(180) for purchase in purchases)
    has_ended.set()
    for regular in regulars:
        regular.result(60)
    passers = sum(began > all_sent + 1 and ended < last - 1 for began, ended in served)
    print(f"the last of the crowd waited {last - all_sent:.1f} s, and a step-by-step buyer {max(ended - began for began, ended in served):.1f} s at most")
    print(f"{passers} buyers came over a second after it, and were done over a second before it")
    expect(passers <= 2 * REGULARS, True, what="hardly any later buyer has passed the crowd")
