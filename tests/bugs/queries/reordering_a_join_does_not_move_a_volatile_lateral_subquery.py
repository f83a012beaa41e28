"""S2: the order of joins decides how often a volatile LATERAL subquery runs, so a debit and its credit are stored under different ids.

Likewise an order is refunded although the subquery that selects it gives no row. PostgreSQL's plans do neither, though it too is free to reorder.
Promises: D261 (reordering joins changes no answer) and D50.
Cause: `flatten` and `order_inputs` (crates/sql/planner/src/optimize/join.rs), and `by_cost` in order.rs, place the subquery anywhere after the table that it names.
Seen on 088d0b04, 3 of 3. Control: CONTROL=1 keeps the joins apart by OFFSET 0, and holds. So does ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

FENCE = "OFFSET 0" if os.environ.get("CONTROL") else ""

with server() as s:
    session = Session(s.url)
    session.must(
        "CREATE TABLE orders (id int PRIMARY KEY, event int, total int)",
        "CREATE TABLE events (id int, is_cancelled bool)",
        "CREATE TABLE entries (transfer uuid, amount int)",
        "CREATE TABLE refunds (id int)",
        "INSERT INTO orders SELECT n, n % 10, n FROM generate_series(1, 200) n",
        "INSERT INTO events SELECT n, n = 3 FROM generate_series(0, 9) n",
        "CREATE FUNCTION refund(id int) RETURNS int LANGUAGE sql AS 'INSERT INTO refunds VALUES ($1) RETURNING 1'",
        "ANALYZE",
        f"""INSERT INTO entries SELECT transfer, amount * sign
            FROM (SELECT t.* FROM orders o, LATERAL (SELECT gen_random_uuid() AS transfer, o.total AS amount) t {FENCE}) t, (VALUES (1), (-1)) sides (sign)""",
        f"""SELECT * FROM (SELECT o.id FROM orders o JOIN events e ON e.id = o.event WHERE e.is_cancelled AND o.id = 1 {FENCE}) due,
            LATERAL (SELECT refund(due.id)) done""")
    expect_all(("transfers that do not balance", session("SELECT count(*) FROM (SELECT FROM entries GROUP BY transfer HAVING sum(amount) <> 0) odd"), 0),
               ("refunds for an event that takes place", session("SELECT count(*) FROM refunds"), 0))
