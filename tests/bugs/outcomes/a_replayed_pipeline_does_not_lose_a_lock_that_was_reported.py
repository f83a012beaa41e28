"""S2: in a pipeline, a lock that the client has been told of is silently given to a rival and taken again, and both commit.

Cause: after a conflict or a deadlock, `Session::replay` (crates/sql/session/src/session/run.rs) rolls the transaction back and runs it again, if each
earlier statement gives the same rows. It does not ask whether the client has already been sent the answer of a FOR UPDATE, a LOCK TABLE or an advisory lock.
docs/promises.md: "Whoever commits has had its locks to itself".
Fix: drop the history once an answer has been flushed while the transaction holds a lock that the client asked for.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _sessions import *

with server() as s:
    a, b = sessions(s, 2)
    a.must("CREATE TABLE t (id int PRIMARY KEY, note text)", "INSERT INTO t VALUES (1, '')")
    b.must("BEGIN", "UPDATE t SET note = 'b' WHERE id = 1")
    time.sleep(0.3)
    try:
        with a.connection.pipeline():
            a.connection.execute("BEGIN")
            a.connection.execute("SELECT pg_advisory_xact_lock(1)").fetchall()
            # From here until its COMMIT, the first client believes that it is alone.
            second = meanwhile(lambda: b("SELECT pg_advisory_xact_lock(1)") == "" and commits(b))
            time.sleep(0.3)
            a.connection.execute("UPDATE t SET note = 'a' WHERE id = 1 RETURNING id").fetchall()
            was_shared = within(1, second)
            a.connection.execute("COMMIT")
    except (psycopg.errors.DeadlockDetected, psycopg.errors.SerializationFailure):
        was_shared = False
    if was_shared is True:
        raise Bug("a rival took the advisory lock and committed in the middle of its holder's transaction, which then committed too")
