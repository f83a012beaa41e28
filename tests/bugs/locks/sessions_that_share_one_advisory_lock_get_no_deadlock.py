"""S5: sessions that take turns at one advisory lock, and hold nothing else, get 40P01 when a checker fails.

Seen on 6e6b0ce by tests/promises. There is no cycle, and programs that take one lock, as migration tools do, have no retry for this.
It shows at about the first kill, and not without one. The search for deadlocks passes through a holder's presence (crates/commit/transaction/src/locks/turns.rs),
so perhaps sessions go on waiting for the presence of one that no longer holds the lock.
"""
# Slow set: takes long, depends on a race.
from rig import *

with cluster(gateways=3) as c:
    end, deadlocks = time.monotonic() + 50, []

    def take_turns(session):
        turns = 0
        while time.monotonic() < end and not deadlocks:
            if session("SELECT pg_advisory_lock(1)") == "40P01":
                deadlocks.append(session.complaint)
            else:
                session("SELECT count(*) FROM shifts")
                session("INSERT INTO shifts VALUES (1)")
            session("SELECT pg_advisory_unlock_all()")
            turns += 1
        return turns

    Session(c.url).must("CREATE TABLE shifts (n int)")
    workers = [meanwhile(take_turns, Session(url)) for url in c.urls * 2]
    while time.monotonic() < end and not deadlocks:
        time.sleep(1.5)
        send(signal.SIGKILL, *(one["pid"] for one in c.processes("checker") if one["pid"] and one["metrics"].get("checker_seats")))
        c.healthy(10)
    turns = [worker.result(60) for worker in workers]
    expect(deadlocks, [], what=f"deadlocks in {sum(turns)} turns")
    assert all(turns)
