"""S2: under PostgreSQL's READ COMMITTED, a statement that had waited took new rows if the checkers were changed after one of its rows was moved or replaced.

Seen on e0bd83f0. A loop locks its rows one by one, so the later ones can change while it waits for the first.
"""
# Slow set: takes long.
import time

from _scenes import queued, read_committed
from rig import cluster, expect

VISIT = """CREATE FUNCTION visit() RETURNS SETOF int LANGUAGE plpgsql AS $$
    DECLARE n int;
    BEGIN FOR n IN SELECT id FROM carts WHERE random() < 2 ORDER BY id FOR UPDATE LOOP RETURN NEXT n; END LOOP; END $$"""

with cluster(checkers=1) as s:
    holder, waiter, rival = read_committed(s, 3)
    holder.must("CREATE TABLE carts (id int PRIMARY KEY); INSERT INTO carts SELECT generate_series(1, 140)", VISIT,
                "BEGIN; UPDATE carts SET id = 1 WHERE id = 1")
    waiting = queued(lambda: waiter.rows("SELECT visit()"), rival)
    rival.must("SET lock_timeout = '5s'",
               "UPDATE carts SET id = id + 1000 WHERE id > 120",
               "DELETE FROM carts WHERE id BETWEEN 101 AND 120",
               "INSERT INTO carts SELECT generate_series(101, 150)")
    time.sleep(2)
    s.do("scale", "--checkers=4")
    holder.must("COMMIT")
    expect(waiting.result(30), [(n,) for n in [*range(1, 101), *range(1121, 1141)]])
