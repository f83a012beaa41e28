"""S4: a deadlock that runs through a session's advisory lock is never detected, and both clients hang with their row locks.

docs/sql.md admits this between sessions' locks. It also holds for a cycle of one such lock and an ordinary row.
Cause: `acquire` (crates/sql/executor/src/services/advisory.rs) waits for a session's lock by polling, outside the checkers' queues, so
no wait-for chain passes through it.
Fix: put the waiter in the holder's chain, for example by having the holder's transactions claim a key that names their session.
"""
# Slow set: takes long.
from rig import *
from _sessions import *

with server() as s:
    a, b, c, d = sessions(s, 4)
    a.must("CREATE TABLE t (id int PRIMARY KEY, note text)", "INSERT INTO t VALUES (1, '')", "SELECT pg_advisory_lock(1)")
    b.must("BEGIN", "UPDATE t SET note = 'b' WHERE id = 1")
    with_a_row = [b.waiting("SELECT pg_advisory_xact_lock(1)"), a.waiting("UPDATE t SET note = 'a' WHERE id = 1")]
    c.must("SELECT pg_advisory_lock(2)")
    d.must("SELECT pg_advisory_lock(3)")
    without = [c.waiting("SELECT pg_advisory_lock(3)"), d.waiting("SELECT pg_advisory_lock(2)")]
    time.sleep(10)
    expect_all(
        ("a cycle of a row and an advisory lock is broken", any(answer.done() for answer in with_a_row), True),
        ("a cycle of two advisory locks is broken", any(answer.done() for answer in without), True),
    )
