"""S2: under PostgreSQL's READ COMMITTED, a statement that has waited for a row may take rows that were inserted meanwhile, if a primary key of its table was changed too. It then also joins its rows anew, and with a LIMIT sorts them anew.

Seen on 782cca0b. The result is a serial one, but PostgreSQL finds only the rows that were there when the statement began.
"""
from rig import *
from _scenes import read_committed, until

CHANGE = "UPDATE carts SET id = 12 WHERE id = 2; INSERT INTO carts VALUES (9, 0)"
CASES = [
    ("WITH done AS (UPDATE carts SET n = 1 WHERE random() < 2 RETURNING id) SELECT id FROM done ORDER BY id", [1, 3, 12]),
    ("SELECT id FROM carts ORDER BY id LIMIT 2 FOR UPDATE", [1, 12]),
]
with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE carts (id int PRIMARY KEY, n int)")
    cases = []
    for statement, wanted in CASES:
        a.must("DELETE FROM carts; INSERT INTO carts VALUES (1, 0), (2, 0), (3, 0)", f"BEGIN; {CHANGE}")
        waiting = meanwhile(b.rows, statement)
        until(lambda: waiting.done() or watcher("SELECT count(*) > 0 FROM pg_locks WHERE NOT granted"), True, 20)
        a.must("COMMIT")
        cases.append((statement, waiting.result(20), [(it,) for it in wanted]))
    expect_all(*cases)
