"""S2: `x IN (1.1, 2.2)` finds a `real` 1.1, but `x IN (1.1, 2.2, any_column)` does not, so `DELETE … NOT IN` removes a row that PostgreSQL keeps.

PostgreSQL gives the list's constants one type with the left side, and compares only the columns one by one.

Promise: D50.
Cause: `Binder::in_list` in crates/sql/planner/src/bind/operator.rs compares every item by itself as soon as one reads a column.
Seen 3 of 3. Control: it holds with ON_POSTGRES=1, and the list without a column is right.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE fees (rate real, usual real, code char(3), other text)", "INSERT INTO fees VALUES (1.1, 5, 'a', 'z')")
    assert a("SELECT rate IN (1.1, 2.2) FROM fees") is True
    expect_all(("IN", a("SELECT count(*) FROM fees WHERE rate IN (1.1, 2.2, usual)"), 1),
               ("a char(3) among padded texts", a("SELECT code IN ('a '::text, 'b '::text, other) FROM fees"), True),
               ("the rows that NOT IN deletes", a("DELETE FROM fees WHERE rate NOT IN (1.1, 2.2, usual)"), 0))
