"""S5: `pg_blocking_pids` does not name a waiter that is ahead in the queue.

Seen on 60753cf3. Only holders are reported.
"""
from rig import *
from _scenes import queued, read_committed


def asks(session, lock, waiters):
    return queued(lambda: session(f"{lock}; COMMIT"), watcher, waiters)


with server() as s:
    a, b, c, watcher = read_committed(s, 4)
    a.must("CREATE TABLE t ()")
    ahead, behind = (it("SELECT pg_backend_pid()") for it in (b, c))

    a.must("BEGIN; LOCK t IN SHARE MODE")
    answers = [asks(b, "BEGIN; LOCK t IN EXCLUSIVE MODE", 1), asks(c, "BEGIN; LOCK t IN SHARE MODE", 2)]
    is_named = watcher(f"SELECT {ahead} = ANY (pg_blocking_pids({behind}))")
    a.must("COMMIT")
    assert [it.result(20) for it in answers] == [-1, -1]
    expect(is_named, True, what="the waiter ahead is named")
