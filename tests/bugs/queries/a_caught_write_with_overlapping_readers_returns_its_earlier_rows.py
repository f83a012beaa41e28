"""S2: A caught `RETURN QUERY` returns too few of the undone rows of a failed write in `WITH`, if one of its several readers aggregates them or stops early.

Promise: D50. Nothing wrong is stored.
Cause: a write cannot outlive its first reader, so it runs whole before that, or ends with it (crates/sql/executor/src/write/with_writes.rs).
Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

WRITE = "WITH w AS (INSERT INTO t VALUES (5), (1) RETURNING id) "
READERS = {"TABLE w UNION ALL SELECT max(id) FROM w": [5, -1], "(TABLE w LIMIT 1) UNION ALL TABLE w": [5, 5, -1]}

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)",
           """CREATE FUNCTION caught(command text) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
                  RETURN QUERY EXECUTE command;
              EXCEPTION WHEN unique_violation THEN RETURN NEXT -1; END $$""")
    expect_all(*[(reader, a("SELECT array_agg(id) FROM caught(%s) id", [WRITE + reader]), rows) for reader, rows in READERS.items()])
