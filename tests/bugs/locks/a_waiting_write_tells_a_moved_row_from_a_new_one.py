"""S2: at READ COMMITTED, a plain write that has waited for a row takes every row that was inserted meanwhile, if a primary key of its table was changed too.

Seen on 782cca0b. It must still take each row that has moved.
"""
from rig import *
from _scenes import read_committed, until

MOVE_AND_INSERT = "UPDATE carts SET id = 12 WHERE id = 2; INSERT INTO carts VALUES (9, 0)"
CASES = [
    (MOVE_AND_INSERT, "true", [1, 3, 12]),
    (MOVE_AND_INSERT + "; UPDATE carts SET n = 5 WHERE id = 1", "id NOT IN (2, 12)", [1, 3]),
    ("UPDATE carts SET id = id + 100; UPDATE carts SET id = id + 100 WHERE id = 102", "true", [101, 103, 202]),
    ("UPDATE carts SET id = 4 WHERE id = 3; UPDATE carts SET id = 3 WHERE id = 2; UPDATE carts SET id = 2 WHERE id = 4", "n = 2", [3]),
]
with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE carts (id int PRIMARY KEY, n int)")
    cases = []
    for change, condition, wanted in CASES:
        a.must("DELETE FROM carts; INSERT INTO carts VALUES (1, 1), (2, 2), (3, 3)", f"BEGIN; {change}")
        waiting = meanwhile(b.must, f"UPDATE carts SET n = -1 WHERE {condition}")
        until(lambda: waiting.done() or watcher("SELECT count(*) > 0 FROM pg_locks WHERE NOT granted"), True, 20)
        a.must("COMMIT")
        waiting.result(20)
        cases.append((change, a("SELECT array_agg(id ORDER BY id) FROM carts WHERE n = -1"), wanted))
    expect_all(*cases)
