"""S2: A caught update with two bad rows reports the later one, and some cursors let their table be indexed.

Promise: D50. Its first case, a write in `WITH` that returned no row under a `LIMIT`, is fixed.
Causes: a write in `WITH` runs whole unless its reader takes every row (crates/sql/executor/src/write/with_writes.rs). An update's keys are judged
at its end (`earliest_failure` in returned.rs there). A cursor keeps no table that PostgreSQL's plan might leave out (crates/sql/planner/src/plan/opened.rs).
Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

WRITES = {"WITH w AS (INSERT INTO t VALUES (5), (1) RETURNING id) TABLE w LIMIT 9": [5, 23505],
          "UPDATE t SET id = CASE id WHEN 1 THEN 3 END WHERE id < 3 RETURNING id": [23505]}

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE t (id int PRIMARY KEY, n int)", "CREATE TABLE u (i int)", "INSERT INTO t VALUES (1), (2), (3)",
           """CREATE FUNCTION caught(command text) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
                  RETURN QUERY EXECUTE command;
              EXCEPTION WHEN integrity_constraint_violation THEN RETURN NEXT SQLSTATE::int; END $$""")
    expect_all(*[(write, a("SELECT array_agg(id) FROM caught(%s) id", [write]), rows) for write, rows in WRITES.items()],
               ("an index under a cursor", a("BEGIN; DECLARE c CURSOR FOR SELECT i FROM u LEFT JOIN t ON n = i; CREATE INDEX ON t (n); SELECT 1"), "55006"))
