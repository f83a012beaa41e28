"""S2: in `UPDATE … SET (a, b) = (SELECT …)` a correlated volatile subquery runs once for each column, so its writes are doubled and the columns come from different rows.

A function is volatile unless it says otherwise, so `SET (receipt, fee) = (SELECT * FROM charge(id))` charges twice.
`Binder::row_subquery` in crates/sql/planner/src/bind/operator.rs gives each column its own copy of the subquery. The copies share
an answer only by way of `Execution::answers`, where `Execution::subquery` (executor/src/execute/subquery.rs) keeps none for a volatile one.
`(a, b) = (SELECT …)` as a comparison has the same cause.
Fix: evaluate the subquery once for each row into a slot, and take the fields from there.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    sql = Session(s.url)
    sql.must("CREATE TABLE wallets (id int PRIMARY KEY, balance int)", "INSERT INTO wallets VALUES (1, 100)",
             "CREATE TABLE orders (id int PRIMARY KEY, wallet int, paid int, left_over int)", "INSERT INTO orders VALUES (1, 1)",
             """CREATE FUNCTION charge(wallet int, OUT paid int, OUT left_over int) LANGUAGE sql
                AS 'UPDATE wallets SET balance = balance - 30 WHERE id = wallet RETURNING 30, balance'""")
    done = sql("UPDATE orders SET (paid, left_over) = (SELECT * FROM charge(wallet)) WHERE id = 1")
    expect(sql("SELECT balance FROM wallets"), 100 if done == "0A000" else 70, what="a wallet of 100 after one charge of 30")
