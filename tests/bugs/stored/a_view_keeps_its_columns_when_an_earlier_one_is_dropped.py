"""S2: After DROP COLUMN, a view that names a table's columns by aliases shows another column than it did.

With `FROM fans AS f (a, b)` the aliases go by position. A view is kept as text and bound afresh, and `describe_view`
(crates/sql/planner/src/bind/stored.rs) records only the columns that are read, so dropping an earlier one is allowed. The aliases
then shift, and the view shows a column that it was made to hide. Bind the aliases against the columns that the view was made
with, the dropped ones included, or count each column up to the last alias as used.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE fans (legacy int, name text, password text)", "INSERT INTO fans VALUES (1, 'Ann', 'secret')",
           "CREATE VIEW names AS SELECT f.shown FROM fans AS f (unused, shown)")
    expect(a("ALTER TABLE fans DROP legacy"), -1, "2BP01", "0A000", what="DROP COLUMN")
    expect(a("SELECT * FROM names"), "Ann", what="the view")
