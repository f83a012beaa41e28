"""S5: `pg_blocking_pids` does not name a waiter that is ahead in the queue.

Seen on 60753cf3. Only holders are reported.
"""
from rig import *
from _scenes import blocked, read_committed, until

with server() as s:
    a, b, c, watcher = read_committed(s, 4)
    a.must("CREATE TABLE t ()")
    ahead, behind = (it("SELECT pg_backend_pid()") for it in (b, c))
    a.must("BEGIN; LOCK t IN SHARE MODE")
    answers = [blocked(b, "BEGIN; LOCK t IN EXCLUSIVE MODE; COMMIT", watcher), meanwhile(c, "BEGIN; LOCK t IN SHARE MODE; COMMIT")]
    is_named = until(lambda: watcher(f"SELECT {ahead} = ANY (pg_blocking_pids({behind}))"), True, 5)
    a.must("COMMIT")
    assert [it.result(20) for it in answers] == [-1, -1]
    expect(is_named, True, what="the waiter ahead is named")
