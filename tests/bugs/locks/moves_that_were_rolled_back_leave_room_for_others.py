"""S2: under PostgreSQL's READ COMMITTED, a statement that had waited took a new row after a single change of a key, if its rival had rolled back many others."""
from rig import *
from _scenes import queued, read_committed

with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE carts (id int, padding text, n int, PRIMARY KEY (id, padding))",
           "INSERT INTO carts SELECT n, repeat('x', 4000), 0 FROM generate_series(1, 100) n",
           "BEGIN; SAVEPOINT s; UPDATE carts SET id = id + 1000; ROLLBACK TO s",
           "UPDATE carts SET id = 1000 WHERE id = 1; INSERT INTO carts VALUES (0, '', 0)")
    waiting = queued(lambda: b("UPDATE carts SET n = 1 WHERE random() < 2"), watcher)
    a.must("COMMIT")
    expect(waiting.result(30), 100)
