"""S2: A volatile condition on two tables is still multiplied by a third, under an outer join, in a LEFT JOIN's ON, and in the source of a MERGE.

An order is charged once for each ticket. Promise: D50 (PostgreSQL's answers). 0.4.0 has the bug too: these are variants that 540cea33 left.
Cause, by reading: `take_apart` (crates/sql/planner/src/bind/volatile.rs) opens neither a full join nor a nullable side, and leaves out the ON of a
left join, which the optimizer later makes an inner one. Only `where_clause` calls `once_for_each_pairing`, so a MERGE has none.
Seen 3 of 3 on a4888201. Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

PAIRS = "wallets w JOIN orders o ON o.fan = w.id AND charge(w.id, o.total)"
STATEMENTS = [f"SELECT count(*) FROM {PAIRS.replace('JOIN', 'LEFT JOIN')} JOIN tickets t ON t.fan = o.fan",
              f"SELECT count(*) FROM wallets f LEFT JOIN ({PAIRS} JOIN tickets t ON t.fan = w.id) ON f.id = w.id",
              f"SELECT count(*) FROM {PAIRS} JOIN tickets t ON t.fan = w.id FULL JOIN wallets f ON f.id = w.id",
              f"MERGE INTO tickets t USING ({PAIRS}) ON t.fan = w.id WHEN MATCHED THEN UPDATE SET paid = true"]

with server() as s:
    one = Session(s.url)
    one.must("CREATE TABLE wallets (id int PRIMARY KEY)", "CREATE TABLE orders (id int PRIMARY KEY, fan int, total int)",
             "CREATE TABLE tickets (fan int, paid bool)", "CREATE TABLE charges (fan int, total int)",
             "INSERT INTO wallets VALUES (1), (2)", "INSERT INTO orders VALUES (1, 1, 10), (2, 2, 10)",
             "INSERT INTO tickets SELECT 1 + n % 2 FROM generate_series(1, 8) n",
             "CREATE FUNCTION charge(int, int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN INSERT INTO charges VALUES ($1, $2); RETURN true; END'")
    cases = []
    for statement in STATEMENTS:
        one.must("DELETE FROM charges", statement)
        cases.append((f"the charges of {statement}", one("SELECT count(*) FROM charges"), 2))
    expect_all(*cases)
