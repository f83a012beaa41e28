"""S1: At PostgreSQL's READ COMMITTED, a plain `LATERAL` subquery that skips a grouped view's computed column computes from the locked row as it was before the wait. An update by that value loses the rival's.

Promises: D116, D240. Cause, by reading: the view's `Project` is pruned, so `second_test::of` cannot tell where the view ends, and drops the select list around it.
Seen in every run. A regression of 83c19a49: the binary before it and 0.4.0 hold. It holds with ON_POSTGRES=1. The use of the computed column is the control.
"""
from _scenes import blocked, read_committed
from rig import expect_all, server

CHARGE = """WITH due AS (SELECT a.id, d.rest FROM accounts a,
                LATERAL (SELECT a.balance - f.{} AS rest FROM totals f WHERE f.account = a.id) d FOR UPDATE OF a)
            UPDATE accounts a SET balance = due.rest FROM due WHERE a.id = due.id"""


def after_a_wait(column, wanted):
    a.must("UPDATE accounts SET balance = 100", "BEGIN", "UPDATE accounts SET balance = balance + 1000")
    answer = blocked(b, CHARGE.format(column), watcher)
    a.must("COMMIT")
    assert answer.result(20) == 1, b.complaint
    return f"a charge of {column}", a("SELECT balance FROM accounts"), wanted


with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE accounts (id int PRIMARY KEY, balance int)", "INSERT INTO accounts VALUES (1, 100)",
           "CREATE TABLE fees (account int, fee int)", "INSERT INTO fees VALUES (1, 10)",
           "CREATE VIEW totals AS SELECT account, sum(fee) AS fee, sum(fee) * 2 AS doubled FROM fees GROUP BY account")
    expect_all(after_a_wait("doubled", 1080), after_a_wait("fee", 1090))
