"""S2: At PostgreSQL's READ COMMITTED, a locking query that has waited gives a changed row new partners in a join that follows an inner join, if it reads a view's computed column.

Promises: D116, and "A changed row gets no new partner in a join" in docs/read-committed.md.
Cause: `as_found` decodes the old row, but computes again only what was computed since the last join.
Possible fix: compute all projections of the left input again.
Seen in every run. The binary before 83c19a49 and 0.4.0 have it too. It holds with ON_POSTGRES=1. The view of bare columns is the control.
"""
from _scenes import blocked, read_committed
from rig import expect_all, server


def after_a_wait(view):
    a.must("UPDATE accounts SET balance = 15", "BEGIN", "UPDATE accounts SET balance = 100")
    answer = blocked(b, f"SELECT i.id FROM {view} a JOIN shops s ON s.id = a.shop LEFT JOIN items i ON i.shop = s.id AND i.price < a.budget FOR UPDATE OF a", watcher)
    a.must("COMMIT")
    return f"the items by {view}", sorted(answer.result(20)), [(1,)]


with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE accounts (id int PRIMARY KEY, shop int, balance int, credit int)", "INSERT INTO accounts VALUES (1, 1, 15, 0)",
           "CREATE TABLE shops (id int PRIMARY KEY)", "INSERT INTO shops VALUES (1)",
           "CREATE TABLE items (id int PRIMARY KEY, shop int, price int)", "INSERT INTO items VALUES (1, 1, 10), (2, 1, 20)",
           "CREATE VIEW bare AS SELECT shop, balance AS budget FROM accounts", "CREATE VIEW computed AS SELECT shop, balance + credit AS budget FROM accounts")
    expect_all(after_a_wait("bare"), after_a_wait("computed"))
