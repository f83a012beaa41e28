"""S2: Once an extension is installed, its function is called in place of a user's with the same signature, even if the user's schema
comes first on the search path. In the same schema, `CREATE EXTENSION` succeeds and takes the name over, where PostgreSQL fails with 42723.

The previous release had neither `unaccent` nor `pg_trgm`, so a database that is upgraded may well have its own `unaccent` or `similarity`.

Promise: D50 (PostgreSQL's answer, or 0A000).
Cause, a guess: crates/sql/planner/src/bind ranks an extension's functions as those of `pg_catalog`, and not by the place of the
extension's schema on the path. crates/sql/ddl/src/extension.rs looks for no namesake.
Seen: 3 of 3.
Control: it holds on PostgreSQL.
"""
# Expected to fail until its bug is fixed.
from rig import Session, expect_all, server

with server() as s:
    session = Session(s.url)
    session.must("CREATE SCHEMA shop", "SET search_path = shop, public",
                 "CREATE FUNCTION shop.unaccent(text) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT replace($1, 'ä', 'ae') $$",
                 "CREATE FUNCTION public.similarity(text, text) RETURNS real LANGUAGE sql IMMUTABLE AS 'SELECT 0.25::real'",
                 "CREATE EXTENSION unaccent SCHEMA public")
    session("CREATE EXTENSION pg_trgm SCHEMA public")
    expect_all(("a function in an earlier schema", session("SELECT unaccent('Bär')"), "Baer", "0A000"),
               ("a function in the extension's schema", session("SELECT similarity('a', 'a')"), 0.25, "0A000"))
