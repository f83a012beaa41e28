"""S2: a function in a schema that the search path lists before pg_catalog loses to the built-in of the same signature.

That is PostgreSQL's documented way to replace a built-in, and a common way to freeze now() in tests. The setting is accepted and the built-in is called.
`Binder::routine_call` in crates/sql/planner/src/bind/routine.rs passes `with_builtins` to `Function::choose`, which always puts built-ins first.
Fix: rank the built-ins at the place that pg_catalog has in the path, or refuse a call that would be decided by it.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    sql = Session(s.url)
    sql.must("CREATE SCHEMA override", "CREATE FUNCTION override.now() RETURNS timestamptz LANGUAGE sql AS $$SELECT timestamptz '2001-06-01'$$")
    if sql("SET search_path = override, pg_catalog, public") != "0A000":
        expect(sql("SELECT extract(year FROM now())::int"), 2001, "0A000", what="the year of now()")
