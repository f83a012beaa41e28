"""S1: At PostgreSQL's READ COMMITTED, a plain `LATERAL` subquery over a grouped view computes from the locked row as it was before the wait. An update by that value loses the rival's.

Promises: D116, D240. Its `WHERE` is not tested again either.
Cause: `second_test::of` takes the innermost `Project` for the select list of the subquery that stands apart, and drops the steps from there down.
If that subquery returns bare columns or aggregates it has no `Project`, so the select list and the filter of the plain subquery around it are dropped.
Possible fix: mark where a subquery ends, or give no second test if a dropped step reads the left row and may lie outside.
Seen in every run. A regression of 83c19a49: the binary before it and 0.4.0 hold. It holds with ON_POSTGRES=1. The plain table is the control.
"""
from _scenes import blocked, read_committed
from rig import expect_all, server

CHARGE = """WITH due AS (SELECT a.id, d.rest FROM accounts a,
                LATERAL (SELECT a.balance - f.fee AS rest FROM {} f WHERE f.account = a.id AND f.fee <= a.balance) d FOR UPDATE OF a)
            UPDATE accounts a SET balance = due.rest FROM due WHERE a.id = due.id"""


def after_a_wait(source, amount, wanted):
    a.must("UPDATE accounts SET balance = 100", "BEGIN", f"UPDATE accounts SET balance = balance + {amount}")
    answer = blocked(b, CHARGE.format(source), watcher)
    a.must("COMMIT")
    assert answer.result(20) in (0, 1), b.complaint
    return f"a charge from {source} after {amount:+}", a("SELECT balance FROM accounts"), wanted


with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE accounts (id int PRIMARY KEY, balance int)", "INSERT INTO accounts VALUES (1, 100)",
           "CREATE TABLE fees (account int, fee int)", "INSERT INTO fees VALUES (1, 10)",
           "CREATE VIEW totals AS SELECT account, sum(fee) AS fee FROM fees GROUP BY account")
    expect_all(*(after_a_wait(source, amount, wanted) for source in ("fees", "totals") for amount, wanted in ((1000, 1090), (-95, 5))))
