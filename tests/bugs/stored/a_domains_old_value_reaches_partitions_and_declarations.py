"""S5: A value that is older than its domain's check still gets 23514 if it is copied to a partitioned table, starts a variable, or is passed by `USING`.

Promise: D50. 0.4.0 does not have the bug, since it refuses NOT VALID. These are variants of what 668bc24e fixed.
Cause, by reading: executor/src/write/routing.rs excuses only the columns that an update keeps. The other two were not traced.
Seen every time. It holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

CASES = [("INSERT INTO archive TABLE t", 1), ("DO $$DECLARE x t.n%TYPE := (SELECT n FROM t LIMIT 1); BEGIN END$$", -1),
         ("DO $$DECLARE x t.n%TYPE; BEGIN SELECT n INTO x FROM t; EXECUTE 'INSERT INTO t VALUES (2, $1)' USING x; END$$", -1)]

with server() as s:
    a = Session(s.url)
    a.must("CREATE DOMAIN small AS int", "CREATE TABLE t (id int, n small)", "INSERT INTO t VALUES (1, 500)",
           "ALTER DOMAIN small ADD CHECK (VALUE < 100) NOT VALID",
           "CREATE TABLE archive (id int, n small) PARTITION BY LIST (id)", "CREATE TABLE rest PARTITION OF archive DEFAULT")
    expect_all(*[(text, a(text), wanted) for text, wanted in CASES])
