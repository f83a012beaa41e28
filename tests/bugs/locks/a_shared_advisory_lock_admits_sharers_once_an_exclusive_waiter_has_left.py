"""S5: a shared advisory lock that a transaction takes under its session's exclusive one, while somebody waits for that, keeps other sharers out even after the unlock and after the waiter has given up.

Seen on 782cca0b and 8e534399. They wait until the transaction ends. There are never two holders that conflict.
Cause: a lock of its own would queue behind the waiter, so the transaction borrows the session's, which has only one mode (`share_at_once`, crates/sql/executor/src/services/advisory.rs).
Fix: let a checker grant a shared lock ahead of a turn that it has already given.
"""
from rig import *
from _scenes import until

with server() as s:
    holder, waiter, sharer = Session(s.urls[0]), Session(s.urls[1]), Session(s.url)
    pid = waiter("SELECT pg_backend_pid()")
    holder.must("SELECT pg_advisory_lock(1)", "BEGIN")
    waiting = waiter.waiting("SELECT pg_advisory_xact_lock(1)")
    assert until(lambda: sharer("SELECT count(*) > 0 FROM pg_locks WHERE NOT granted"), True, 20)
    holder.must("SELECT pg_advisory_xact_lock_shared(1)", "SELECT pg_advisory_unlock(1)")
    sharer.must(f"SELECT pg_cancel_backend({pid})")
    assert waiting.result(20) == "57014"
    expect(until(lambda: sharer("SELECT pg_try_advisory_xact_lock_shared(1)"), True, 2), True, what="that another sharer is admitted")
