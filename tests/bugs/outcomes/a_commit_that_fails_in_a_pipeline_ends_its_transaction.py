"""S2: a COMMIT that fails with 40001 in a pipeline leaves the session in an aborted block, so the client's retry gets 25P02.

Cause: `run_in_pipeline` (crates/sql/session/src/session/run.rs) calls `replay`, which runs the BEGIN again. When the replay is given up,
that new block is left open, though the client's COMMIT has ended its own.
Fix: roll back if the statement that met the conflict was a COMMIT.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _sessions import *

with server() as s:
    a, b = sessions(s, 2)
    a.must("CREATE TABLE t (id int PRIMARY KEY, v int)", "INSERT INTO t VALUES (1, 0), (2, 0)")
    try:
        with a.connection.pipeline():
            a.connection.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
            a.connection.execute("SELECT v FROM t WHERE id = 1")
            a.connection.execute("UPDATE t SET v = 1 WHERE id = 2 RETURNING id").fetchall()
            b.must("BEGIN ISOLATION LEVEL SERIALIZABLE", "SELECT count(*) FROM t WHERE id = 2", "UPDATE t SET v = 1 WHERE id = 1", "COMMIT")
            a.connection.execute("COMMIT")
    except psycopg.errors.SerializationFailure:
        pass
    expect(a("SELECT 1"), 1, what="the statement after the failed COMMIT")
