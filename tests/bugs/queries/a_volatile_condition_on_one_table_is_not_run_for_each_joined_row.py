"""S2: a condition that calls a volatile function on one table's row runs once for each row of the join, so a wallet is charged four times and not once.

PostgreSQL tests such a condition as it scans the table. Here the call is repeated for each of the fan's tickets, and the wrong balance is committed.
PostgreSQL too would repeat it in a plan that scanned the wallet again, but takes no such plan for one row that is named by its key.
Promise: D50. The module crates/sql/planner/src/bind/volatile.rs says that such an expression "runs as often as in PostgreSQL".
Cause: the planning of joins, and `order_inputs` within it (crates/sql/planner/src/optimize/join.rs), set every volatile conjunct aside, and test it above
the whole join even if it reads only one input.
Seen on 088d0b04, 3 of 3. Control: CONTROL=1 has the condition in a subquery, and holds. So does ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

CONDITION = "WHERE w.id = 5 AND charge(w.id)"
ROWS = f"wallets w JOIN tickets t ON t.fan = w.id {CONDITION}"
if os.environ.get("CONTROL"):
    ROWS = f"(SELECT * FROM wallets w {CONDITION}) w JOIN tickets t ON t.fan = w.id"

with server() as s:
    session = Session(s.url)
    session.must(
        "CREATE TABLE wallets (id int PRIMARY KEY, balance int)",
        "CREATE TABLE tickets (id int PRIMARY KEY, fan int)",
        "INSERT INTO wallets VALUES (5, 100)",
        "INSERT INTO tickets SELECT n, 5 FROM generate_series(1, 4) n",
        "CREATE FUNCTION charge(fan int) RETURNS bool LANGUAGE sql AS 'UPDATE wallets SET balance = balance - 10 WHERE id = fan RETURNING true'")
    expect_all(("the tickets", session(f"SELECT count(*) FROM {ROWS}"), 4), ("the balance", session("SELECT balance FROM wallets"), 90))
