"""S4: After DROP FUNCTION … CASCADE, a foreign key is left whose parent's index has gone, and every write of either table panics.

`drop_calls` (crates/sql/executor/src/ddl/drop.rs) copies all affected tables before it edits any. Dropping the parent's generated
column removes the child's foreign key from the catalog, and then the child's stale copy is put back over that. `parent_keys`
(execute/foreign.rs) then fails its `expect("it cannot be dropped")`. Take each table from the catalog when its turn comes.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE FUNCTION code(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1'",
           "CREATE TABLE events (id int PRIMARY KEY, number int GENERATED ALWAYS AS (code(id)) STORED UNIQUE)",
           "CREATE TABLE seats (id int PRIMARY KEY CHECK (code(id) > 0), event int REFERENCES events (number))",
           "INSERT INTO events VALUES (1), (2)", "INSERT INTO seats VALUES (1, 1)")
    expect(a("DROP FUNCTION code CASCADE"), -1, "0A000", what="DROP FUNCTION")
    expect_all(("an insert of a child", Session(s.url)("INSERT INTO seats VALUES (2, 1)"), 1),
               ("a delete of a parent", Session(s.url)("DELETE FROM events WHERE id = 2"), 1))
