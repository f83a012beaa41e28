"""S1: DROP FUNCTION … CASCADE drops every column, with its data, of a domain whose CHECK calls the function.

PostgreSQL drops only the domain's constraint. crates/sql/executor/src/ddl/drop.rs: `drop_calls` returns every caller that is
not a table as a dependant, so `drop_object` drops the whole domain, and `drop_columns` then its columns in all tables. It should
take the check out of the domain (and its copies out of the tables), as it does for a table's own check, or else refuse.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE FUNCTION is_email(text) RETURNS bool IMMUTABLE LANGUAGE sql AS $$SELECT $1 LIKE '%@%'$$",
           "CREATE DOMAIN email AS text CHECK (is_email(VALUE))",
           "CREATE TABLE fans (id int PRIMARY KEY, address email)",
           "INSERT INTO fans VALUES (1, 'ann@example.com')")
    expect(a("DROP FUNCTION is_email CASCADE"), -1, "0A000", what="DROP FUNCTION")
    expect(a.rows("SELECT * FROM fans"), [(1, "ann@example.com")], what="the table afterwards")
