"""S2: At PostgreSQL's READ COMMITTED, a locking join that compares a view's computed column with a table's waits for a row of the view, and then leaves out rows that match both before and after the change.

Promises: D116, D240. The empty answer fits neither order. The view joins two tables, and the rival changes the computed column a little.
Cause, by reading: `as_found` computes the view's column again. But a batched lookup has put back only the live slots, so `price` is that of the batch's last row.
Possible fix: keep the inputs of such a `Project` live, or put back each scan's row even if it has not changed.
Seen in every run. No regression: 0.4.0 has it too. It holds with ON_POSTGRES=1. The query without the comparison is the control.
"""
from _scenes import blocked, read_committed
from rig import expect_all, server


def after_a_wait(condition):
    a.must("BEGIN", "UPDATE fees SET fee = fee + 1")
    answer = blocked(b, f"SELECT o.id FROM orders o JOIN costs c ON c.id = o.id WHERE {condition} FOR UPDATE", watcher)
    a.must("COMMIT")
    return condition, sorted(answer.result(20)), [(1,), (2,)]


with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE orders (id int PRIMARY KEY, budget int)", "INSERT INTO orders VALUES (1, 100), (2, 200)",
           "CREATE TABLE prices (id int PRIMARY KEY, price int)", "INSERT INTO prices VALUES (1, 1), (2, 2), (3, 900)",
           "CREATE TABLE fees (id int PRIMARY KEY, fee int)", "INSERT INTO fees VALUES (1, 5), (2, 6), (3, 7)",
           "CREATE VIEW costs AS SELECT id, price + fee AS cost FROM prices JOIN fees USING (id)")
    expect_all(*map(after_a_wait, ["true", "c.cost < o.budget"]))
