"""S3: a role without USAGE on a schema calls an immutable SQL function there, by replacing a function behind its own generated column. It still needs EXECUTE, which is everybody's by default.

Seen on d7c49732. A write asks for EXECUTE on the routines that a body in a table's expression names, but not for their schemas.
Fix: list those schemas among the binder's `homes`, as is done for an extension's.
"""
from rig import *
from _roles import *

FUNCTION = "CREATE OR REPLACE FUNCTION {}(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT {}$$"

with server() as s:
    Session(s.url).must("CREATE USER eve", "GRANT CREATE ON SCHEMA public TO eve", "CREATE SCHEMA tools", FUNCTION.format("tools.season", "'pepper' || $1"))
    eve = log_in(s.url, "eve")
    eve.must("SET check_function_bodies = off", FUNCTION.format("own", "$1"), "CREATE TABLE fans (name text, made text GENERATED ALWAYS AS (own(name)) STORED)")
    assert eve("SELECT tools.season('a')") == "42501"
    expect_all(("a write", eve(FUNCTION.format("own", "tools.season($1)") + "; INSERT INTO fans VALUES ('Ann')"), "42501"))
