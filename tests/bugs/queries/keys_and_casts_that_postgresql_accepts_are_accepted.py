"""S5: the rules that reject a column beside its cast, a cast of a record and a lock under `IN` must spare what PostgreSQL runs."""
from rig import *

LOCKED = "SELECT id FROM (SELECT t.id, u.n FROM t LEFT JOIN t u ON u.n = t.n FOR UPDATE OF u) x WHERE x.n IN"

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 1)",
           "CREATE TABLE seats (code varchar PRIMARY KEY, v varchar)", "INSERT INTO seats VALUES ('c', 'a')", "CREATE TABLE names AS SELECT 'a'::text AS v")
    expect_all(*((text, a(text), wanted) for text, wanted in [
        ("SELECT v::text FROM seats GROUP BY v", "a"),
        ("SELECT v || 'x' FROM seats GROUP BY v::text", "ax"),
        ("SELECT v::text::varchar FROM seats GROUP BY v::text", "a"),
        ("SELECT v::text FROM seats GROUP BY 1 ORDER BY v", "a"),
        ("SELECT v FROM seats GROUP BY v::text, code", "a"),
        ("SELECT v FROM seats LEFT JOIN names USING (v) GROUP BY seats.v", "a"),
        ("SELECT v FROM seats GROUP BY code::text", "42803"),
        ("SELECT v::text FROM seats GROUP BY 1 ORDER BY seats.v", "42803"),
        ("SELECT DISTINCT n IN (SELECT 1) FROM t ORDER BY n IN (SELECT 1)", True),
        ("SELECT count(*) FROM t GROUP BY EXISTS (SELECT WHERE n = 1) HAVING EXISTS (SELECT WHERE n = 1)", 1),
        ("SELECT NOT (n IN (SELECT 2)) FROM t GROUP BY n IN (SELECT 1)", "42803"),
        ("SELECT (q.r::t)::text FROM (SELECT t AS r FROM t) q", "(1,1)"),
        ("SELECT (q.r::t)::text FROM (SELECT nullif(t, t) AS r FROM t) q", None),
        (f"{LOCKED} (SELECT 1)", 1),
        (f"{LOCKED} (SELECT n FROM t WHERE n = 1)", 1),
        ("SELECT (SELECT sum(n) OVER (ROWS w PRECEDING) FROM t) FROM (SELECT NULL::int AS w) o", "22004"),
        ("SELECT sum(n) OVER (ROWS n PRECEDING) FROM t", "42P10"),
    ]))
