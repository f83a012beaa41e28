"""S2: a volatile condition on a computed column of a view, on a grouped subquery or on VALUES runs for each joined row, and not once for each of its own.

Promise: D50.
Cause: `once_for_each_row` (crates/sql/planner/src/bind/volatile.rs) tells rows apart only by a table's key.
Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

with server() as s:
    session = Session(s.url)
    session.must(
        "CREATE TABLE wallets (id int PRIMARY KEY)", "INSERT INTO wallets VALUES (5), (6)", "CREATE VIEW shown AS SELECT id, id * 2 AS fee FROM wallets",
        "CREATE TABLE tickets AS SELECT n AS id, 5 + n % 2 AS fan FROM generate_series(1, 8) n", "CREATE TABLE calls (fee bigint)",
        "CREATE FUNCTION charge(fee bigint) RETURNS bool LANGUAGE sql AS 'INSERT INTO calls VALUES ($1) RETURNING true'")

    def calls(source):
        session.must("DELETE FROM calls", f"SELECT count(*) FROM {source} JOIN tickets t ON t.fan = w.id WHERE charge(w.fee)")
        return source, session("SELECT count(*) FROM calls"), 2

    expect_all(*map(calls, ["shown w", "(SELECT id, count(*) AS fee FROM wallets GROUP BY id) w", "(VALUES (5, 1), (6, 1)) w (id, fee)"]))
