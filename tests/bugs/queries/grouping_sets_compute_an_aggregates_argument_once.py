"""S2: with ROLLUP, CUBE or GROUPING SETS an aggregate's volatile argument is computed again for each set, so its writes are repeated and the totals do not add up.

`Binder::group_by_sets` in crates/sql/planner/src/bind/grouping.rs joins every row to every set. It refuses volatile rows and keys for that reason,
but does not look at the aggregates' arguments and filters.
Fix: compute those before the join, or refuse them too.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    sql = Session(s.url)
    sql.must("CREATE TABLE wallets (id int PRIMARY KEY, balance int)", "INSERT INTO wallets VALUES (1, 100)",
             "CREATE TABLE fees (wallet int, kind text)", "INSERT INTO fees VALUES (1, 'late')",
             "CREATE FUNCTION charge(w int) RETURNS int LANGUAGE sql AS 'UPDATE wallets SET balance = balance - 30 WHERE id = w RETURNING 30'")
    done = sql("SELECT sum(charge(wallet)) FROM fees GROUP BY ROLLUP (kind)")
    expect(sql("SELECT balance FROM wallets"), 100 if done == "0A000" else 70, what="a wallet of 100 after one charge of 30")
