"""S5: A checker that stalls twice for 180 ms loses its locks, and so do their transactions, which get 40001 at COMMIT. (At 421e5d61.)

On 5f342bb5 they committed. docs/isolation.md lets a lock go when its checker fails, and this one is alive.

Cause: the sequencer takes it for one whose machine loses packets, and does not name it among those that hand over their locks.
"""
# Slow set: judges a time.
from rig import *

with cluster() as c:
    session = Session(c.url)
    session.must("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    for _ in range(3):
        seated = [it["pid"] for it in c.processes("checker") if it["metrics"]["checker_seats"]]
        session.must("BEGIN", "SELECT * FROM t WHERE id = 1 FOR UPDATE")
        for _ in range(2):
            began = time.monotonic()
            send(signal.SIGSTOP, *seated)
            time.sleep(0.18)
            send(signal.SIGCONT, *seated)
            assert time.monotonic() - began < 0.19, "this machine is too busy"
            time.sleep(0.1)
        time.sleep(0.3)
        expect(session("COMMIT"), -1, what="COMMIT")
        time.sleep(2.5)
