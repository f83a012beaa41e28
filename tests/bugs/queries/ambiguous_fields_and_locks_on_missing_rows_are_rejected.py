"""S5: a few statements that PostgreSQL rejects are run, such as those with an ambiguous or hidden field, a malformed name in a string, or a lock on the nullable side of a join. One locking subquery that it runs is refused.

Seen on 255b9289. Each is a rule of its own that the binder lacks.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE ab (id int PRIMARY KEY, n int, name varchar(9))", "CREATE TABLE cd (id int PRIMARY KEY, m int)", "INSERT INTO ab VALUES (1, 1, 'a')")
    expect_all(*((text, a(text), wanted) for text, wanted in [
        ("SELECT (s).n FROM (SELECT 1 AS n, 2 AS n) s", "42702"),
        ("SELECT (t).id FROM ab t (other)", "42703"),
        ("""SELECT '"a"b'::regclass::text""", "42602"),
        ("SELECT ab.id FROM ab LEFT JOIN cd USING (id) WHERE coalesce(m, 0) = 0 FOR UPDATE", "0A000"),
        ("SELECT count(*) FROM (SELECT m FROM ab LEFT JOIN cd USING (id) FOR UPDATE) s WHERE m = 1", 0),
        ("SELECT n + 1::bigint FROM ab GROUP BY n::bigint", "42803"),
        ("WITH RECURSIVE r (x) AS (SELECT interval '1' day UNION SELECT x + interval '0' FROM r) SELECT count(*) FROM r", "42804"),
    ]))
