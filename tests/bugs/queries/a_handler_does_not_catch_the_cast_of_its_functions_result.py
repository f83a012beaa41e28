"""S2: A function's own handler catches the failed cast of its `RETURN` value, so the call gives the handler's answer where PostgreSQL fails.

The handler's writes then commit. Conversely, a `RETURN QUERY` that fails and is caught loses the rows that it had made, which PostgreSQL returns.

Promises: D296, D50.
Cause: in crates/sql/executor/src/routine/interpret.rs, `give_value` converts the value within the block, and PostgreSQL after the body has ended.
`return_query` gives its rows only once it has them all.
Seen 3 of 3, and 0.4.0 has it too. Control: it holds with ON_POSTGRES=1, and a cast that is written out is caught in both (the first case).
"""
from rig import *


def call(result, body, handler, wanted):
    a.must("DROP FUNCTION IF EXISTS f",
           f"CREATE FUNCTION f(t text, n int) RETURNS {result} LANGUAGE plpgsql AS $$ BEGIN {body}; EXCEPTION WHEN others THEN {handler}; END $$")
    return body, a("SELECT array_agg(x) FROM f('many', 100000) x"), wanted


with server() as s:
    a = Session(s.url)
    expect_all(call("int", "RETURN t::int", "RETURN -1", [-1]),
               call("int", "RETURN t", "RETURN -1", "22P02"),
               call("smallint", "RETURN n", "RETURN -1", "22003"),
               call("SETOF int", "RETURN QUERY SELECT 10 / (3 - i) FROM generate_series(1, 4) i", "RETURN NEXT -1", [5, 10, -1]))
