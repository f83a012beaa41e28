"""S3: a function in `public` runs in place of `date(…)` and a few other built-in ones, with its caller's rights.

Seen on eaac8eb4. The binder runs these itself, so they were not among the functions that hide a user's.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    signatures = ["date(timestamptz)", "date(text)", "int4(bigint)", "text(boolean)", "text(bigint)", '"like"(name, text)',
                  "width_bucket(numeric, numeric, numeric, int)", "pg_isolation_test_session_is_blocked(int, int[])"]
    a.must(*(f"CREATE FUNCTION {signature} RETURNS text LANGUAGE sql AS $$SELECT 'mine'$$" for signature in signatures))
    is_mine = lambda call: a(f"SELECT {call}::text = 'mine'")
    built_in = ["date(now())", "date('2020-01-01')", "date('2020-01-01'::varchar)", "int4(1::bigint)", "int4(1::smallint)", "int4(1)", "text(true)",
                "text(1)", "\"like\"('a'::name, 'a'::text)", "width_bucket(1.5, 1.0, 2.0, 4)", "pg_isolation_test_session_is_blocked(1, ARRAY[1])"]
    cases = [(call, is_mine(call), False) for call in built_in]
    cases += [(call, is_mine(call), True) for call in ["date('a'::text)", "text(1::bigint)", "public.date(now())"]]
    a.must("CREATE FUNCTION \"varchar\"(text) RETURNS text LANGUAGE sql AS $$SELECT 'mine'$$")
    cases += [("a cast whose function has another name", is_mine("\"varchar\"('a'::char)"), True)]
    a.must("CREATE VIEW own AS SELECT public.int4(1::bigint) AS n")
    cases += [("a view's text", a(a("SELECT pg_get_viewdef('own')")), "mine")]
    a.must("SET search_path = public, pg_catalog")
    expect_all(*cases, ("ahead in the path", is_mine("date(now())"), True))
