"""S5: On a demoted primary `pg_advisory_unlock` returns true, but after `demote --undo` the lock stays taken for about 15 s, with no holder.

Promises: D233 ("is free when its unlock ends"), D30 ("a free lock is granted"), D357. `DISCARD ALL` and a session's end do the same.
Cause, probably: the commit that deletes the lock's row gets 25006, the client is not told, and it is not tried again at the undo.
Seen: in every run. 0.4.0 has it too. Control: CONTROL=1 unlocks after the undo, and holds.
"""
# Slow set: takes long.
from _standby import pair
from rig import *

with pair() as p:
    holder, other = Session(p.primary.urls[0]), Session(p.primary.urls[1])
    holder.must("SELECT pg_advisory_lock(7)")
    p.start("backup")
    p.start("restore")
    p.await_standby()
    p.primary.do("demote", "--to", p.archive).check_returncode()
    is_unlocked = not os.environ.get("CONTROL") and holder("SELECT pg_advisory_unlock(7)") is True
    p.primary.do("demote", "--undo").check_returncode()
    time.sleep(1)
    if not is_unlocked:
        holder.must("SELECT pg_advisory_unlock(7)")
    time.sleep(2)
    expect(other("SELECT pg_try_advisory_lock(7)"), True, what="a try for the unlocked lock, 3 s after the undo")
