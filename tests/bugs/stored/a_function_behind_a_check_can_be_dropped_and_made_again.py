"""S5: dropping or renaming a function, a type or a schema is refused with 0A000 if the body of a function in a check or an index names it, even if the same transaction makes it again.

This describes commit 943ae0f. `check_sound` in crates/sql/executor/src/ddl/text.rs wants every expression whole after each statement. PostgreSQL lets writes fail until the name is back.

A fix: judge at the commit.
"""
from rig import *

with server() as c:
    s = Session(c.url)
    inside = "CREATE FUNCTION inside(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1'"
    s.must(inside, "CREATE FUNCTION outside(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT inside($1)'", "CREATE TABLE t (n int CHECK (outside(n) > 0))")
    expect(s(f"DROP FUNCTION inside; {inside}; INSERT INTO t VALUES (1)"), 1)
