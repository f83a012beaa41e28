"""S2: at READ COMMITTED, a write or a locking query with a join, which has waited for a row, gives that row new partners.

Seen on 782cca0b. PostgreSQL tests a changed row only against the partners that it had.
"""
from rig import *
from _scenes import read_committed, until

CHANGE = "UPDATE carts SET size = 2, n = n + 10 WHERE id = 1; UPDATE carts SET n = n + 10 WHERE id = 2"
MOVE = "UPDATE carts SET id = 5 WHERE id = 1"
CASES = [
    (CHANGE, "SELECT id, price FROM carts JOIN sizes USING (size) ORDER BY id FOR UPDATE OF carts", [(2, 100)]),
    (CHANGE, "SELECT id, price FROM carts LEFT JOIN sizes USING (size) ORDER BY id FOR UPDATE OF carts", [(1, None), (2, 100)]),
    (CHANGE, "SELECT id, price FROM carts JOIN sizes ON sizes.size <= carts.size ORDER BY id FOR SHARE OF carts", [(1, 100), (2, 100)]),
    (CHANGE, "UPDATE carts SET n = n + price FROM sizes WHERE sizes.size = carts.size RETURNING id, n", [(2, 110)]),
    (CHANGE, "DELETE FROM carts USING sizes WHERE sizes.size = carts.size RETURNING id, n", [(2, 10)]),
    (MOVE, "UPDATE carts SET n = price FROM sizes WHERE sizes.size = carts.size AND id <> 2 RETURNING id, n", [(5, 100)]),
]
with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE carts (id int PRIMARY KEY, size int, n int)",
           "CREATE TABLE sizes (size int PRIMARY KEY, price int); INSERT INTO sizes VALUES (1, 100), (2, 200)")
    cases = []
    for change, statement, wanted in CASES:
        a.must("DELETE FROM carts; INSERT INTO carts VALUES (1, 1, 0), (2, 1, 0)", f"BEGIN; {change}")
        waiting = meanwhile(b.rows, statement)
        until(lambda: waiting.done() or watcher("SELECT count(*) > 0 FROM pg_locks WHERE NOT granted"), True, 20)
        a.must("COMMIT")
        cases.append((statement, waiting.result(20), wanted))
    expect_all(*cases)
