"""S2: A write in `WITH` runs whole before a reader that is joined, so a volatile function of the same query sees all of its rows at once.

Promise: D50. The write stores the right rows. PostgreSQL's answer depends on its plan in general, but this join has only one: the write's rows drive it.
Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect, server

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE t (id int PRIMARY KEY)",
           "CREATE FUNCTION total() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM t); END $$")
    rows = a.rows("WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) SELECT total() FROM w, generate_series(id, id)")
    expect([row[0] for row in rows], [1, 2, 3])
