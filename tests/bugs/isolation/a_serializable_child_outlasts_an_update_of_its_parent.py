"""S5: at SERIALIZABLE, a transaction that only inserts a child fails with 40001 if a rival updates another column of its parent.

Promise: D226 (a new child fails if its parent is deleted first, and not if it is only updated).
Cause: at that level `find_parents` (crates/sql/executor/src/write/foreign.rs) also counts the parent's own key as read, and `disturbs`
(crates/commit/checker/src/history.rs) takes any replacement of a row for a change of all its columns.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1, and with CONTROL=1, which is at REPEATABLE READ.
"""
# Expected to fail until its bug is fixed.
from rig import *

BEGIN = "BEGIN ISOLATION LEVEL " + ("REPEATABLE READ" if os.environ.get("CONTROL") else "SERIALIZABLE")

with server() as s:
    a, b = Session(s.urls[0]), Session(s.urls[1])
    a.must("CREATE TABLE events (id int PRIMARY KEY, name text)", "CREATE TABLE orders (id int PRIMARY KEY, event int REFERENCES events)",
           "INSERT INTO events VALUES (1, 'tour')", BEGIN, "INSERT INTO orders VALUES (1, 1)")
    b.must(BEGIN, "UPDATE events SET name = 'show' WHERE id = 1", "COMMIT")
    expect(a("COMMIT"), -1, what="the order's COMMIT")
