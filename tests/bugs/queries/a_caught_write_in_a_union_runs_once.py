"""S2: A caught write in `WITH` returns no row through several branches of a `UNION ALL`, or through one under a `LIMIT`.

Promise: D50. These are variants of a_caught_write_with_several_readers_returns_its_earlier_rows.py. A write that does not fail must store all of its rows, once.
Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server


def caught(write):
    a.must("BEGIN")
    answers = [a("SELECT array_agg(id) FROM caught(%s) id", [write]), a("SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3")]
    a.must("ROLLBACK")
    return answers


GOOD = "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id)"
BAD = "WITH w AS (INSERT INTO t VALUES (5), (6), (1), (7) RETURNING id)"
ALL = [5, 6, 7]
READERS = {"TABLE w UNION ALL TABLE w": ALL * 2,
           "TABLE w UNION ALL TABLE w LIMIT 0": None,
           "TABLE w UNION ALL TABLE w LIMIT 3": ALL,
           "TABLE w UNION ALL TABLE w LIMIT 2 OFFSET 2": [7, 5],
           "(TABLE w LIMIT 0) UNION ALL TABLE w": ALL,
           "(TABLE w LIMIT 1) UNION ALL TABLE w": [5, *ALL],
           "SELECT 0 FROM w UNION ALL TABLE w": [0, 0, 0, *ALL],
           "SELECT id FROM w WHERE id = 6 UNION ALL TABLE w": [6, *ALL],
           "SELECT id FROM w WHERE false UNION ALL TABLE w": ALL,
           "TABLE w UNION ALL SELECT 1 / (id - id) FROM t LIMIT 3": ALL,
           "(TABLE w UNION ALL SELECT 0 LIMIT 2) UNION ALL TABLE w LIMIT 1": [5],
           "(TABLE w UNION ALL SELECT 0 LIMIT 2) UNION ALL TABLE w LIMIT 3": [5, 6, 5],
           "SELECT 0 UNION ALL TABLE w UNION ALL TABLE w LIMIT 1": [0],
           "SELECT id + (SELECT max(id) FROM w) FROM w UNION ALL TABLE w": [12, 13, 14, *ALL],
           "TABLE w UNION ALL TABLE w LIMIT (SELECT min(id) FROM w)": [*ALL, 5, 6],
           "TABLE w UNION ALL TABLE w ORDER BY 1 DESC LIMIT 3": [7, 7, 6],
           ", n AS NOT MATERIALIZED (TABLE w) TABLE n UNION ALL TABLE n": ALL * 2,
           ", n AS NOT MATERIALIZED (TABLE w) SELECT id + (SELECT max(id) FROM n) FROM n UNION ALL TABLE w": [12, 13, 14, *ALL]}
SOUND = [GOOD, "WITH w AS (UPDATE t SET id = id + 4 RETURNING id)",
         "WITH w AS (INSERT INTO t SELECT 5 UNION ALL (SELECT 6 LIMIT 1) UNION ALL SELECT 7 RETURNING id)",
         "WITH w AS (INSERT INTO t VALUES (5), (1), (6), (7) ON CONFLICT DO NOTHING RETURNING id)"]
COPY = ", x AS (INSERT INTO t (SELECT id + 10 FROM w UNION ALL SELECT 0 LIMIT 2) UNION ALL SELECT 20 RETURNING id)"
WRITES = {**{f"{write} {reader}": [rows, ALL] for write in SOUND for reader, rows in READERS.items()},
          f"{GOOD}{COPY} TABLE x UNION ALL TABLE x LIMIT 1": [[15], [*ALL, 15, 16, 20]],
          f"{GOOD}{COPY} TABLE w UNION ALL TABLE x LIMIT 4": [[*ALL, 15], [*ALL, 15, 16, 20]],
          f"{BAD} TABLE w UNION ALL TABLE w": [[5, 6, 23505], None],
          f"{BAD} TABLE w UNION ALL TABLE w LIMIT 1": [[5, 23505], None],
          f"{BAD} SELECT 0 UNION ALL TABLE w UNION ALL SELECT 9 LIMIT 9": [[0, 5, 6, 23505], None],
          "WITH w AS (INSERT INTO t VALUES (5), (6), (NULL) RETURNING id) TABLE w UNION ALL TABLE w": [[5, 6, 23502], None]}

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1), (2), (3)",
           """CREATE FUNCTION caught(command text) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
                  RETURN QUERY EXECUTE command;
              EXCEPTION WHEN integrity_constraint_violation THEN RETURN NEXT SQLSTATE::int; END $$""")
    expect_all(*[(write, caught(write), wanted) for write, wanted in WRITES.items()])
