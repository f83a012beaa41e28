"""S1: at READ COMMITTED, an UPDATE that is run again, and then has to wait once more, misses a row whose primary key is changed during that second wait.

Seen on 782cca0b, in a lone update of counters.
"""
from rig import *
from _scenes import read_committed, until


def wait_until_blocked(waiting):
    time.sleep(0.5)
    until(lambda: waiting.done() or watcher("SELECT count(*) > 0 FROM pg_locks WHERE NOT granted"), True, 20)


with server() as s:
    first, second, writer, watcher = read_committed(s, 4)
    first.must("CREATE TABLE carts (id int PRIMARY KEY, n int); INSERT INTO carts VALUES (1, 0), (2, 0), (3, 0)",
               "BEGIN; DELETE FROM carts WHERE id = 1")
    waiting = meanwhile(writer, "UPDATE carts SET n = n + 1")
    wait_until_blocked(waiting)
    second.must("BEGIN; UPDATE carts SET id = 13 WHERE id = 3")
    first.must("COMMIT")
    wait_until_blocked(waiting)
    second.must("COMMIT")
    expect((waiting.result(20), watcher.rows("SELECT * FROM carts ORDER BY id")), (2, [(2, 1), (13, 1)]))
