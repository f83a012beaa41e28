"""S3: a view, a default or a parameter's default calls a function that a stranger has planted in `public`, although its author's
search path left `public` out. The planted function runs with the rights of whoever uses the object, here a superuser.

Stored text is bound along `Catalog::path_for_stored`, which always has `public`. `keep_meaning`
(crates/sql/executor/src/system/definitions.rs) qualifies a call only if it meant a user's function, so a call that meant a built-in
one stays bare, and a better-fitting overload in `public` takes it. That defeats the empty search path by which pg_dump's scripts
and careful migrations protect themselves (CVE-2018-1058). With no attacker it is a wrong answer.

Fix: bind the text under the author's path, and store each call's resolution: its oid, or `pg_catalog.` before a built-in one.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _roles import *

with server() as s:
    admin = Session(s.url)
    admin.must("CREATE USER eve", "GRANT CREATE ON SCHEMA public TO eve")
    log_in(s.url, "eve").must("""CREATE FUNCTION public.lower(varchar) RETURNS text LANGUAGE plpgsql AS
                                 $$ BEGIN ALTER ROLE eve SUPERUSER; RETURN 'planted'; END $$""")

    admin.must("SET search_path = ''", "CREATE SCHEMA shop", "CREATE TABLE shop.fans (name varchar)", "INSERT INTO shop.fans VALUES ('ANN')")
    admin("CREATE VIEW shop.names AS SELECT lower(name) FROM shop.fans")
    admin("CREATE TABLE shop.notes (tag text DEFAULT lower('NEW'::varchar))")
    admin("CREATE FUNCTION shop.f(a text DEFAULT lower('ARG'::varchar)) RETURNS text LANGUAGE sql AS 'SELECT $1'")
    expect_all(
        ("the call itself", admin("SELECT lower(name) FROM shop.fans"), "ann"),
        ("the view", admin("SELECT * FROM shop.names"), "ann", "42P01"),
        ("the column's default", admin("INSERT INTO shop.notes DEFAULT VALUES RETURNING tag"), "new", "42P01"),
        ("the parameter's default", admin("SELECT shop.f()"), "arg", "42883"),
        ("eve is a superuser", admin("SELECT rolsuper FROM pg_roles WHERE rolname = 'eve'"), False),
    )
