"""S1: DROP FUNCTION … CASCADE silently empties a table whose primary key is a generated column that calls the function.

crates/sql/executor/src/ddl/drop.rs: `drop_calls` and `drop_columns` call `drop_column`, whose `drop_part` gives the table a
row id and so new, empty storage. Only `alter_table` in ddl/alter.rs notices that the first index has changed and adds a
`Task::Rewrite`. Here nobody does, and the old storage is retired with every row. `drop_columns` refuses a key of the dropped
type, but not a generated key that reads a column of that type. Move the test for a changed first index into `Editor::publish`,
so that every statement either rewrites the rows or is refused.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE FUNCTION doubled(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * 2'",
           "CREATE TABLE orders (number int, buyer text, code int GENERATED ALWAYS AS (doubled(number)) STORED PRIMARY KEY)",
           "INSERT INTO orders VALUES (1, 'Ann'), (2, 'Bob')")
    expect(a("DROP FUNCTION doubled CASCADE"), -1, "0A000", what="DROP FUNCTION")
    expect(a.rows("SELECT number, buyer FROM orders ORDER BY 1"), [(1, "Ann"), (2, "Bob")], what="the rows afterwards")
