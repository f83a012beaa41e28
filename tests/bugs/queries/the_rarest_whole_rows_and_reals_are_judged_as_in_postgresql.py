"""S5: a `CHECK` may compare its table's whole row with a `ROW(…)` that has an untyped string, as in `nullif(t, ROW(1, 'a'))`, where PostgreSQL fails with 42804. No stored value is wrong.

Seen on 319b4fc1. The other three cases are mended. In a table's own expression the whole row is a `record`, which takes the table's type only in some places (`are_own_rows`).
`real` in crates/sql/executor/src/ddl/options.rs rejects every number that is too small for a normal real, and C only one that is also inexact.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE t (id int, v text)")
    expect_all(*((text, a(text), wanted) for text, wanted in [
        ("CREATE INDEX ON t ((t = ANY (ARRAY[t, ROW(1, 'a')::t])))", -1),
        ("ALTER TABLE t ADD CHECK ((coalesce(t, ROW(1, 'a'))::t).id > 0)", "42804"),
        ("ALTER TABLE t ADD CHECK (nullif(t, ROW(1, 'a')) IS NOT NULL); INSERT INTO t VALUES (1, 'b')", "42804"),
        ("ALTER TABLE t SET (autovacuum_vacuum_scale_factor = '0x1p-1074')", -1),
    ]))
