"""S5: A session loses its advisory lock after its gateway has been out of touch for 12 to 15 s, where 15 s are promised. It commits nothing afterwards.

Promises: D30 ("loses its advisory lock only after 15 s out of touch"), and docs/sql/advisory-locks.md ("its sessions keep their locks for 15 s").
A client that counts on that time, for work outside the database, overlaps with the next holder.

Cause: context/src/services/advisory.rs counts `LEASE_EPOCHS` (15,000) from the last heartbeat, which may be `HEARTBEAT_EVERY` (3 s) old when the
gateway falls silent. The lease would have to be longer by that much.

It showed in every run, and 0.4.0 has it too. With CONTROL=1 the pause is 11 s, and the lock is kept.
"""
# Slow set: takes long, judges a time.
from rig import *

PAUSE = 11 if os.environ.get("CONTROL") else 14.4

with cluster() as c:
    holder, other = Session(c.urls[0]), Session(c.urls[1])
    other.must("CREATE TABLE t (k int)")
    gateway = c.pids("gateway")[0]
    holder.must("SELECT pg_advisory_lock(0)")
    # A lock is renewed when it is taken, and then at its gateway's beat, which nobody can see. So several phases are tried.
    for phase in range(3):
        time.sleep(phase + 1.5)
        send(signal.SIGSTOP, gateway)
        began, taken = time.monotonic(), None
        while not taken and time.monotonic() - began < PAUSE:
            if other("SELECT pg_try_advisory_xact_lock(0)") is True:
                taken = time.monotonic() - began
            time.sleep(0.05)
        send(signal.SIGCONT, gateway)
        assert c.healthy()
        if taken and taken < 14.5:
            raise Bug(f"another session got the lock {taken:.1f} s into the pause. The holder's next write got {holder('INSERT INTO t VALUES (1)')!r}")
