"""S2: under PostgreSQL's READ COMMITTED, a statement that has waited may still take rows that were inserted meanwhile, if one transaction has changed more than about 10,000 primary keys, or the checkers have forgotten a change of one.

It then starts afresh, so the result is a serial one, and no row is missed or changed twice.
What was tried: a commit tells where its rows have gone, which mends all smaller cases. But it has room for 512 KiB of that, and a checker for 16 MiB.
Larger bounds would only need a larger test, and a checker that is replaced forgets all the same. To name the new rows in place of the moved ones has no bound either.
To leave out every unknown row would lose updates, and to fail the statement would break the promise that this level needs no retry.
So storage would have to keep each row's former keys, or an identity apart from its key, which changes how all rows are stored.
"""
from rig import *
from _scenes import read_committed, until

with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE carts (id int, padding text, n int, PRIMARY KEY (id, padding))",
           "INSERT INTO carts SELECT n, repeat('x', 4000), 0 FROM generate_series(1, 100) n",
           "BEGIN; UPDATE carts SET id = id + 1000; INSERT INTO carts VALUES (0, '', 0)")
    waiting = meanwhile(b, "UPDATE carts SET n = 1 WHERE random() < 2")
    until(lambda: waiting.done() or watcher("SELECT count(*) > 0 FROM pg_locks WHERE NOT granted"), True, 20)
    a.must("COMMIT")
    expect(waiting.result(30), 100)
