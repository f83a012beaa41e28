"""S1: after a conflict in a pipeline, ROLLBACK TO goes back to an earlier savepoint of the same name, and COMMIT succeeds without writes that were reported done.

Cause: `Session::replay` (crates/sql/session/src/session/run.rs) rolls the transaction back and runs its statements again. At the first that answers
otherwise it stops and reports the conflict, but leaves the half-replayed transaction open with the savepoints that it had then. The client,
which gives each step a savepoint of the same name, rolls back "the failed step" and commits.
If it stops before the BEGIN, the session is left idle and not failed, so what the client sends next commits by itself.
Fix: roll the new transaction back whole when a replay is given up, so that no savepoint is left. Or do not replay while a savepoint is open.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _sessions import *

with server() as s:
    a, b = sessions(s, 2)
    a.must("CREATE TABLE orders (id int PRIMARY KEY)", "CREATE TABLE seats (id int PRIMARY KEY, state text)", "INSERT INTO seats VALUES (1, 'free')")
    b.must("BEGIN", "UPDATE seats SET state = 'sold' WHERE id = 1")
    steps = ["BEGIN ISOLATION LEVEL REPEATABLE READ",
             "SAVEPOINT step", "INSERT INTO orders VALUES (1)", "SELECT state FROM seats WHERE id = 1", "RELEASE step",
             "SAVEPOINT step", "UPDATE seats SET state = 'held' WHERE id = 1"]

    def send_all():
        with contextlib.suppress(psycopg.errors.SerializationFailure), a.connection.pipeline():
            a.must(*steps)

    sent = meanwhile(send_all)
    time.sleep(1)
    b.must("COMMIT")
    sent.result(10)
    if a("ROLLBACK TO step") == -1 and commits(a):
        expect(b.rows("SELECT id FROM orders"), [(1,)], what="the order of the first step, after a COMMIT that succeeded")
