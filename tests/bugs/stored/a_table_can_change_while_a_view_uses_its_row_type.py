"""S5: adding or renaming a column is refused with 0A000 if a view has a literal of the table's row type, casts to it, or names one of its fields.

This describes commit 943ae0f. Stored SQL knows those fields by name, so `check_sound` in crates/sql/executor/src/ddl/text.rs refuses the change, which would break the view.

A fix: note the places of the fields, and fill later ones with NULL.
"""
from rig import *

CASES = [("('(1,2)'::{}).a", "ADD c int"), ("(ROW(1, 2)::{}).a", "ADD c int"), ("(NULL::{}).a", "RENAME a TO z")]
with server() as c:
    s = Session(c.url)
    for number, (value, _) in enumerate(CASES):
        s.must(f"CREATE TABLE t{number} (a int, b int)", f"CREATE VIEW v{number} AS SELECT {value.format(f't{number}')}")
    expect_all(*((value, s(f"ALTER TABLE t{number} {change}"), -1) for number, (value, change) in enumerate(CASES)))
