"""S2: in SELECT (z).b FROM t z (b, a), the field is the table's b and not the column of that alias. A view of it changes its meaning, or is refused.

This describes commit 00fd20b8. The binder went by the table's names, but stored the field as the column z.b.
"""
from rig import *

with server() as c:
    s = Session(c.url)
    s.must("CREATE TABLE t (a int, b int)", "INSERT INTO t VALUES (1, 2)")
    expect_all(
        ("a query", s("SELECT (z).b FROM t z (b, a)"), 1),
        ("a new name", s("SELECT (z).k FROM t z (k)"), 1),
        ("a view", s("CREATE VIEW v AS SELECT (z).b FROM t z (b, a); TABLE v"), 1))
