"""S5: `FOR UPDATE` above a join with a sorted subquery locks only the rows that are returned. PostgreSQL also locks those of the subquery that the join rejects.

Seen on eaac8eb4 too. The answer is the same, and PostgreSQL's manual promises no more than is locked here.
No fix has been tried: a lock below the join could take a whole queue of jobs where PostgreSQL's plan takes one, and a cursor would lock all of its rows at once.
"""
from rig import *

with server() as s:
    a, b = Session(s.url), Session(s.url)
    a.must("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1), (2), (3)", "CREATE TABLE u (id) AS VALUES (2)",
           "BEGIN", "SELECT * FROM (SELECT * FROM t ORDER BY id) x JOIN u USING (id) FOR UPDATE OF x")
    expect(b.rows("SELECT id FROM t FOR UPDATE SKIP LOCKED"), [], what="the rows that are left free")
