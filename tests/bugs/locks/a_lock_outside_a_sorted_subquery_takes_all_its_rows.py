"""S5: with `FOR UPDATE`, another `ORDER BY` and a `LIMIT` outside a sorted subquery, only the rows that are returned are locked. PostgreSQL locks all those of the subquery.

Seen on 60753cf3. PostgreSQL passes the lock down into the subquery, and so below the outer sort. The rows that are returned are the same.
"""
from rig import *
from _scenes import read_committed

with server() as s:
    a, b = read_committed(s)
    a.must("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 1), (2, 2), (3, 3)",
           "BEGIN", "SELECT * FROM (SELECT * FROM t ORDER BY n) x ORDER BY id LIMIT 1 FOR UPDATE")
    expect(b.rows("SELECT id FROM t FOR UPDATE SKIP LOCKED"), [], what="the rows that are left free")
