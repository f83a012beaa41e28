"""S4: a role with no grant at all keeps everybody, superusers too, from creating, replacing or dropping functions.

`check_stored_calls` (crates/sql/executor/src/ddl/routine.rs) binds every object whose text contains a changed routine's name, and passes on
the error of one that was broken already. A check is easily broken, by dropping a function that its own function calls. The object may be
temporary, and then not even a superuser can drop it, and the error does not say whose it is.

Fix: skip an object that could not be bound before the change either.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _roles import *

with server() as s:
    admin = Session(s.url)
    admin.must("CREATE USER eve", "CREATE FUNCTION checkout() RETURNS int LANGUAGE sql AS 'SELECT 1'")
    eve = log_in(s.url, "eve")
    eve("CREATE FUNCTION pg_temp.inner_one() RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT 'a' $$")
    eve("CREATE FUNCTION pg_temp.outer_one() RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT pg_temp.inner_one()'")
    eve("CREATE TEMP TABLE t (a int CHECK (pg_temp.outer_one() <> 'checkout refund'))")
    eve("DROP FUNCTION pg_temp.inner_one()")
    expect_all(
        ("replacing a function", admin("CREATE OR REPLACE FUNCTION checkout() RETURNS int LANGUAGE sql AS 'SELECT 2'"), -1),
        ("creating one", admin("CREATE FUNCTION refund() RETURNS int LANGUAGE sql AS 'SELECT 3'"), -1),
        ("dropping one", admin("DROP FUNCTION checkout()"), -1),
    )
