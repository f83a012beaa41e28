"""S2: a volatile condition on a view's column runs for each joined row, and a volatile WITH query in a correlated subquery runs past its LIMIT.

Promise: D50.
Cause: `once_for_each_row` (crates/sql/planner/src/bind/volatile.rs) needs a table's key to tell rows apart.
`read_in_part::mark` (crates/sql/planner/src/optimize) looks only at readers that are opened once.
Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

with server() as s:
    session = Session(s.url)
    session.must(
        "CREATE TABLE wallets (id int PRIMARY KEY)", "INSERT INTO wallets VALUES (5)", "CREATE VIEW shown AS TABLE wallets",
        "CREATE TABLE tickets AS SELECT n AS id, 5 AS fan FROM generate_series(1, 4) n", "CREATE TABLE calls (id int)",
        "CREATE FUNCTION note(id int) RETURNS bool LANGUAGE sql AS 'INSERT INTO calls VALUES ($1) RETURNING true'")

    def calls(query):
        session.must("DELETE FROM calls", query)
        return query, session("SELECT count(*) FROM calls"), 1

    expect_all(calls("SELECT count(*) FROM shown w JOIN tickets t ON t.fan = w.id WHERE w.id = 5 AND note(w.id)"),
               calls("SELECT (WITH done AS (SELECT note(w.id) FROM tickets) SELECT * FROM done LIMIT 1) FROM wallets w"))
