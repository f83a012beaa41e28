"""S5: a view with ('01/02/2020', 1) IN ((day, 1), (label, 1)) is refused with 0A000, since it reads as a date and as text one literal that depends on the session. Cast the literal.

This describes commit 00fd20b8, and worked in 0.3. A fix: spread out such a list, as `Edit::SpreadList` in crates/sql/planner/src/bind/resolve.rs does for a bare literal.
"""
from rig import *

with server() as c:
    s = Session(c.url)
    s.must("CREATE TABLE t (day date, label text)")
    expect(s("CREATE VIEW v AS SELECT ('01/02/2020', 1) IN ((day, 1), (label, 1)) AS found FROM t"), -1)
