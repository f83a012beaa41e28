"""S5: a view with ('01/02/2020', 1) BETWEEN (day, 1) AND (label, 5) is refused with 0A000, since it reads as a date and as text one literal that depends on the session. Cast the literal.

This describes commit 60753cf3. A fix: ask for `Edit::SpreadBetween` (crates/sql/planner/src/bind/resolve.rs) for a row too, as is done for a row's `IN` list.
"""
from rig import *

with server() as c:
    s = Session(c.url)
    s.must("CREATE TABLE t (day date, label text)", "INSERT INTO t VALUES ('2020-01-01', '9')")
    query = "SELECT ('01/02/2020', 1) BETWEEN (day, 1) AND (label, 5) AS found FROM t"
    assert s(query) is True
    expect(s(f"CREATE VIEW v AS {query}"), -1)
    expect(s("SELECT found FROM v"), True)
