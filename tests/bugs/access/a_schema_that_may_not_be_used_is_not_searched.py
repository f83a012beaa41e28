"""S2: a schema on which a role has no USAGE is searched all the same, and its types can be used.

PostgreSQL leaves such a schema out of the search path. `Catalog::find` and `overloads` (crates/sql/catalog/src/lib.rs) do not, so its objects hide
those that the role may use. Types are never asked about at all, so the role can build on one, and keep its owner from changing it.

Fix: filter the path by USAGE where it is worked out, and ask for USAGE where a type is named.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _roles import *

with server() as s:
    Session(s.url).must("CREATE USER eve", "CREATE SCHEMA closed", "CREATE TABLE closed.t (v text)", "CREATE TYPE closed.grade AS ENUM ('secret')",
                        "CREATE TABLE public.t (v text)", "INSERT INTO public.t VALUES ('open')", "GRANT SELECT ON public.t TO eve")
    eve = log_in(s.url, "eve")
    eve.must("SET search_path = closed, public")
    expect_all(
        ("a bare name", eve("SELECT v FROM t"), "open"),
        ("the current schema", eve("SELECT current_schema()::text"), "public"),
        ("a type in the closed schema", eve("CREATE TEMP TABLE mine (g closed.grade)"), "42501"),
    )
