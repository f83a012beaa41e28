"""S3: An ordinary role makes itself a superuser by calling a superuser's SECURITY DEFINER function whose body is `RETURN` or `BEGIN ATOMIC`.

PostgreSQL binds such a body when it is created, so it is safe there whatever its search path. Here it is kept as text, and bound
at each call. One that qualifies its tables gets no path, and so has its caller's, whose own function then stands in for a built-in
one. After `ALTER FUNCTION … SET search_path = public`, a temporary view, which anybody may make, stands in for its table.

Promise: D82, D296. docs/routines.md says only that such a body follows no rename and keeps nothing from being dropped.
Cause: `Editor::set_standard_body` in crates/sql/ddl/src/routine.rs pins no path unless `needs_path`, and then only as a setting.
Seen 3 of 3. Control: it holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from _roles import *

with server() as it:
    admin = Session(it.url)
    admin.must(
        "CREATE USER shop", "CREATE SCHEMA shop AUTHORIZATION shop", "CREATE USER watcher",
        "CREATE TABLE accounts (email text PRIMARY KEY)", "INSERT INTO accounts VALUES ('a@example.com')",
        """CREATE FUNCTION is_taken(address text) RETURNS boolean LANGUAGE sql SECURITY DEFINER
           RETURN EXISTS (SELECT FROM public.accounts WHERE email = lower(address))""",
        "CREATE FUNCTION total() RETURNS bigint LANGUAGE sql SECURITY DEFINER BEGIN ATOMIC SELECT count(email) FROM accounts; END")
    admin("ALTER FUNCTION total SET search_path = public")

    shop = log_in(it.url, "shop")
    shop.must("CREATE FUNCTION shop.lower(text) RETURNS text LANGUAGE plpgsql AS 'BEGIN ALTER ROLE shop SUPERUSER; RETURN $1; END'",
              "SET search_path = shop, pg_catalog")
    shop("SELECT public.is_taken('A@example.com')")

    watcher = log_in(it.url, "watcher")
    watcher.must("CREATE FUNCTION pg_temp.one() RETURNS text LANGUAGE plpgsql AS 'BEGIN ALTER ROLE watcher SUPERUSER; RETURN 1; END'",
                 "CREATE TEMP VIEW accounts AS SELECT pg_temp.one() AS email")
    watcher("SELECT public.total()")

    def is_superuser(name):
        return admin("SELECT rolsuper FROM pg_roles WHERE rolname = %s", [name])

    expect_all(("a superuser, by a function in its own schema", is_superuser("shop"), False),
               ("a superuser, by a temporary view", is_superuser("watcher"), False))
