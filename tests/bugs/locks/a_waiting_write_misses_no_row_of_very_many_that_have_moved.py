"""S1: under PostgreSQL's READ COMMITTED, a write that has waited must change every row, even if its rival has moved more of them than a commit tells of.

It guards the fallback of the fix for moved keys, and held before that too.
"""
from rig import *
from _scenes import read_committed, until

ROWS = 100
# With keys this long, a commit tells of about 65 moves.
MOVES = [
    "UPDATE carts SET id = id + 1000",
    "UPDATE carts SET id = id + 1000 WHERE id <= 20; UPDATE carts SET id = id + 2000",
    "UPDATE carts SET id = id + 1000; UPDATE carts SET id = id - 1000 WHERE id = 1001",
]
WRITES = ["UPDATE carts SET n = n + 1", "UPDATE carts SET n = n + 1 WHERE random() < 2", "UPDATE carts SET n = n + 1 FROM (VALUES (0)) zero (z) WHERE z = n"]

with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE carts (id int, padding text, n int, PRIMARY KEY (id, padding))")
    cases = []
    for move in MOVES:
        for write in WRITES:
            a.must("DELETE FROM carts", f"INSERT INTO carts SELECT n, repeat('x', 4000), 0 FROM generate_series(1, {ROWS}) n", f"BEGIN; {move}")
            waiting = meanwhile(b, write)
            until(lambda: waiting.done() or watcher("SELECT count(*) > 0 FROM pg_locks WHERE NOT granted"), True, 20)
            a.must("COMMIT")
            cases.append((f"{write} beside {move}", (waiting.result(30), a("SELECT count(*) FROM carts WHERE n = 1")), (ROWS, ROWS)))
    expect_all(*cases)
