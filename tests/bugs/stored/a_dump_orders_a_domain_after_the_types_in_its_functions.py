"""S5: a dump does not restore if the body of a function in a domain's check names a type that pg_dump puts after the domain.

This describes commit 943ae0f. CREATE DOMAIN binds that body at once, and crates/sql/executor/src/system/dependencies.rs lists only the functions that it calls.

A fix: list its types too.
"""
from rig import *
from _round_trip import case

with server() as s:
    expect_all(case(s, "late_type", ["CREATE TYPE mood AS ENUM ('calm')",
                                     "CREATE FUNCTION is_calm(text) RETURNS bool IMMUTABLE LANGUAGE sql AS $$SELECT $1::public.mood = 'calm'$$",
                                     "CREATE DOMAIN calm AS text CHECK (is_calm(VALUE))"], "SELECT 'calm'::calm"))
