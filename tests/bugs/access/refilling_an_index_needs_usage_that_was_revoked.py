"""S3: a role that has lost USAGE on a schema still calls any immutable SQL function there, if its own index already led to that schema. It replaces the function behind the index, and reads the result in an error. It still needs EXECUTE, which is everybody's by default.

Seen on 268a4a67. Replacing a function refills the index, but `require_new_homes` asks only for the schemas that the old body did not name.
Fix: ask for all the schemas of an index's expressions whenever it is refilled.
"""
from rig import *
from _roles import *

FUNCTION = "CREATE OR REPLACE FUNCTION {}(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT {}$$"

with server() as s:
    admin = Session(s.url)
    admin.must("CREATE USER eve", "GRANT CREATE ON SCHEMA public TO eve", "CREATE SCHEMA tools", "GRANT USAGE ON SCHEMA tools TO eve", FUNCTION.format("tools.tidy", "lower($1)"))
    eve = log_in(s.url, "eve")
    eve.must(FUNCTION.format("own", "tools.tidy($1)"), "CREATE TABLE fans (name text)", "CREATE INDEX ON fans (own(name))", "INSERT INTO fans VALUES ('Ann')")
    admin.must("REVOKE USAGE ON SCHEMA tools FROM eve", FUNCTION.format("tools.season", "'pepper' || $1"))
    # PostgreSQL keeps an index's old expression for the rest of a session.
    eve = log_in(s.url, "eve")
    eve.must("SET check_function_bodies = off")
    assert eve("SELECT tools.season('a')") == "42501"
    # 22P02 would quote what the function gave.
    expect(eve(FUNCTION.format("own", "tools.season($1)::int::text") + "; REINDEX TABLE fans"), "42501")
