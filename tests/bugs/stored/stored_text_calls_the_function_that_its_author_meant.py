"""S2: a view, default, check or generated column silently uses another function or row type than its author's search path found.

Stored text is bound under the path (own schema, public), and `keep_meaning` in crates/sql/executor/src/system/definitions.rs qualifies what would
change. But `called_routine` gives up on a name that a built-in has too, or that has overloads in two schemas, and `find_type` knows no table's
row type. Those names stay bare and are resolved anew. For the same reason a view that calls the well-known overload
`round(float8, int)`, or casts to a table's type, is dumped with a bare name and cannot be restored.
Fix: have the binder tell which function or type each name resolved to, and qualify by that.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    sql = Session(s.url)
    sql.must("CREATE SCHEMA billing",
             "CREATE FUNCTION billing.fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 5'",
             "CREATE FUNCTION public.fee(numeric) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 900'",
             "CREATE FUNCTION billing.concat(text, text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT $1 || '-' || $2$$",
             "CREATE TABLE billing.line (net int, tax int)", "CREATE TABLE public.line (tax int, net int)",
             "SET search_path = billing, public")

    def through_a_view(query):
        made = sql(f"CREATE VIEW public.stored AS {query}")
        answer = made if isinstance(made, str) else sql("SELECT * FROM public.stored")
        sql.must("DROP VIEW IF EXISTS public.stored")
        return f"a view of {query}", answer, sql(query), "0A000"

    expect_all(through_a_view("SELECT fee(1)"), through_a_view("SELECT concat('a'::text, 'b'::text)"),
               through_a_view("""SELECT jsonb_populate_record(NULL::line, '{"net": 100, "tax": 19}')::text"""))
