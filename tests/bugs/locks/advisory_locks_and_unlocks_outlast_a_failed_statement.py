"""S2: a statement that fails takes back its pg_advisory_unlock and pg_advisory_lock, so the usual "unlock and re-raise" leaks the lock.

Everybody else then waits for as long as that pooled connection lives.
Cause: the counts of a session's locks change only in `Execution::finish` (`locks.settle`, crates/sql/executor/src/execute.rs), which a
statement that ends in an error never reaches, nor does COPY TO. In PostgreSQL they change at once, whatever follows.
Fix: settle the tally when the statement's last run ends, with an error or without.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _sessions import *

with server() as s:
    a, b = sessions(s, 2)
    a.must("SELECT pg_advisory_lock(1)")
    expect(a("DO $$ BEGIN PERFORM 1 / 0; EXCEPTION WHEN OTHERS THEN PERFORM pg_advisory_unlock(1); RAISE; END $$"), "22012")
    expect(a("DO $$ BEGIN PERFORM pg_advisory_lock(2); RAISE EXCEPTION 'no'; END $$"), "P0001")
    a.must("SELECT pg_advisory_lock(3)")
    with a.connection.cursor().copy("COPY (SELECT pg_advisory_unlock(3)) TO STDOUT") as copy:
        assert list(copy.rows()) == [("t",)]
    time.sleep(1)
    expect_all(
        ("another session gets the lock that was unlocked", b("SELECT pg_try_advisory_lock(1)"), True),
        ("another session gets the lock that was locked", b("SELECT pg_try_advisory_lock(2)"), False),
        ("another session gets the lock that COPY unlocked", b("SELECT pg_try_advisory_lock(3)"), True),
    )
