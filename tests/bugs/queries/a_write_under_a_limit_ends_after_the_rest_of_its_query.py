"""S2: A write in `WITH` that is read under a `LIMIT` ends before the rest of its query, which sees too many of its rows, or is not returned before a caught error.

Promise: D50. Nothing wrong is stored. It is of one kind with a_caught_write_with_several_readers_returns_its_earlier_rows.py.
Cause: PostgreSQL ends such a write after the whole query. Here the LIMIT ends it, or it runs whole (executor/src/write/with_writes.rs).
Seen: in every run. The binary before d787fcb6 and 0.4.0 have it too. Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

CASES = [(1, "(TABLE w LIMIT 1) UNION ALL SELECT 9", [5, 9, -1]), (1, "SELECT (TABLE w LIMIT 1)", [5, -1]),
         (6, "(TABLE w LIMIT 1) UNION ALL SELECT total()", [5, 2])]

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)",
           "CREATE FUNCTION total() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM t); END $$",
           """CREATE FUNCTION caught(command text) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
                  RETURN QUERY EXECUTE command;
              EXCEPTION WHEN unique_violation THEN RETURN NEXT -1; END $$""")
    expect_all(*[(rest, a("SELECT array_agg(id) FROM caught(%s) id", [f"WITH w AS (INSERT INTO t VALUES (5), ({last}) RETURNING id) {rest}"]), wanted)
                 for last, rest, wanted in CASES])
