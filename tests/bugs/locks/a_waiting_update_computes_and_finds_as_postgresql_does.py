"""S2: at READ COMMITTED, a subquery in the SET of an UPDATE that has waited sees the rival's commit, and a lone update of a counter changes a row that the rival has deleted and inserted again.

Seen on 18dfe327 and 255b9289. The result is that of the rival going first, but PostgreSQL's subquery keeps its snapshot, and its update misses the new row.
Cause: a second look ends before the new values are computed (`find`, crates/sql/executor/src/execute/found_rows.rs). A delta asks only that its row be there at the commit.
Fix: compute the values within the second look, and refuse a delta at this level if its row has been deleted since the snapshot.
"""
from rig import *
from _scenes import read_committed, until

with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE carts (id int PRIMARY KEY, n int)")

    def after_waiting(rival, statement):
        a.must("DELETE FROM carts; INSERT INTO carts VALUES (1, 0), (2, 0)", f"BEGIN; {rival}")
        waiting = b.waiting(statement, 0.1)
        until(lambda: watcher("SELECT count(*) > 0 FROM pg_locks WHERE NOT granted"), True, 20)
        a.must("COMMIT")
        waiting.result(20)
        return a("SELECT n FROM carts WHERE id = 1")

    expect_all(
        ("a subquery in SET", after_waiting("UPDATE carts SET n = 5", "UPDATE carts SET n = (SELECT n FROM carts WHERE id = 2) WHERE id = 1"), 0),
        ("a lone counter", after_waiting("DELETE FROM carts; INSERT INTO carts VALUES (1, 0)", "UPDATE carts SET n = n + 1 WHERE id = 1"), 0))
