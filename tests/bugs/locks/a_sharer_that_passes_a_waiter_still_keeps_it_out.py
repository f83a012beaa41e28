"""S5: a guard for the shared locks that go ahead of a waiter. That must wait until they have ended, even if it had been told that it was next.

It also has cycles that run through a queue. That of an advisory lock ended with 40P01 on 4f9b8974.
"""
from rig import *
from _scenes import blocked, read_committed, until


def under_the_sessions_lock(wanted, then, end):
    holder.must("SELECT pg_advisory_lock(1)", "BEGIN")
    waiter.must("BEGIN")
    waiting = blocked(waiter, f"SELECT {wanted}(1)", watcher)
    holder.must("SELECT pg_advisory_xact_lock_shared(1)", "SELECT pg_advisory_unlock(1)", *then)
    time.sleep(0.4)
    was_early = waiting.done()
    holder.must(end)
    if "SELECT pg_advisory_lock(1)" in then:
        time.sleep(0.4)
        was_early |= waiting.done()
        holder.must("SELECT pg_advisory_unlock(1)")
    answer = waiting.result(20)
    is_free = watcher("SELECT pg_try_advisory_xact_lock_shared(1)")
    waiter.must("COMMIT", "SELECT pg_advisory_unlock_all()")
    return was_early, isinstance(answer, str), is_free


def cycle(shared, exclusive):
    holder.must("BEGIN", shared)
    sharer.must("BEGIN", "SELECT FROM t WHERE id = 2 FOR UPDATE")
    waiter.must("BEGIN")
    waiting = blocked(waiter, exclusive, watcher)
    is_blocked = f"SELECT cardinality(pg_blocking_pids({sharer('SELECT pg_backend_pid()')})) > 0"
    sharing = meanwhile(sharer.rows, shared)
    until(lambda: sharing.done() or watcher(is_blocked), True, 3)
    holding = meanwhile(holder.rows, "SELECT FROM t WHERE id = 2 FOR UPDATE")
    answers = [sharing.result(20)]
    was_early = waiting.done()
    answers += [sharer("COMMIT"), holding.result(20), holder("COMMIT"), waiting.result(20), waiter("COMMIT")]
    return was_early, [answer for answer in answers if isinstance(answer, str)]


with server() as s:
    holder, waiter, sharer, watcher = read_committed(s, 4)
    holder.must("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1), (2)")
    scenes = [(wanted, then, end) for wanted in ("pg_advisory_xact_lock", "pg_advisory_lock")
              for then, end in (([], "COMMIT"), ([], "ROLLBACK"), (["SELECT pg_advisory_lock(1)"], "ROLLBACK"))]
    pairs = [("SELECT pg_advisory_xact_lock_shared(2)", "SELECT pg_advisory_xact_lock(2)"),
             ("SELECT FROM t WHERE id = 1 FOR SHARE", "SELECT FROM t WHERE id = 1 FOR UPDATE"),
             ("LOCK t IN ROW EXCLUSIVE MODE", "LOCK t IN SHARE MODE")]
    expect_all(*((scene, under_the_sessions_lock(*scene), (False, False, False)) for scene in scenes),
               *((pair, cycle(*pair), (False, [])) for pair in pairs))
