"""S5: `pg_blocking_pids` does not name a waiter that is ahead in the queue, and a cycle that PostgreSQL ends by reordering a queue may give 40P01.

Seen on 60753cf3. Only holders are reported, and a queue keeps its order.
"""
from rig import *
from _scenes import queued, read_committed


def asks(session, lock, waiters):
    return queued(lambda: session(f"{lock}; COMMIT"), watcher, waiters)


with server() as s:
    a, b, c, d, watcher = read_committed(s, 5)
    a.must("CREATE TABLE t ()", "CREATE TABLE u ()")
    ahead, behind = (it("SELECT pg_backend_pid()") for it in (b, c))

    a.must("BEGIN; LOCK t IN SHARE MODE")
    answers = [asks(b, "BEGIN; LOCK t IN EXCLUSIVE MODE", 1), asks(c, "BEGIN; LOCK t IN SHARE MODE", 2)]
    is_named = watcher(f"SELECT {ahead} = ANY (pg_blocking_pids({behind}))")
    a.must("COMMIT")
    assert [it.result(20) for it in answers] == [-1, -1]

    a.must("BEGIN; LOCK t IN SHARE UPDATE EXCLUSIVE MODE")
    b.must("BEGIN; LOCK u IN ACCESS SHARE MODE")
    answers = [asks(b, "LOCK t IN SHARE UPDATE EXCLUSIVE MODE", 1), asks(c, "BEGIN; LOCK u", 2), asks(d, "BEGIN; LOCK u", 3),
               asks(a, "LOCK u IN SHARE UPDATE EXCLUSIVE MODE", 4)]
    errors = [answer for it in answers if (answer := it.result(30)) != -1]
    expect_all(("the waiter ahead is named", is_named, True), ("errors in a cycle that runs through a queue", errors, []))
