"""S2: A write in `WITH` runs whole for a reader that wants few of its rows, so a volatile function of the same query sees them all.

Promise: D50. These are variants of a_write_under_a_limit_ends_after_the_rest_of_its_query.py, with no handler. The write must store all of its rows, once.
Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server


def answer(text, parameters=None):
    a.must("BEGIN")
    answers = [[row[0] for row in a.rows(text, parameters)], a("SELECT array_agg(id ORDER BY id) FROM t")]
    a.must("ROLLBACK")
    return answers


WRITE = "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) "
COPY = ", x AS (INSERT INTO copies SELECT total() FROM w RETURNING id) "
READERS = {"SELECT total() FROM w LIMIT 2": [1, 2],
           "SELECT sum(total())::int FROM w": [6],
           "SELECT (TABLE w LIMIT 1) * 10 + total()": [51],
           "SELECT CASE WHEN EXISTS (TABLE w) THEN total() END": [1],
           "(TABLE w LIMIT 1) UNION ALL SELECT total() UNION ALL (TABLE w LIMIT 2) UNION ALL SELECT total()": [5, 1, 5, 6, 2],
           "(TABLE w LIMIT 1) UNION ALL SELECT count(*)::int FROM w JOIN w again USING (id) UNION ALL SELECT total()": [5, 3, 3],
           "INSERT INTO copies SELECT total() FROM w LIMIT 2 RETURNING id": [1, 2],
           COPY + "(TABLE x LIMIT 1) UNION ALL (TABLE w LIMIT 2) UNION ALL TABLE x": [1, 5, 6, 1, 2, 3]}

with server() as s:
    a, cases = Session(s.url), []
    a.must("CREATE TABLE t (id int PRIMARY KEY)", "CREATE TABLE copies (id int)",
           "CREATE FUNCTION total() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM t); END $$",
           "CREATE FUNCTION every(command text) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY EXECUTE command; END $$",
           "CREATE FUNCTION first(command text) RETURNS int LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN EXECUTE command INTO n; RETURN n; END $$",
           f"CREATE FUNCTION first_in_sql() RETURNS int LANGUAGE sql AS $$ {WRITE} SELECT id * 10 + total() FROM w $$")
    for reader, rows in READERS.items():
        cases += [(reader, answer(WRITE + reader), [rows, [5, 6, 7]]),
                  (("RETURN QUERY", reader), answer("SELECT * FROM every(%s)", [WRITE + reader]), [rows, [5, 6, 7]]),
                  (("INTO", reader), answer("SELECT first(%s)", [WRITE + reader]), [rows[:1], [5, 6, 7]])]
    expect_all(*cases, ("a function in SQL", answer("SELECT first_in_sql()"), [[51], [5, 6, 7]]))
