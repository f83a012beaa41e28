"""S2: a volatile condition on a recursive `UNION ALL`, an `EXCEPT ALL` or a system table runs for each joined row, and not once for each of its own.

Promise: D50.
Cause: `identity_of` (crates/sql/planner/src/bind/identity.rs) cannot tell such rows apart.
Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

with server() as s:
    session = Session(s.url)
    session.must("CREATE TABLE tickets AS SELECT 11 AS fan FROM generate_series(1, 4)", "CREATE TABLE calls (id int)",
                 "CREATE FUNCTION charge(id int) RETURNS bool LANGUAGE sql AS 'INSERT INTO calls VALUES ($1) RETURNING true'")

    def calls(source):
        session.must("DELETE FROM calls", f"SELECT count(*) FROM ({source}) w (id) JOIN tickets t ON t.fan = w.id WHERE charge(w.id)")
        return source, session("SELECT count(*) FROM calls WHERE id = 11"), 1

    expect_all(*map(calls, ["WITH RECURSIVE r (n) AS (SELECT 10 UNION ALL SELECT n + 1 FROM r WHERE n < 11) TABLE r",
                            "SELECT 11 EXCEPT ALL SELECT 12", "SELECT oid::int FROM pg_namespace"]))
