"""S2: LOCK TABLE ... IN ACCESS EXCLUSIVE MODE does not keep out writes by functions, triggers or cascades, and its holder commits all the same.

docs/read-committed.md admits that routines take no table locks, and also says that LOCK TABLE works in every mode.
Cause: `lock_for_statement` (crates/sql/executor/src/table_locks.rs) is called only for the tables of the client's own statement.
`Activation::run_program` and `foreign::act` write without it.
Fix: take the writers' lock wherever a table is first written, in `apply::write`.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _sessions import *

with server() as s:
    use_read_committed(s)
    a, b = sessions(s, 2)
    a.must("CREATE TABLE owners (id int PRIMARY KEY)", "CREATE TABLE ledger (owner int REFERENCES owners ON DELETE CASCADE)",
           "INSERT INTO owners VALUES (1)", "CREATE FUNCTION post() RETURNS void LANGUAGE sql AS 'INSERT INTO ledger VALUES (1)'")

    def change_under_the_lock(rival):
        a.must("BEGIN", "LOCK TABLE ledger IN ACCESS EXCLUSIVE MODE")
        before, written = a("SELECT count(*) FROM ledger"), b.waiting(rival, 1)
        after = a("SELECT count(*) FROM ledger")
        has_committed = commits(a)
        written.result(10)
        return after - before if has_committed else 0

    expect_all(
        ("rows added by a function", change_under_the_lock("SELECT post()"), 0),
        ("rows removed by a cascade", change_under_the_lock("DELETE FROM owners"), 0),
    )
