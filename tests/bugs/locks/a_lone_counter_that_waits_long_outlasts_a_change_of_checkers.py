"""S5: under PostgreSQL's READ COMMITTED, a lone update of counters failed with "snapshot too old" if the checkers were changed while it waited for one of its rows.

It is sent as a simple query, with a parameter, and as an upsert.
"""
# Slow set: takes long.
from rig import *
from _scenes import read_committed

WRITES = [
    ("UPDATE carts SET n = n + 1", None),
    ("UPDATE carts SET n = n + %s", [1]),
    ("INSERT INTO carts SELECT generate_series(1, 20), 1 ON CONFLICT (id) DO UPDATE SET n = carts.n + 1", None),
]

with cluster(checkers=1) as s:
    a, *writers = read_committed(s, 1 + len(WRITES))
    a.must("CREATE TABLE carts (id int PRIMARY KEY, n int); INSERT INTO carts SELECT generate_series(1, 20), 0",
           "BEGIN; UPDATE carts SET n = 0 WHERE id = 1")
    waiting = [meanwhile(writer, *write) for writer, write in zip(writers, WRITES)]
    time.sleep(2)
    s.do("scale", "--checkers=4")
    a.must("COMMIT")
    expect_all(*[(write[0], answer.result(30), 20) for write, answer in zip(WRITES, waiting)],
               ("the counters", a.rows("SELECT DISTINCT n FROM carts"), [(len(WRITES),)]))
