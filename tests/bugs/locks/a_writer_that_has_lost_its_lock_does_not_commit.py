"""S2: after a gateway stalls for a second, two transactions hold the same row FOR UPDATE at once, and both commit.

docs/promises.md: "Whoever commits has had its locks to itself, even if it wrote nothing."
Cause: `make_attempts` (crates/commit/transaction/src/commit.rs) calls `confirm_locks` only for a transaction that writes nothing, or that
has moved on under READ COMMITTED. A writer relies on its rival's `Touch`, but a rival that only locks commits none.
Fix: confirm promised locks at every commit, beside the check.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _sessions import *

with cluster() as c:
    a, b = sessions(c, 2)
    a.must("CREATE TABLE jobs (id int PRIMARY KEY)", "CREATE TABLE done (job int)", "INSERT INTO jobs VALUES (1)")
    b.must("SELECT * FROM jobs")
    a.must("BEGIN", "SELECT * FROM jobs WHERE id = 1 FOR UPDATE", "INSERT INTO done VALUES (1)")
    gateway = c.pids("gateway")[0]
    send(signal.SIGSTOP, gateway)
    try:
        b.must("BEGIN")
        second = within(4, meanwhile(b, "SELECT id FROM jobs WHERE id = 1 FOR UPDATE")) == 1 and commits(b)
    finally:
        send(signal.SIGCONT, gateway)
    time.sleep(0.5)
    if second and commits(a):
        raise Bug("both holders of the row's lock have committed")
