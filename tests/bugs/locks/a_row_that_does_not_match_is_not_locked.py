"""S2: a function gets a deadlock over a row that it never locked, since an UPDATE that matched nothing keeps that row's lock.

Both transactions here take their rows in one order, for which docs/isolation.md promises no 40P01. At PostgreSQL's READ COMMITTED there is no retry loop.
Cause: `claim_ahead` (crates/commit/transaction/src/locks.rs) queues for a row before it is known to match. Only `end_statement`
leaves such places, and the statements of a routine are not ended one by one.
Fix: leave unwanted places at the end of each inner statement, and before any wait for another key.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _sessions import *

with server() as s:
    use_read_committed(s)
    a, b = sessions(s, 2)
    a.must("CREATE TABLE t (id int PRIMARY KEY, state text)", "INSERT INTO t VALUES (1, 'new'), (2, 'new')", """
        CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
            UPDATE t SET state = 'b' WHERE id = 2 AND state = 'expired';
            UPDATE t SET state = 'b' WHERE id = 1;
            RETURN 1;
        END $$""")
    a.must("BEGIN", "UPDATE t SET state = 'a' WHERE id = 1")
    b.must("BEGIN")
    called = b.waiting("SELECT f()")
    updated = a("UPDATE t SET state = 'a' WHERE id = 2")
    a("COMMIT")
    expect((updated, called.result(10)), (1, 1), what="the answers of the two transactions")
