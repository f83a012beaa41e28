"""S5: a view that compares one literal with both a date and a text, as in '2020-01-01' IN (day, label), is refused with 0A000, and one from a backup of 0.3 cannot be read.

This describes commit 943ae0f. `note_literal` in crates/sql/planner/src/bind/reference.rs notes only the reading as a date, and every later binding gives the literal that type.

A fix: note each reading, and choose among them by the type that is wanted.
"""
from rig import *

with server() as c:
    s = Session(c.url)
    s.must("CREATE TABLE t (day date, label text)")
    expect(s("CREATE VIEW v AS SELECT '2020-01-01' IN (day, label) AS found FROM t"), -1)
