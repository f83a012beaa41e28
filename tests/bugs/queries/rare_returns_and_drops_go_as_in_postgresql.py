"""S2: A caught `RETURN QUERY` of a write returns none of the rows that were undone, an immutable function cannot return a value that is older than its domain's check, a load hides its rows from a volatile function under a stable default, and a cursor's table can be dropped.

Promises: D296, D50.
Causes: a write checks its keys after it has made all its rows, so it cannot tell which came before the failure. `routine_call` in
crates/sql/planner/src/bind/routine.rs tests the result of every inlined call. `require_idle` in crates/sql/ddl/src/lib.rs knows loops, and no cursors.
Control: it holds with ON_POSTGRES=1.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE DOMAIN small AS int", "CREATE TABLE t (id int PRIMARY KEY, n small)", "INSERT INTO t VALUES (2, 500)", "ALTER DOMAIN small ADD CHECK (VALUE < 100) NOT VALID",
           "CREATE FUNCTION same(small) RETURNS small LANGUAGE sql IMMUTABLE AS 'SELECT $1'",
           """CREATE FUNCTION added() RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
                  RETURN QUERY INSERT INTO t VALUES (1), (2) RETURNING id;
              EXCEPTION WHEN unique_violation THEN RETURN NEXT -1; END $$""")
    a.must("CREATE TABLE loaded (id int, earlier bigint)", "CREATE FUNCTION so_far() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM loaded); END'",
           "CREATE FUNCTION wrapped() RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN so_far(); END'", "ALTER TABLE loaded ALTER earlier SET DEFAULT wrapped()")
    with a.connection.cursor().copy("COPY loaded (id) FROM STDIN") as copy:
        copy.write("1\n" * 1500)
    expect_all(("whether any row of a COPY was seen", a("SELECT max(earlier) > 0 FROM loaded"), True),
               ("the rows of a write that failed", a("SELECT array_agg(id) FROM added() id"), [1, -1]),
               ("an old value through an immutable function", a("SELECT same(n)::int FROM t"), 500),
               ("dropping a cursor's table", a("BEGIN; DECLARE c CURSOR FOR TABLE t; DROP TABLE t"), "55006"))
