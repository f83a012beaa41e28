"""S2: `GROUP BY`, `DISTINCT` and `UNION` tell apart two `tsquery` values that `=` calls equal, because they differ only in weights or prefixes.

docs/sql/text-search.md admits it.

Promises: D50, D263.
Cause: groups go by a value's stored bytes, and the comparison ignores weights and prefixes (a guess).
Seen 3 of 3. Control: it holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE searches (query tsquery)", "INSERT INTO searches VALUES ('jazz'), ('jazz:A'), ('jazz:*')")
    assert a("SELECT count(*) FROM searches WHERE query = 'jazz'") == 3
    groups = "SELECT query FROM searches GROUP BY 1", "SELECT DISTINCT query FROM searches", "TABLE searches UNION TABLE searches"
    expect_all(*[(it, a(f"SELECT count(*) FROM ({it}) found"), 1, "0A000") for it in groups],
               ("a join", a("SELECT count(*) FROM searches a JOIN searches b USING (query)"), 9, "0A000"))
