"""S2: with no fault, two open transactions are both told that they hold the same exclusive advisory lock.

Cause: a transaction that waits for a row to which it has made a delta, and finds itself in a cycle, gives up all of its locks that
are not "promised" (`give_way_late` in crates/commit/transaction/src/locks/waiting.rs, `leave_unpromised_rows_but_keep_waiting`).
`acquire` in crates/sql/executor/src/services/advisory.rs never calls `promise_locks`, so advisory locks go with the rest, silently
and for the remainder of the transaction. docs/isolation.md says that only a fault takes a lock away.
Fix: promise advisory locks, so that one side of the cycle fails instead.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _sessions import *

with server() as s:
    a, b = sessions(s, 2)
    a.must("CREATE TABLE t (id int PRIMARY KEY, n int, note text)", "INSERT INTO t VALUES (1, 0, '')")
    a.must("BEGIN", "SELECT pg_advisory_xact_lock(7)", "UPDATE t SET n = n + 1 WHERE id = 1")
    b.must("BEGIN")
    second = meanwhile(lambda: b("UPDATE t SET note = 'b' WHERE id = 1") == 1 and b("SELECT pg_advisory_xact_lock(7)"))
    time.sleep(0.5)
    first = a.waiting("UPDATE t SET note = 'a' WHERE id = 1")
    if within(6, second) == "":
        b.must("ROLLBACK")
        if first.result(10) == 1 and commits(a):
            raise Bug("a transaction committed though another had been given its advisory lock meanwhile")
