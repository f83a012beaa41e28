"""S2: a transaction that only locks commits though it lost its FOR SHARE to a rival's FOR UPDATE, if it has since upgraded that lock.

docs/isolation.md: after a fault has taken its lock, "a transaction that has written nothing then fails at COMMIT with 40001".
Cause: `Claims::confirm` (crates/commit/checker/src/claims.rs) asks only whether the transaction is in the key's queue now. The upgrade has put it there anew.
Fix: have a claim say which keys it believes that it holds, and refuse it if the checker knows nothing of them.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _sessions import *

with cluster() as c:
    a, b = sessions(c, 2)
    a.must("CREATE TABLE jobs (id int PRIMARY KEY)", "INSERT INTO jobs VALUES (1)")
    b.must("SELECT * FROM jobs")
    a.must("BEGIN", "SELECT * FROM jobs WHERE id = 1 FOR SHARE")
    gateway = c.pids("gateway")[0]
    send(signal.SIGSTOP, gateway)
    try:
        b.must("BEGIN")
        second = within(4, meanwhile(b, "SELECT id FROM jobs WHERE id = 1 FOR UPDATE")) == 1 and commits(b)
    finally:
        send(signal.SIGCONT, gateway)
    time.sleep(0.5)
    a("SELECT id FROM jobs WHERE id = 1 FOR UPDATE")
    if second and commits(a):
        raise Bug("a rival held the row FOR UPDATE in the middle of a FOR SHARE, and both committed")
