"""S1: At PostgreSQL's READ COMMITTED, if a row is locked through a view that sorts or is a security barrier, a function in `FROM` or a grouping `LATERAL` subquery computes from that row as it was before the wait. An update by that value loses the rival's.

Promises: D116, D240. So it is for a subquery with `ORDER BY`, `WITH` or a volatile column.
Cause: PostgreSQL does not merge such a view into the query. It locks inside it, and so joins the new row. `second_test::of` asks only whether the left input has a target, and keeps the old partners.
Possible fix: no second test if the left input's target lies in such a subquery. The binder must mark that, since a sort by the key is gone once the left input is optimized.
Seen in every run. A regression of 83c19a49: the binary before it and 0.4.0 hold. It holds with ON_POSTGRES=1. A subquery with its own `FOR UPDATE` is the control.
"""
from _scenes import blocked, read_committed
from rig import expect_all, server

CHARGE = """WITH due AS (SELECT a.id, d.rest FROM {} a, {} d (rest) FOR UPDATE OF a)
            UPDATE accounts a SET balance = due.rest FROM due WHERE a.id = due.id"""
SOURCES = ("(SELECT * FROM accounts FOR UPDATE)", "sorted", "guarded", "(WITH bar AS (SELECT 0 AS least) SELECT accounts.* FROM accounts, bar WHERE balance > bar.least)")
RESTS = ("LATERAL (SELECT a.balance - sum(fee) FROM fees WHERE account = a.id)", "less_fee(a.balance)")


def after_a_wait(source, rest):
    a.must("UPDATE accounts SET balance = 100", "BEGIN", "UPDATE accounts SET balance = balance + 1000")
    answer = blocked(b, CHARGE.format(source, rest), watcher)
    a.must("COMMIT")
    assert answer.result(20) == 1, b.complaint
    return f"a charge of {source} by {rest}", a("SELECT balance FROM accounts"), 1090


with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE accounts (id int PRIMARY KEY, balance int)", "INSERT INTO accounts VALUES (1, 100)",
           "CREATE TABLE fees (account int, fee int)", "INSERT INTO fees VALUES (1, 10)",
           "CREATE VIEW sorted AS SELECT * FROM accounts ORDER BY id",
           "CREATE VIEW guarded WITH (security_barrier) AS SELECT * FROM accounts WHERE id > 0",
           "CREATE FUNCTION less_fee(amount int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN amount - 10; END'")
    expect_all(*(after_a_wait(source, rest) for source in SOURCES for rest in RESTS))
