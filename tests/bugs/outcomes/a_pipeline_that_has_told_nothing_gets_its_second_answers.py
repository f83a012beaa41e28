"""S5: a pipeline that is sent whole gets 40001 with no fault, if a rival has changed the rows or the count of one of its statements.

Seen on 042ea50. It has the cause of a_pipeline_that_has_told_nothing_needs_no_retry.py. Whichever answers the client gets must be those of what committed.
"""
from rig import *
from _sessions import *

with server() as s:
    a, rival = sessions(s, 2)
    a.must("CREATE TABLE seats (id int PRIMARY KEY, fan text)", "INSERT INTO seats VALUES (1, NULL), (2, NULL), (3, NULL)",
           "CREATE TABLE sales (id int PRIMARY KEY, free text)", "INSERT INTO sales VALUES (1, '')")
    rival.must("BEGIN", "UPDATE seats SET fan = 'rival' WHERE id = 1", "UPDATE sales SET free = 'rival'")

    free = b"SELECT string_agg(id::text, ' ' ORDER BY id) FROM seats WHERE fan IS NULL"
    wire = a.connection.pgconn
    wire.enter_pipeline_mode()
    for text in (b"BEGIN", b"SELECT id FROM seats WHERE fan IS NULL", b"SAVEPOINT one", free, b"UPDATE sales SET free = free || '+' RETURNING free", b"COMMIT"):
        wire.send_query_params(text, None)
    wire.pipeline_sync()
    time.sleep(0.5)
    rival.must("COMMIT")
    told = []
    while not (result := wire.get_result()) or result.status != psycopg.pq.ExecStatus.PIPELINE_SYNC:
        if result:
            told.append(result.get_value(0, 0) if result.ntuples == 1 else result.command_status or result.error_field(psycopg.pq.DiagnosticField.SQLSTATE))
    answers = lambda count, seats: [b"BEGIN", count, b"SAVEPOINT", seats, b"rival+", b"COMMIT"]
    expect_all(("the answers", told, answers(b"SELECT 2", b"2 3"), answers(b"SELECT 3", b"1 2 3")), ("the sale", rival("SELECT free FROM sales"), "rival+"))
