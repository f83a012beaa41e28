"""S5: A call gets 42725, "not unique", if a function with a default or a VARIADIC parameter also fits in another schema of the search path.

PostgreSQL takes that of the earlier schema. So a tenant's `fee(int, int DEFAULT 0)` cannot stand in front of `public.fee(int)`.

Promises: D296, D50.
Cause: `Binder::routine_call` in crates/sql/planner/src/bind/routine.rs does not let an earlier schema hide a candidate whose given arguments have the same types.
Seen 3 of 3, and 0.4.0 has it too. Control: it holds with ON_POSTGRES=1, and if both have the same parameters (the first case).
"""
from rig import *


def chosen(first, second):
    a.must("DROP FUNCTION IF EXISTS tenant.fee, public.fee",
           f"CREATE FUNCTION tenant.fee({first}) RETURNS text LANGUAGE sql AS $$ SELECT 'tenant' $$",
           f"CREATE FUNCTION public.fee({second}) RETURNS text LANGUAGE sql AS $$ SELECT 'public' $$")
    return f"({first}) before ({second})", a("SELECT fee(1)"), "tenant"


with server() as s:
    a = Session(s.url)
    a.must("CREATE SCHEMA tenant", "SET search_path = tenant, public")
    expect_all(chosen("int", "int"), chosen("int, int DEFAULT 0", "int"), chosen("int", "int, int DEFAULT 0"), chosen("VARIADIC int[]", "int"))
