"""S2: At PostgreSQL's READ COMMITTED, a `MERGE` that has waited skips a row whose `WHEN` condition held both before and after its rival, if that calls a volatile function which reads what the rival changed.

Promises: D116, D240. A regression of 5eecae45: ledgerline-before and 0.4.0 update the row. A function is volatile unless it says otherwise.
Cause: `merge_found` judges the row as it was found, but the function now has a fresh snapshot. So the old row meets the new data.
Possible fix: take no look as at first if a clause's condition is volatile.
Shows every time. It holds with ON_POSTGRES=1, and the rival that rolls back is the control.
"""
from rig import *
from _scenes import blocked, read_committed


def after_a_wait(end):
    a.must("CREATE OR REPLACE FUNCTION booked(i int) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT sum(amount) FROM entries WHERE account = i); END'",
           "DELETE FROM accounts", "DELETE FROM entries", "INSERT INTO accounts VALUES (1, 10, 'open')", "INSERT INTO entries VALUES (1, 10)",
           "BEGIN", "UPDATE accounts SET balance = 15", "INSERT INTO entries VALUES (1, 5)")
    answer = blocked(b, """MERGE INTO accounts a USING (VALUES (1, 'settled')) f (id, state) ON a.id = f.id
                           WHEN MATCHED AND a.balance = booked(a.id) THEN UPDATE SET state = f.state""", watcher)
    a.must(end)
    return end, (answer.result(20), a.rows("SELECT state FROM accounts")), (1, [("settled",)])


with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE accounts (id int PRIMARY KEY, balance int, state text)", "CREATE TABLE entries (account int, amount int)")
    expect_all(after_a_wait("ROLLBACK"), after_a_wait("COMMIT"))
