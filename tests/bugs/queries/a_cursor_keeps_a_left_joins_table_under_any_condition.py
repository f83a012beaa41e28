"""S5: `CREATE INDEX` is allowed on a table that an open cursor left-joins, if no column of it is used and the join's condition is more than a simple comparison. PostgreSQL refuses with 55006.

Promise: D50. The cursor's rows stay right. `plan/opened.rs` keeps such a table only where PostgreSQL surely does.
Control: it holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import Session, expect, server

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE t (id int PRIMARY KEY, n int)", "CREATE TABLE u (i int)",
           "BEGIN", "DECLARE c CURSOR FOR SELECT i FROM u LEFT JOIN t ON n + 1 = i")
    expect(a("CREATE INDEX ON t (n)"), "55006")
