"""S4: pg_advisory_lock(k) waits for ever while others keep taking k for their transactions, as a migration does beside its application.

Cause: `acquire` (crates/sql/executor/src/services/advisory.rs) polls for a session's lock every 50 ms with `Wait::No`, and takes no place in the
key's queue. So it is served only if it happens to find the queue empty. docs/isolation.md says that queues are in the order of arrival.
Fix: queue for the key, and write the lock's row when the turn comes.
"""
# Slow set: takes long.
from rig import *
from _sessions import *

with server() as s:
    migration, *others = sessions(s, 5)
    stop = threading.Event()

    def work(session):
        while not stop.is_set():
            session("SELECT pg_advisory_xact_lock_shared(1), pg_sleep(0.4)")

    for other in others:
        meanwhile(work, other)
        time.sleep(0.1)
    migration.must("SET statement_timeout = '15s'")
    answer = migration("SELECT pg_advisory_lock(1)")
    stop.set()
    expect(answer, "", what="pg_advisory_lock, beside transactions of 0.4 s")
