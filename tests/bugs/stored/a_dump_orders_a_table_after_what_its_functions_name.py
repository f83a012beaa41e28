"""S5: a dump does not restore if the body of a function in a check names a table or a sequence that pg_dump puts later.

This describes commit 5f342bb5. The check is bound with that body when it is restored, and `pg_depend` did not list what the body names.
"""
from rig import *
from _round_trip import case


def function(body):
    return f"CREATE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE sql AS $$SELECT {body}$$"


with server() as s:
    expect_all(
        case(s, "late_table", ["CREATE TABLE z (a int)", function("(ROW($1)::public.z).a"), "CREATE TABLE a (n int CHECK (f(n) > 0))"], "TABLE a"),
        case(s, "late_sequence", ["CREATE SEQUENCE z", function("'public.z'::regclass::int"), "CREATE DOMAIN a AS int CHECK (f(VALUE) > 0)"], "SELECT 1::a"))
