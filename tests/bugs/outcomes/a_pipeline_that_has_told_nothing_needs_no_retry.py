"""S5: a pipeline that is sent whole gets 40001 with no fault, if a rival has changed the answer of one of its statements, although its client has been sent none.

Seen on 5d2275d and 042ea50, by tests/promises. docs/applications.md says that a transaction sent as one pipeline is retried, and
docs/isolation.md adds "if each earlier statement gives the same answer again". The same statements in one simple query need no retry.
Cause: `Session::replay` (crates/sql/session/src/session/replay.rs) compares the second run with the first, even if the first's answers
are all still in the gateway's buffer. Fix: take back the answers that have not been sent, and give the second run's in their place.
"""
from rig import *
from _sessions import *

with server() as s:
    a, b, rival = sessions(s, 3)
    a.must("CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0))", "INSERT INTO accounts VALUES (1, 100), (2, 0)")
    b.must("BEGIN", "SELECT 1 FROM accounts WHERE id = 2 FOR UPDATE")

    wire = a.connection.pgconn
    wire.enter_pipeline_mode()
    for text in (b"UPDATE accounts SET balance = balance - 60 WHERE id = 1", b"UPDATE accounts SET balance = balance + 60 WHERE id = 2"):
        wire.send_query_params(text, None)
    wire.pipeline_sync()
    time.sleep(0.5)
    spent = rival.waiting("UPDATE accounts SET balance = balance - 60 WHERE id = 1")
    b.must("COMMIT")
    spent, told = spent.result(20), "done"
    while not (result := wire.get_result()) or result.status != psycopg.pq.ExecStatus.PIPELINE_SYNC:
        if result and (code := result.error_field(psycopg.pq.DiagnosticField.SQLSTATE)):
            told = code.decode()
    expect((told, spent), ("done", "23514"), ("23514", 1), what="the pipeline's answer and its rival's")
