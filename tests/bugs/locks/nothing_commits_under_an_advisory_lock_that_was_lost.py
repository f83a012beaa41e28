"""S2: a session whose advisory lock has gone to another commits its writes all the same, if it unlocks before its COMMIT or locks once more.

docs/promises.md: "A session loses its lock only after 15 s, and then commits nothing under it."
Cause: `Locks::fence` (crates/sql/executor/src/services/advisory.rs) checks only the locks whose count is above zero at COMMIT, though one that is
unlocked in a transaction is held until that ends. And `Locks::take` takes a lost lock again without a word, though its count says that it is held.
Fix: fence every lock that was held at any time in the transaction, and fail a `take` that finds a counted lock not to be its own.
"""
# Slow set: takes long.
from rig import *

with cluster() as c:
    unlocking, relocking, rival = Session(c.urls[0]), Session(c.urls[0]), Session(c.urls[1])
    rival.must("CREATE TABLE turns (who text)")
    unlocking.must("SELECT pg_advisory_lock(1)")
    relocking.must("SELECT pg_advisory_lock(2)")
    gateway = c.pids("gateway")[0]
    send(signal.SIGSTOP, gateway)
    try:
        meanwhile(rival.must, "SELECT pg_advisory_lock(1)", "SELECT pg_advisory_lock(2)", "INSERT INTO turns VALUES ('rival')",
                  "SELECT pg_advisory_unlock(2)").result(40)
    finally:
        send(signal.SIGCONT, gateway)
    assert c.healthy()
    unlocking("BEGIN; INSERT INTO turns VALUES ('unlocking'); SELECT pg_advisory_unlock(1); COMMIT")
    if relocking("SELECT pg_advisory_lock(2)") == "":
        relocking("INSERT INTO turns VALUES ('relocking')")
    expect(rival.rows("SELECT who FROM turns ORDER BY who"), [("rival",)], what="who has committed since the rival got the locks")
