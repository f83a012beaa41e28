"""S2: A caught write under a `LIMIT` or a `UNION ALL` returns no row.

Promise: D50. These are variants of the_rarest_caught_writes_and_cursors_go_as_in_postgresql.py. A write that does not fail must store all of its rows, once.
Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server


def undone(*statements):
    a.must("BEGIN")
    answers = [a(text) for text in statements]
    a.must("ROLLBACK")
    return answers


def caught(write):
    return undone(f"SELECT array_agg(id) FROM caught($w${write}$w$) id", "SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3")


GOOD = "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id)"
BAD = "WITH w AS (INSERT INTO t VALUES (5), (6), (1), (7) RETURNING id)"
ALL = [5, 6, 7]
WRITES = {f"{GOOD} TABLE w LIMIT 0": [None, ALL],
          f"{GOOD} TABLE w LIMIT 1": [[5], ALL],
          f"{GOOD} TABLE w LIMIT 3": [ALL, ALL],
          f"{GOOD} TABLE w OFFSET 1": [[6, 7], ALL],
          f"{GOOD} SELECT id + 1 FROM (TABLE w LIMIT 2) x WHERE id > 0 LIMIT 1": [[6], ALL],
          f"{GOOD} SELECT id FROM (TABLE w LIMIT 1) x LIMIT 1": [[5], ALL],
          f"{GOOD} (TABLE w LIMIT 1) UNION ALL SELECT max(id) FROM t": [[5, 3], ALL],
          f"{GOOD} TABLE w UNION ALL SELECT 0 LIMIT 1": [[5], ALL],
          f"{GOOD} TABLE w ORDER BY id DESC LIMIT 1": [[7], ALL],
          f"{GOOD} INSERT INTO t SELECT id + 10 FROM w LIMIT 1 RETURNING id": [[15], [*ALL, 15]],
          f"{GOOD}, x AS (INSERT INTO t SELECT id + 10 FROM w LIMIT 2 RETURNING id) TABLE x LIMIT 1": [[15], [*ALL, 15, 16]],
          "WITH w AS (UPDATE t SET id = id + 4 RETURNING id) TABLE w LIMIT 1": [[5], ALL],
          f"{BAD} TABLE w LIMIT 0": [[23505], None],
          f"{BAD} TABLE w LIMIT 1": [[5, 23505], None],
          f"{BAD} TABLE w LIMIT 9 OFFSET 1": [[6, 23505], None],
          f"{BAD} SELECT 0 UNION ALL TABLE w UNION ALL SELECT 9": [[0, 5, 6, 23505], None],
          "WITH w AS (INSERT INTO t VALUES (5), (6), (NULL) RETURNING id) TABLE w LIMIT 1": [[5, 23502], None],
          "UPDATE t SET id = CASE WHEN id < 3 THEN id - 1 END RETURNING id": [[0, 1, 23502], None]}
JOINS = {"t ON id = i": -1, "t ON id = 1": -1, "t ON id = i AND n = i": -1, "t ON false": -1,
         "pairs ON x = i AND y = 1": -1, "pairs ON (x, y) = (i, i)": -1}

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE t (id int PRIMARY KEY, n int)", "CREATE TABLE u (i int)", "CREATE TABLE pairs (x int, y int, n int, UNIQUE (x, y))",
           "INSERT INTO t VALUES (1), (2), (3)",
           """CREATE FUNCTION caught(command text) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
                  RETURN QUERY EXECUTE command;
              EXCEPTION WHEN integrity_constraint_violation THEN RETURN NEXT SQLSTATE::int; END $$""")
    expect_all(*[(write, caught(write), wanted) for write, wanted in WRITES.items()],
               *[((left, join), undone(f"DECLARE c CURSOR FOR SELECT i FROM {left} LEFT JOIN {join}", f"CREATE INDEX ON {join.split()[0]} (n)")[1], wanted)
                 for join, wanted in JOINS.items() for left in ["u", "generate_series(1, 2) i", "(TABLE u LIMIT 1) u"]])
