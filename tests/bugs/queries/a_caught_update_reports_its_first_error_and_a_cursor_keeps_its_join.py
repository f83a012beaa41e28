"""S2: A caught update reports a later row's error in place of a duplicate key, and a cursor lets go of a left join's table whose columns are unused.

Promise: D50. These are variants of the_rarest_caught_writes_and_cursors_go_as_in_postgresql.py. Nothing wrong is stored.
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


WRITES = {"UPDATE t SET id = CASE WHEN id < 3 THEN 9 END RETURNING id": [[9, 23505], None],
          "UPDATE t SET id = CASE id WHEN 1 THEN 2 END RETURNING id": [[23505], None]}
JOINS = {"t ON n = i": "55006", "t ON n > 0": "55006", "pairs ON x = i": "55006", "pairs ON n = i": "55006"}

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
