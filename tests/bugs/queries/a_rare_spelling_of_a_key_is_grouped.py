"""S5: an expression such as `(a, b) IN (SELECT …)` in `ROLLUP` or other grouping sets may be refused with 0A000, if the select list repeats it.

Seen on 4f9b8974, where it failed with 42803. So did a subquery's column that is cast to the length that it has, which is mended.
We know the length for certain only of a table's column. The comparison is not seen to equal its copy once a field has been cast.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE DOMAIN label AS text", "CREATE TABLE t (v varchar)", "INSERT INTO t VALUES ('a')")
    expect_all(*((text, a.rows(text), wanted) for text, wanted in [
        ("SELECT GROUPING(v::varchar(9)) FROM (SELECT v::varchar(9) FROM t) t GROUP BY v", [(0,)]),
        ("SELECT ((v, 1) IN (SELECT 'a'::text, 1)) IS NULL FROM t GROUP BY ROLLUP (v::label, (v, 1) IN (SELECT 'a'::text, 1)) HAVING GROUPING(v::label) = 0 ORDER BY 1 LIMIT 1", [(False,)]),
    ]))
