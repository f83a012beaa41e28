"""S2: whether a role may read or write a table whose check calls a function depends on which role's statement came first on its thread.

`Binder::layout` (crates/sql/planner/src/bind/stored.rs) binds the checks, asking for EXECUTE as the session's role, and then keeps the
layout for all roles. So a plain SELECT is refused if its role is the first, and an INSERT that PostgreSQL refuses is allowed if it is not.

Fix: bind a layout unrestricted, list its routines, and ask for EXECUTE in the plans that evaluate them.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _roles import *

with server() as s:
    admin = Session(s.url)
    admin.must("CREATE USER eve", "CREATE FUNCTION is_valid(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 > 0'",
               "REVOKE EXECUTE ON FUNCTION is_valid FROM PUBLIC", "CREATE TABLE t (a int CHECK (is_valid(a)))", "GRANT ALL ON t TO eve")
    admin.must("SET ROLE eve")
    read = admin("SELECT count(*) FROM t")
    admin.must("RESET ROLE", "SELECT * FROM t", "SET ROLE eve")
    expect_all(("eve reads the table first", read, 0), ("eve inserts after another role has read", admin("INSERT INTO t VALUES (1)"), "42501"))
