"""S5: under `GROUP BY v::text`, a query may use `v` where PostgreSQL adds no such cast, and so a view of it does not restore there. Where it adds one, the query must run.

Seen on 4f9b8974.
"""
from rig import *

REJECTED = {
    "v::text": ["coalesce(v, 'z'::text)", "ROW(v, 1)", "(SELECT v::text)", "CASE v WHEN 'a' THEN 1 END", "lag(v) OVER ()", 'v COLLATE "C"', "v::name", "v::bpchar", "v || ARRAY['a'::varchar]"],
    "v::text, upper(v)": ["ROW(v)"],
    "ROLLUP (v::text)": ["coalesce(v, 'z'::text)"],
    "x::varchar": ["upper(x)"],
    "w::varchar": ["w", "upper(w)"],
    "d::text": ["ROW(d)", "(SELECT d)"],
    "s::int": ["factorial(s)"],
}
ACCEPTED = {
    "v::text": ["coalesce('z'::text, v)", "ROW(v::text)", "upper(v)", "v::text::varchar", "nullif(v, 'a')", "(v, 1) IN (SELECT 'a'::text, 1)", "min(v) OVER ()", "max(ROW(v)::text)", '"char"(v)'],
    "v::text, ROW(v)": ["ROW(v)"],
    "v::text, (SELECT v)": ["(SELECT t.v) || 'a'"],
    "v::text, id": ["(SELECT v)"],
    "x::varchar": ["x::varchar(2)", "upper(x::varchar)"],
    "ROLLUP (w::varchar(9))": ["w"],
    "d::text": ["upper(d)", "(d, 1) IN (SELECT 'a'::text, 1)"],
    "s::int": ["s::int < 5000000000"],
}

with server() as s:
    a = Session(s.url)
    a.must("CREATE DOMAIN label AS text", "CREATE TABLE t (id int PRIMARY KEY, v varchar, w varchar(9), x text, d label, s smallint)", "INSERT INTO t VALUES (1, 'a', 'a', 'a', 'a', 1)")
    expect_all(*((f"{value} by {keys}", a(f"SELECT count(*) > 0 FROM (SELECT {value} FROM t GROUP BY {keys}) q"), wanted)
                 for cases, wanted in [(REJECTED, "42803"), (ACCEPTED, True)] for keys, values in cases.items() for value in values))
