"""S2: A load's stable default sees other rows than in PostgreSQL, a caught write reports a later row's error, and a cursor keeps the wrong tables.

Promise: D50. These are variants of a_short_load_shows_none_of_its_rows_to_a_stable_default.py,
a_caught_write_returns_no_row_from_its_duplicate_on.py and a_cursor_keeps_no_table_that_its_plan_does_not_read.py.
Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server


def seen_by_load(rows, width):
    a.must("TRUNCATE loaded")
    with a.connection.cursor().copy("COPY loaded (note) FROM STDIN") as copy:
        copy.write(("x" * width + "\n") * rows)
    return a("SELECT array_agg(DISTINCT earlier ORDER BY earlier) || count(*)::int FROM loaded")


def index_under(query):
    a.must("BEGIN", f"DECLARE c CURSOR FOR {query}")
    answer = a("CREATE INDEX ON t (n); SELECT 1")
    a.must("ROLLBACK")
    return answer


WRITES = {"INSERT INTO t VALUES (5), (1), (NULL) RETURNING id": [5, 23505],
          "INSERT INTO t VALUES (5), (6), (5), (NULL) RETURNING id": [5, 6, 23505],
          "INSERT INTO t VALUES (5), (6), (NULL), (1) RETURNING id": [5, 6, 23502],
          "WITH w AS (INSERT INTO t VALUES (5), (6), (NULL) RETURNING id) TABLE w": [5, 6, 23502]}
CURSORS = {"SELECT n FROM u LEFT JOIN t ON id = i": "55006", "SELECT (SELECT sum(n) FROM t)": "55006", "SELECT FROM t WHERE id = 1": "55006",
           "WITH w AS MATERIALIZED (TABLE t) TABLE w": "55006", "SELECT FROM u WHERE i IN (SELECT n FROM t)": "55006", "SELECT FROM u, t WHERE 1 = 0": 1}

with server() as s:
    a = Session(s.url)
    a.must("CREATE FUNCTION so_far() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM loaded); END'",
           "CREATE FUNCTION wrapped() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN so_far(); END'",
           "CREATE TABLE loaded (note text, earlier int DEFAULT wrapped())",
           "CREATE TABLE t (id int PRIMARY KEY, n int)", "CREATE TABLE u (i int)", "INSERT INTO t VALUES (1)",
           """CREATE FUNCTION caught(command text) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
                  RETURN QUERY EXECUTE command;
              EXCEPTION WHEN integrity_constraint_violation THEN RETURN NEXT SQLSTATE::int; END $$""")
    expect_all(("short lines", seen_by_load(2100, 1), [0, 1000, 2000, 2100]),
               ("long lines", seen_by_load(12, 13107), [0, 5, 10, 12]),
               ("lines of a byte less", seen_by_load(12, 13106), [0, 6, 12]),
               *[(write, a("SELECT array_agg(id) FROM caught(%s) id", [write]), rows) for write, rows in WRITES.items()],
               ("what the caught writes left", a("SELECT array_agg(id) FROM t"), [1]),
               *[(query, index_under(query), answer) for query, answer in CURSORS.items()])
