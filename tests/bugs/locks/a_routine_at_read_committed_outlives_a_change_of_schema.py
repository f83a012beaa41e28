"""S5: under PostgreSQL's READ COMMITTED, a routine in a transaction block fails with 40001 if a table that it goes on to use is changed while it runs.

Seen at fce66e0. At 95cb781 a write failed too, and a query gave the rows from before the change.
Cause: each statement of the routine has a fresh snapshot, but all share their caller's catalog (`afresh` in
crates/sql/executor/src/execute/routine/query.rs).
Fix: load the catalog anew with the snapshot, and plan the statement under it.
"""
from rig import *

with server() as s:
    if not os.environ.get("ON_POSTGRES"):
        Session(s.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    a, b = Session(s.url), Session(s.url)
    a.must("CREATE TABLE t (id int PRIMARY KEY)", "CREATE TABLE signals (id int)", "CREATE SEQUENCE begun", "BEGIN")
    routine = a.waiting("""DO $$ BEGIN
        PERFORM nextval('begun');
        WHILE NOT EXISTS (TABLE signals) LOOP PERFORM pg_sleep(0.05); END LOOP;
        INSERT INTO t VALUES (1);
    END $$""")
    while not routine.done() and not b("SELECT is_called FROM begun"):
        time.sleep(0.1)
    b.must("ALTER TABLE t ADD n int", "INSERT INTO signals VALUES (1)")
    expect((routine.result(), a("COMMIT")), (-1, -1), what="the routine and its commit")
