"""S2: At PostgreSQL's READ COMMITTED, a value of a plain `LATERAL` subquery that also calls `txid_current()` or `pg_current_xact_id()` is computed from the locked row as it was before the wait.

Promises: D116. An update by that value loses the rival's.
Cause: `second_test::of` does not compute a volatile value again, and the pair was made of the row as it was found. Those two functions are stable in PostgreSQL, and volatile here.
Possible fix: give no second test if a volatile value reads the changing slots, or do not count `Effect::TransactionId` there.
Seen in every run. A regression of 83c19a49: the binary before it and 0.4.0 hold. It holds with ON_POSTGRES=1. `now()` is the control.
"""
from _scenes import blocked, read_committed
from rig import expect_all, server

ENTRY = """SELECT e.entry -> 'rest' FROM accounts a,
           LATERAL (SELECT jsonb_build_object('rest', a.balance - f.fee, 'at', {}::text) AS entry FROM fees f WHERE f.account = a.id) e FOR UPDATE OF a"""


def after_a_wait(call):
    a.must("UPDATE accounts SET balance = 100", "BEGIN", "UPDATE accounts SET balance = balance + 1000")
    answer = blocked(b, ENTRY.format(call), watcher)
    a.must("COMMIT")
    return f"the rest beside {call}", answer.result(20), [(1090,)]


with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE accounts (id int PRIMARY KEY, balance int)", "INSERT INTO accounts VALUES (1, 100)",
           "CREATE TABLE fees (account int, fee int)", "INSERT INTO fees VALUES (1, 10)")
    expect_all(*map(after_a_wait, ("now()", "txid_current()", "pg_current_xact_id()")))
