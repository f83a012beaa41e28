"""S2: dropping a column that a view does not show shifts the view's other columns, if it counts them by position.

A view is kept as text. `describe_view` in crates/sql/planner/src/bind/stored.rs marks only the columns whose values are read as used, so the
drop is allowed, and `named_source` in bind/from.rs then leaves the column out. A list of aliases, or `ORDER BY 2` over `SELECT *`, means other columns from then on.
Fix: count every column that a `*` or a list of aliases covers as used, or keep a placeholder for the dropped column.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    sql = Session(s.url)
    sql.must("CREATE TABLE staff (legacy int, name text, city text, salary text)", "INSERT INTO staff VALUES (0, 'Ann', 'Rome', '90000'), (0, 'Bob', 'Oslo', '50000')",
             "CREATE TABLE guests (legacy int, name text, city text)", "INSERT INTO guests SELECT legacy, name, city FROM staff",
             "CREATE VIEW towns AS SELECT town FROM staff AS s (old, who, town) ORDER BY 1",
             "CREATE VIEW first_guest AS SELECT name FROM (SELECT * FROM guests ORDER BY 2 LIMIT 1) AS g")
    sql("ALTER TABLE staff DROP legacy")
    sql("ALTER TABLE guests DROP legacy")
    expect_all(("the towns", sql.rows("SELECT * FROM towns"), [("Oslo",), ("Rome",)]), ("the first guest by name", sql("SELECT * FROM first_guest"), "Ann"))
