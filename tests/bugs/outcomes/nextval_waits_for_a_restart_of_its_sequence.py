"""S1: Around ALTER SEQUENCE … RESTART, nextval gives the same number twice, so two committed invoices get one number.

A restart gives the sequence a new incarnation, with a position of its own (ddl/sequence.rs `configured`). nextval draws from
the incarnation in its transaction's catalog (execute/sequence.rs `call`), and neither waits for the restart nor guards the
sequence. So until the restart commits, and for any transaction that began before that, the old incarnation goes on counting
beside the new one. In PostgreSQL nextval waits for an open restart, and then counts from it. This is not setval's block, and
no block need have been taken. Fix: have nextval guard the sequence's definition, and fail or wait as a table's writer does;
and have the restart's commit require that the old position is unchanged.
"""
# Expected to fail until its bug is fixed.
from rig import *

ISSUE = "INSERT INTO invoices DEFAULT VALUES"

with server() as s:
    admin, clerk = Session(s.urls[0]), Session(s.urls[1])
    admin.must("CREATE TABLE invoices (number serial)", "CREATE TABLE notes (id int)", ISSUE, ISSUE)
    repeated = lambda: admin.rows("SELECT number FROM invoices GROUP BY 1 HAVING count(*) > 1")

    # The clerk's transaction is open, and has not used the sequence yet, when it is restarted at the next free number.
    clerk.must("BEGIN", "SELECT count(*) FROM notes")
    admin.must("ALTER SEQUENCE invoices_number_seq RESTART WITH 3")
    clerk(ISSUE), clerk("COMMIT")
    admin.must(ISSUE)
    after_a_restart = repeated()

    # A migration restarts it within a transaction, as most tools do.
    admin.must("TRUNCATE invoices RESTART IDENTITY", ISSUE, ISSUE)
    admin.must("BEGIN", "ALTER SEQUENCE invoices_number_seq RESTART WITH 3")
    issued = clerk.waiting(ISSUE)
    admin("COMMIT"), issued.result(30)
    admin.must(ISSUE)
    expect_all(("numbers repeated after a restart", after_a_restart, []), ("numbers repeated during a restart", repeated(), []))
