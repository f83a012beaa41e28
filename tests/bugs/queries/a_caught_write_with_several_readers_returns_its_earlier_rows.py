"""S2: A caught `RETURN QUERY` returns no row of a failed write in `WITH` that is read twice, or through a `UNION ALL` under a `LIMIT`. PostgreSQL returns the undone rows before the error.

Promise: D50. Nothing wrong is stored.
Cause: such a write runs whole before its first row is read (crates/sql/executor/src/write/with_writes.rs). To take turns, it would have to outlive its reader.
Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

WRITE = "WITH w AS (INSERT INTO t VALUES (5), (1) RETURNING id) TABLE w UNION ALL "

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)",
           """CREATE FUNCTION caught(command text) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
                  RETURN QUERY EXECUTE command;
              EXCEPTION WHEN unique_violation THEN RETURN NEXT -1; END $$""")
    expect_all(*[(rest, a("SELECT array_agg(id) FROM caught(%s) id", [WRITE + rest]), [5, -1]) for rest in ["TABLE w", "SELECT 0 LIMIT 9"]])
