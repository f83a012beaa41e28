"""S5: An open cursor forbids, with 55006, changes of a table that its query names but never reads. PostgreSQL and 0.4.0 allow them.

Promise: D50. It came with 4f077a4e.
Cause: `Portal::tables` (crates/sql/session/src/session/utility.rs) has every table that was bound. PostgreSQL counts those that the plan opens.
Seen every time. Control: it holds with ON_POSTGRES=1, and on 0.4.0.
"""
from rig import Session, expect_all, server


def index_under(query):
    a.must("BEGIN", f"DECLARE c CURSOR FOR {query}")
    answer = a("CREATE INDEX ON t (n); SELECT 1")
    a.must("ROLLBACK")
    return query, answer, 1


with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE t (id int PRIMARY KEY, n int)", "CREATE TABLE u (i int)", "CREATE VIEW v AS SELECT i, n FROM u LEFT JOIN t ON id = i")
    expect_all(*map(index_under, ["SELECT i FROM v", "SELECT * FROM t WHERE false", "WITH unused AS (TABLE t) SELECT 1"]))
