"""S2: at READ COMMITTED, a DELETE or an UPDATE with a join or a subquery, or in a routine, still takes rows that were inserted while it waited.

The result is a serial one, but PostgreSQL looks again only at the rows that it had found.
Cause: only a statement of one table keeps to its rows (`keeps_to_its_rows`, crates/sql/executor/src/execute/write.rs). Any other is run again whole.
Fix: read the other tables at the first snapshot, and only the rows that are changed at the newer one.
"""
from rig import *
from _scenes import read_committed

with server() as s:
    a, b = read_committed(s)
    a.must("CREATE TABLE carts (id int PRIMARY KEY, n int); INSERT INTO carts VALUES (1, 0)",
           "CREATE TABLE expired (cart int); INSERT INTO expired VALUES (1), (2)",
           "BEGIN; UPDATE carts SET n = 1 WHERE id = 1; INSERT INTO carts VALUES (2, 0)")
    deleting = b.waiting("DELETE FROM carts USING expired WHERE cart = id")
    a.must("COMMIT")
    expect((deleting.result(20), a.rows("SELECT id FROM carts")), (1, [(2,)]), what="the rows deleted, and those left")
