"""S2: at READ COMMITTED, a query with ORDER BY and FOR UPDATE that has waited sorts its rows by their new values, unless it has a LIMIT.

Seen on 782cca0b, by the promise check with seed 611052664. PostgreSQL gives each row where it was found, and so does read-committed.md.
The rows and their values are right.
Cause: `lock_all` (crates/sql/executor/src/execute/lock.rs) gives the rows in the order of its second look.
Fix: keep the places of the first look, as a cursor does.
"""
from rig import *
from _scenes import read_committed, until

with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE parcels (id int PRIMARY KEY, weight int)")

    def after_waiting(clause):
        a.must("DELETE FROM parcels; INSERT INTO parcels VALUES (1, 10), (2, 20), (3, 30)", "BEGIN; UPDATE parcels SET weight = 99 WHERE id = 2")
        waiting = meanwhile(b.rows, f"SELECT id FROM parcels ORDER BY weight {clause}")
        until(lambda: watcher("SELECT count(*) > 0 FROM pg_locks WHERE NOT granted"), True, 20)
        a.must("COMMIT")
        return waiting.result(20)

    expect_all(*((clause, after_waiting(clause), [(1,), (2,), (3,)]) for clause in ("FOR UPDATE", "FOR SHARE", "LIMIT 3 FOR UPDATE")))
