"""S2: at READ COMMITTED, a lone update of a counter changes a row that was deleted and inserted again while it waited, also beside one that was updated.

Seen on 782cca0b. It must still add to a row that a rival has only updated.
"""
from rig import *
from _scenes import read_committed, until

with server() as s:
    a, b, other = read_committed(s, 3)
    a.must("CREATE TABLE carts (id int PRIMARY KEY, n int, note text)", "INSERT INTO carts VALUES (1, 0), (2, 0)",
           "BEGIN; UPDATE carts SET n = 5, note = 'seen' WHERE id = 1", "DELETE FROM carts WHERE id = 2; INSERT INTO carts VALUES (2, 0)")
    waiting = meanwhile(b, "UPDATE carts SET n = n + 1 WHERE id IN (1, 2)")
    until(lambda: other("SELECT count(*) > 0 FROM pg_locks WHERE NOT granted"), True, 20)
    a.must("COMMIT")
    expect((waiting.result(20), a.rows("SELECT n FROM carts ORDER BY id")), (1, [(6,), (0,)]))
