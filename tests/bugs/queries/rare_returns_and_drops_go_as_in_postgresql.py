"""S5: A caught `RETURN QUERY` of a write returns none of the rows that were undone, an immutable function cannot return a value that is older than its domain's check, and a cursor's table can be dropped.

Promises: D296, D50.
Causes: a write checks its keys after it has made all its rows, so it cannot tell which came before the failure. `routine_call` in
crates/sql/planner/src/bind/routine.rs tests the result of every inlined call. `require_idle` in crates/sql/ddl/src/lib.rs knows loops, and no cursors.
Control: it holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE DOMAIN small AS int", "CREATE TABLE t (id int PRIMARY KEY, n small)", "INSERT INTO t VALUES (2, 500)", "ALTER DOMAIN small ADD CHECK (VALUE < 100) NOT VALID",
           "CREATE FUNCTION same(small) RETURNS small LANGUAGE sql IMMUTABLE AS 'SELECT $1'",
           """CREATE FUNCTION added() RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
                  RETURN QUERY INSERT INTO t VALUES (1), (2) RETURNING id;
              EXCEPTION WHEN unique_violation THEN RETURN NEXT -1; END $$""")
    expect_all(("the rows of a write that failed", a("SELECT array_agg(id) FROM added() id"), [1, -1]),
               ("an old value through an immutable function", a("SELECT same(n)::int FROM t"), 500),
               ("dropping a cursor's table", a("BEGIN; DECLARE c CURSOR FOR TABLE t; DROP TABLE t"), "55006"))
