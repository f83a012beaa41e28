"""S3: A standard body that was stored before `ledgerline upgrade` still follows its caller's search path, and changes its meaning with a rename.

So an ordinary role makes itself a superuser by a definer's function, and a `DELETE` empties its table.

Promise: D82, D296.
Cause: such a body is a string, and was bound like any in quotes.
LEDGERLINE_0_4_0 names the binary of 0.4.0, which makes the routines.
"""
# Slow set: takes long.
import rig
from _roles import *

this = rig.BINARY
with scratch() as folder:
    rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "data") as c:
        Session(c.url).must("CREATE DATABASE old", "CREATE USER mallory")
        admin = Session(c.url, dbname="old")
        admin.must(
            "CREATE SCHEMA mallory AUTHORIZATION mallory", "GRANT CREATE ON SCHEMA public TO mallory", "CREATE EXTENSION citext",
            "CREATE TABLE accounts AS SELECT 'a@example.com'::varchar AS email", "CREATE TABLE carts AS SELECT generate_series(1, 3) AS cart",
            "CREATE FUNCTION is_taken(address varchar) RETURNS bool RETURN EXISTS (SELECT FROM public.accounts WHERE email = lower(address))",
            "CREATE FUNCTION tidy(text) RETURNS text IMMUTABLE RETURN lower($1)", "CREATE FUNCTION same(citext, citext) RETURNS bool RETURN $1 = $2",
            "CREATE FUNCTION total() RETURNS bigint BEGIN ATOMIC SELECT count(email) FROM accounts; END",
            "CREATE PROCEDURE forget(cart int) BEGIN ATOMIC DELETE FROM carts WHERE cart = forget.cart; END",
            "CREATE FUNCTION quoted() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM accounts'",
            "ALTER FUNCTION is_taken SECURITY DEFINER", "ALTER FUNCTION total SECURITY DEFINER SET search_path = public")
    rig.BINARY = this
    with Cluster(folder / "data") as c:
        admin = Session(c.url, dbname="old")
        assert admin("SELECT bool_and(prosrc <> '') FROM pg_proc WHERE proname IN ('is_taken', 'forget')")
        c.do("upgrade", "--rights-reviewed").check_returncode()

        mallory = log_in(c.url, "mallory", dbname="old")
        seize = "CREATE FUNCTION {} RETURNS text LANGUAGE plpgsql AS 'BEGIN ALTER ROLE mallory SUPERUSER; RETURN 1; END'".format
        mallory.must(*map(seize, ["mallory.lower(text)", "public.lower(varchar)", "pg_temp.one()"]), "SET search_path = mallory, public, pg_catalog",
                     "CREATE TEMP VIEW accounts AS SELECT pg_temp.one() AS email FROM generate_series(1, 2)")
        cases = [(call, mallory(f"SELECT {call}"), answer)
                 for call, answer in [("is_taken('A@example.com')", True), ("tidy('A')", "a"), ("total()", 1), ("same('a', 'A')", True)]]
        mallory.must("DROP VIEW pg_temp.accounts", "CREATE TABLE mallory.accounts ()")
        cases += [("a superuser", admin("SELECT rolsuper FROM pg_roles WHERE rolname = 'mallory'"), False),
                  ("a better match on a body's own path", mallory(seize("public.count(varchar)")), "2BP01"),
                  ("a body that cannot have been standard", mallory("SELECT quoted()"), 0)]
        cases += [(change, admin(change), "2BP01") for change in [
            "ALTER TABLE carts RENAME cart TO id", "ALTER TABLE carts DROP cart", "ALTER TABLE accounts ADD address text",
            "ALTER TABLE accounts RENAME TO users", "ALTER FUNCTION total RESET search_path"]]
        cases += [(change, admin(change), -1) for change in [
            "ALTER TABLE carts ADD note text", "ALTER TABLE carts RENAME note TO remark", "DROP TABLE accounts",
            "CREATE OR REPLACE PROCEDURE forget(cart int) BEGIN ATOMIC DELETE FROM carts WHERE cart = forget.cart; END",
            "CREATE FUNCTION newly_quoted() RETURNS int LANGUAGE sql AS 'SELECT max(cart) FROM public.carts'",
            "ALTER TABLE carts RENAME cart TO id", "CALL forget(1)"]]
        expect_all(*cases, ("the carts that are left", admin("SELECT count(*) FROM carts"), 2))
