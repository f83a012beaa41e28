"""S5: a view with '01/02/2020' BETWEEN day AND label is refused with 0A000, since it reads as a date and as text one literal that depends on the session. Cast the literal.

This worked in 0.3, where each reader gave the date a meaning of its own. A reference gives all uses of a literal one type, and no one text could be dumped for both.

A fix: store BETWEEN as two comparisons, as `Edit::SpreadList` in crates/sql/planner/src/bind/resolve.rs does for IN.
"""
from rig import *

with server() as c:
    s = Session(c.url)
    s.must("CREATE TABLE t (day date, label text)")
    expect(s("CREATE VIEW v AS SELECT '01/02/2020' BETWEEN day AND label AS found FROM t"), -1)
