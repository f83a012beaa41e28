"""S2: At PostgreSQL's READ COMMITTED, after a wait, a function in `FROM` or a grouping `LATERAL` subquery gets one locked table's columns as they were, and a locked view's computed columns as they are. Its result fits no moment.

Promises: D116. PostgreSQL keeps the old result. The new one is accepted too.
Cause: `as_found` decodes the old rows, but computes again only what was computed since the last join.
Possible fix: compute all projections of the left input again, or give no second test if the right input reads one that lies under a join.
Seen in every run. A regression of 83c19a49: the binary before it and 0.4.0 give the new result. It holds with ON_POSTGRES=1. The view of bare columns is the control.
"""
from _scenes import blocked, read_committed
from rig import expect_all, server


def after_a_transfer(view):
    a.must("UPDATE accounts SET balance = 100", "UPDATE savings SET balance = 100, interest = 0", "BEGIN",
           "UPDATE accounts SET balance = balance - 30", "UPDATE savings SET balance = balance + 30")
    answer = blocked(b, f"SELECT total FROM accounts a JOIN {view} s USING (id), plus(a.balance, s.worth) total FOR UPDATE OF a, s", watcher)
    a.must("COMMIT")
    return f"the total by {view}", answer.result(20), [(200,)]


with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE accounts (id int PRIMARY KEY, balance int)", "INSERT INTO accounts VALUES (1, 100)",
           "CREATE TABLE savings (id int PRIMARY KEY, balance int, interest int)", "INSERT INTO savings VALUES (1, 100, 0)",
           "CREATE VIEW bare AS SELECT id, balance AS worth FROM savings", "CREATE VIEW computed AS SELECT id, balance + interest AS worth FROM savings",
           "CREATE FUNCTION plus(x int, y int) RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN x + y; END'")
    expect_all(after_a_transfer("bare"), after_a_transfer("computed"))
