"""S5: In an outage, `pg_advisory_lock` and `pg_try_advisory_lock` get their 57014 two to five seconds after `statement_timeout`.

Promises: D59 ("ends within a second of its timeout"), D114. The client has begun no commit: it is in an open block, and its statement fails.

Cause, by reading: the timeout drops the commit that takes the lock's row. Before the error is sent, `Locks::give_up` in
context/src/services/advisory.rs then waits for a commit that removes the row, which no timeout or cancel ends. `tend_locks` could do that later.

It showed in every run. 0.4.0 held in 2 runs of 2. With CONTROL=1 the statement takes a transaction's lock and sleeps, in the same outage, and ends in time.
"""
# Slow set: takes long, judges a time.
from rig import *

TIMEOUT = 0.3
CALLS = ["pg_advisory_xact_lock({}), pg_sleep(9)"] if os.environ.get("CONTROL") else ["pg_advisory_lock({})", "pg_try_advisory_lock({})"]


def timed(session, text):
    began = time.monotonic()
    return session(text), time.monotonic() - began


with cluster() as c:
    sessions, journals = [Session(c.url) for _ in CALLS], c.pids("journal")
    for session in sessions:
        session.must(f"SET statement_timeout = {TIMEOUT * 1000:.0f}", "BEGIN")
    send(signal.SIGSTOP, *journals)
    calls = [meanwhile(timed, session, f"SELECT {call.format(n)}") for n, (session, call) in enumerate(zip(sessions, CALLS))]
    time.sleep(8)
    send(signal.SIGCONT, *journals)
    for call, (answer, took) in zip(CALLS, [it.result() for it in calls]):
        if took > TIMEOUT + 1:
            raise Bug(f"{call.format('…')} got {answer!r} after {took:.1f} s, with a statement_timeout of {TIMEOUT} s")
