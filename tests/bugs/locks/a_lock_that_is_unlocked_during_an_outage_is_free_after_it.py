"""S5: `pg_advisory_unlock` returns true during an outage of 3 s, but the lock stays taken for 12 s after it, with no holder.

Promises: D233 ("is free when its unlock ends"), D30 ("a free lock is granted"). `pg_try_advisory_lock` says false meanwhile, also for others
at the same gateway, and `pg_locks` shows no holder. A session that ends during the outage leaves its lock in the same way.

Cause: `Locks::remove_rows` in context/src/services/advisory.rs forgets its entries whether or not `change_ours` succeeded ("After a failure,
they lapse"), so `tend_locks` never tries again. It is probably the cause of the known issue with `demote --undo` too, but this needs only a fault.

It showed in every run, with the stores, the routers, the journals or the checkers paused for long enough. 0.4.0 has it too.
With CONTROL=1 the unlock comes after the outage, and the lock is free at once.
"""
# Slow set: takes long.
from rig import *

with cluster() as c:
    holder, leaver, other = Session(c.urls[0]), Session(c.urls[0]), Session(c.urls[1])
    stores = c.pids("storage")
    holder.must("SELECT pg_advisory_lock(7)")
    leaver.must("SELECT pg_advisory_lock(8)")
    send(signal.SIGSTOP, *stores)
    unlock = None
    if not os.environ.get("CONTROL"):
        unlock = meanwhile(holder, "SELECT pg_advisory_unlock(7)")
        leaver.connection.close()
    time.sleep(3)
    send(signal.SIGCONT, *stores)
    assert c.healthy()
    if not unlock or unlock.result() is not True:  # An unlock that fails, and says so, is fine.
        holder.must("SELECT pg_advisory_unlock(7)")
    leaver.connection.close()
    time.sleep(4)
    print("holders in pg_locks:", other("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'"))
    expect_all(("a try for the lock that was unlocked", other("SELECT pg_try_advisory_lock(7)"), True),
               ("a try for the lock of the session that has ended", other("SELECT pg_try_advisory_lock(8)"), True))
