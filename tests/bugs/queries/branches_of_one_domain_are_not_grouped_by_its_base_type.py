"""S5: `ARRAY[d]` and `coalesce(d, d)` are run under `GROUP BY d::text`, where `d` has a domain. PostgreSQL rejects them, so such a view does not restore there.

Seen on 4f9b8974.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE DOMAIN label AS text", "CREATE TABLE t (d label)", "INSERT INTO t VALUES ('a')")
    outputs = {"ARRAY[d]": "42803", "coalesce(d, 'b'::label)": "42803", "coalesce(d, 'b')": [("a",)], "CASE WHEN true THEN d END": [("a",)]}
    expect_all(*((output, a.rows(f"SELECT {output} FROM t GROUP BY d::text"), wanted) for output, wanted in outputs.items()))
