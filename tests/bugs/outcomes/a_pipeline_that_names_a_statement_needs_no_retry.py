"""S5: a pipeline that prepares a named statement after its first Execute gets 40001 with no fault, if a rival has changed one of its answers.

Seen on 30d06bb. Answers that have not been sent are taken back and given afresh, but not once a message has made or closed a name, or
fetched rows in parts (`History::note_name` in crates/sql/session/src/session/replay.rs): an earlier error would have skipped that message.
Fix: undo those messages when a step fails in the second run.
"""
from rig import *
from _sessions import *

with server() as s:
    a, b, rival = sessions(s, 3)
    a.must("CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0))", "INSERT INTO accounts VALUES (1, 100), (2, 0)")
    b.must("BEGIN", "SELECT 1 FROM accounts WHERE id = 2 FOR UPDATE")

    wire = a.connection.pgconn
    wire.enter_pipeline_mode()
    wire.send_query_params(b"UPDATE accounts SET balance = balance - 60 WHERE id = 1", None)
    wire.send_prepare(b"credit", b"UPDATE accounts SET balance = balance + 60 WHERE id = 2")
    wire.send_query_prepared(b"credit", None)
    wire.pipeline_sync()
    time.sleep(0.5)
    spent = rival.waiting("UPDATE accounts SET balance = balance - 60 WHERE id = 1")
    b.must("COMMIT")
    spent, told = spent.result(20), "done"
    while not (result := wire.get_result()) or result.status != psycopg.pq.ExecStatus.PIPELINE_SYNC:
        if result and (code := result.error_field(psycopg.pq.DiagnosticField.SQLSTATE)):
            told = code.decode()
    expect((told, spent), ("done", "23514"), ("23514", 1), what="the pipeline's answer and its rival's")
