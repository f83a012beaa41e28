"""S5: a GROUP BY of unlike records fails with 42804 within EXISTS, or in a join that nothing reads. PostgreSQL leaves it out there.

Seen on 81e88ee3.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE t (id int)", "INSERT INTO t VALUES (1), (2)",
           "CREATE FUNCTION unlike(i int) RETURNS record LANGUAGE plpgsql AS $$BEGIN IF i = 1 THEN RETURN ROW(1); END IF; RETURN ROW('a'::text); END$$")
    expect_all(*((text, a(text), wanted) for text, wanted in [
        ("SELECT EXISTS (SELECT unlike(id) FROM t GROUP BY 1)", True),
        ("SELECT count(*) FROM t o WHERE EXISTS (SELECT unlike(id) FROM t WHERE id >= o.id GROUP BY 1)", 2),
        ("SELECT count(*) FROM t LEFT JOIN (SELECT unlike(id) AS u FROM t GROUP BY 1) x ON u = ROW(id)", 2),
    ]))
