"""S1: a table with `DEFAULT (now() AT TIME ZONE 'utc')` is dumped as a syntax error, so the table and all its rows are missing after a restore.

pg_dump ends with 0, and so does psql unless it is told to stop. After DEFAULT the grammar allows no bare AT TIME ZONE, IS, IN, AND or NOT.
`value_definition` in crates/sql/executor/src/system/definitions.rs gives pg_get_expr the text without the parentheses that it was written in.
The first step of docs/replication.md fails in the same way.

A fix: put parentheses around any default that is not a constant, a call or a cast, as PostgreSQL does.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _round_trip import case

DEFAULTS = {"time_zone": "timestamp DEFAULT (now() AT TIME ZONE 'utc')", "is_null": "bool DEFAULT (current_setting('a.b', true) IS NULL)",
            "in_list": "bool DEFAULT (current_user IN ('a', 'b'))"}
with server() as s:
    expect_all(*(case(s, name, [f"CREATE TABLE orders (id int PRIMARY KEY, x {column})", "INSERT INTO orders (id) VALUES (1), (2)"],
                      "SELECT count(*) FROM orders") for name, column in DEFAULTS.items()))
