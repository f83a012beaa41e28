"""S2: A transaction takes a row FOR UPDATE and commits while another holds it by an UPDATE, and then that one commits too.

docs/isolation.md: one that has written "fails if a rival has committed first, with a write of that row or under FOR UPDATE of it".
The recorder saw it once with no fault at all, during `scale` (1 of 37,401 checks). Here a stalled gateway loses the lock instead.
A rival that only locks commits nothing (`make_attempts`, crates/commit/transaction/src/commit.rs), so the writer's check finds nothing.
And `confirm_locks` (crates/commit/transaction/src/locks/lost.rs) asks only about *promised* locks, which an UPDATE's are not. So it is not
enough to confirm those at every commit. Have the checker refuse an attempt that no longer has its claims, or have a lock-only commit leave a `Touch`.
"""
# Expected to fail until its bug is fixed.
from rig import *

with cluster() as c:
    writer, locker = Session(c.urls[0]), Session(c.urls[1])
    writer.must("CREATE TABLE seats (id int PRIMARY KEY, fan text)", "INSERT INTO seats VALUES (1, NULL)")
    locker.must("SELECT * FROM seats")
    gateway = next(it["pid"] for it in c.processes("gateway") if it["url"] == c.urls[0])
    writer.must("BEGIN", "UPDATE seats SET fan = 'Ann' WHERE id = 1")
    send(signal.SIGSTOP, gateway)
    try:
        locker.must("BEGIN", "SET lock_timeout = '4s'")
        has_committed = locker("SELECT id FROM seats WHERE id = 1 FOR UPDATE") == 1 and locker("COMMIT") == -1
    finally:
        send(signal.SIGCONT, gateway)
    time.sleep(0.5)
    if has_committed and writer("COMMIT") == -1:
        raise Bug("both holders of the row's lock have committed")
