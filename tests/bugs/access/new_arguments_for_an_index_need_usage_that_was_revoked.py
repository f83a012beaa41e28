"""S3: a role that has lost USAGE on a schema still gives new arguments to a function there that its own index reaches, by a parameter's new default or by a rewrite of the table.

Seen on ff73964b and before.
"""
from rig import *
from _roles import *

FUNCTION = "CREATE OR REPLACE FUNCTION {} RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT {}$$".format

with server() as s:
    admin = Session(s.url)
    admin.must("CREATE USER eve", "GRANT CREATE ON SCHEMA public TO eve", "CREATE SCHEMA tools", "GRANT USAGE ON SCHEMA tools TO eve", FUNCTION("tools.tidy(text)", "lower($1)"))
    eve = log_in(s.url, "eve")
    eve.must(FUNCTION("middle(a text, b text DEFAULT 'x')", "tools.tidy($1 || $2)"), FUNCTION("own(text)", "middle($1)"),
             "CREATE TABLE fans (name text)", "CREATE INDEX ON fans (own(name))", "INSERT INTO fans VALUES ('Ann')")
    admin.must("REVOKE USAGE ON SCHEMA tools FROM eve")
    # PostgreSQL keeps an index's old expression for the rest of a session.
    eve = log_in(s.url, "eve")
    eve.must("SET check_function_bodies = off")
    expect_all(
        ("a new default", eve(FUNCTION("middle(a text, b text DEFAULT 'y')", "tools.tidy($1 || $2)") + "; REINDEX TABLE fans"), "42501"),
        ("a rewrite", eve("ALTER TABLE fans ALTER COLUMN name TYPE text USING 'Bob'"), "42501"))
