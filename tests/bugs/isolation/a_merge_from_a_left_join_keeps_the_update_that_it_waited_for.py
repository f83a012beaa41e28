"""S1: At PostgreSQL's READ COMMITTED, a `MERGE` with no `WHEN NOT MATCHED`, whose source is a left join, overwrites the committed update that it waited for, or brings a deleted row back.

Promises: D116, D240. Cause: `join_as_found_if_repeated` takes any left join at the top of the plan for the `MERGE`'s own, with the target as its right input.
Here the optimizer has put the source's left join there. So the target is handed out as it was found, and `still_matches` renews the wrong input.
Possible fix: join as found only if the right input has the target's scan.
Seen in every run. A regression of 83c19a49: the binary before it and 0.4.0 hold. It holds with ON_POSTGRES=1, and the inner join is the control.
"""
from _scenes import blocked, read_committed
from rig import expect_all, server

MERGE = """MERGE INTO accounts a USING payments p {} fees f ON f.payment = p.id ON a.id = p.account
           WHEN MATCHED THEN UPDATE SET balance = a.balance + p.amount - coalesce(f.fee, 0)"""


def after_a_wait(join, change, wanted):
    a.must("DELETE FROM accounts", "INSERT INTO accounts VALUES (1, 100)", "BEGIN", change)
    answer = blocked(b, MERGE.format(join), watcher)
    a.must("COMMIT")
    assert answer.result(20) in (0, 1), b.complaint
    return f"{join} after {change}", a.rows("TABLE accounts"), wanted


with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE accounts (id int PRIMARY KEY, balance int)",
           "CREATE TABLE payments (id int PRIMARY KEY, account int, amount int)", "INSERT INTO payments VALUES (1, 1, 10)",
           "CREATE TABLE fees (payment int PRIMARY KEY, fee int)", "INSERT INTO fees VALUES (1, 1)")
    changes = [("UPDATE accounts SET balance = balance + 1000", [(1, 1109)]), ("DELETE FROM accounts", [])]
    expect_all(*(after_a_wait(join, change, wanted) for join in ("JOIN", "LEFT JOIN") for change, wanted in changes))
