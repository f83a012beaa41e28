"""S2: at READ COMMITTED, a row that is taken by FOR UPDATE SKIP LOCKED still gets new children, so "lock the event, count its orders, add one" oversells.

docs/read-committed.md says that FOR UPDATE and a new child wait for each other, and admits only that SKIP LOCKED does not skip a row whose key is held.
In crates/sql/executor/src/execute/lock.rs, `lock`, the branch for LockWait::Skip locks the rows' own keys, and not `in_scope` of them, and then promises both.
For the same reason FOR KEY SHARE SKIP LOCKED skips rows that it should return. Fix: have `lock_available` take the keys of the lock's scope.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _scenes import read_committed

TAKE = "SELECT id FROM events WHERE id = 1 FOR UPDATE SKIP LOCKED"

with server() as s:
    a, b = read_committed(s)
    a.must("CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (1)", "CREATE TABLE orders (event int REFERENCES events)")
    b.must("SET lock_timeout = '500ms'")
    a.must("BEGIN", TAKE)
    under_the_lock = b("INSERT INTO orders VALUES (1)")
    a.must("COMMIT")
    b.must("BEGIN; INSERT INTO orders VALUES (1)")
    beside_a_child = a(TAKE)
    b.must("COMMIT", "BEGIN; SELECT FROM events FOR NO KEY UPDATE")
    expect_all(
        ("a new child of a locked row", under_the_lock, "55P03"),
        ("the row that is taken while a child is being added", beside_a_child, None),
        ("the row that FOR KEY SHARE takes beside FOR NO KEY UPDATE", a("SELECT id FROM events FOR KEY SHARE SKIP LOCKED"), 1),
    )
