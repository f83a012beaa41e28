"""S2: ADD COLUMN … DEFAULT f() fills in wrong values if f reads the same table, which it finds empty.

`Editor::publish` (crates/sql/executor/src/ddl.rs) makes the catalog with the table's new, empty storage current before `Task::Rewrite`
computes the values. So routines read that storage. They should run under the catalog from before the statement.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE seats (id int PRIMARY KEY, price int)", "INSERT INTO seats VALUES (1, 30), (2, 50)",
           "CREATE FUNCTION highest() RETURNS int STABLE LANGUAGE sql AS 'SELECT max(price) FROM seats'")
    if a("ALTER TABLE seats ADD cap int DEFAULT highest()") != "0A000":
        expect(a.rows("SELECT cap FROM seats"), [(50,), (50,)], what="the new column")
