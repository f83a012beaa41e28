"""S3: a role that has lost USAGE on a schema still calls any immutable SQL function there, if its own index already led to that schema. It renames a function so that it becomes a closer overload of one behind the index, and reads the result in an error. It still needs EXECUTE, which is everybody's by default.

Seen on ff73964b and before. `require_new_homes` asks for the old schemas only if a body has changed. A new default of a parameter, or a rewrite of the table, gets past it too.
Fix: ask for all the schemas of an index's expressions whenever it is refilled.
"""
from rig import *
from _roles import *

FUNCTION = "CREATE FUNCTION {} RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT {}$$".format

with server() as s:
    admin = Session(s.url)
    admin.must("CREATE USER eve", "GRANT CREATE ON SCHEMA public TO eve", "CREATE SCHEMA tools", "GRANT USAGE ON SCHEMA tools TO eve", FUNCTION("tools.tidy(text)", "lower($1)"))
    eve = log_in(s.url, "eve")
    eve.must(FUNCTION("middle(text)", "tools.tidy($1)"), FUNCTION("own(text)", "middle($1::varchar)"),
             "CREATE TABLE fans (name text)", "CREATE INDEX ON fans (own(name))", "INSERT INTO fans VALUES ('Ann')")
    admin.must("REVOKE USAGE ON SCHEMA tools FROM eve", FUNCTION("tools.season(text)", "'pepper' || $1"))
    # PostgreSQL keeps an index's old expression for the rest of a session.
    eve = log_in(s.url, "eve")
    eve.must("SET check_function_bodies = off", FUNCTION("spare(varchar)", "tools.season($1)::int::text"))
    # 22P02 would quote what the function gave.
    expect(eve("ALTER FUNCTION spare RENAME TO middle; REINDEX TABLE fans"), "42501")
