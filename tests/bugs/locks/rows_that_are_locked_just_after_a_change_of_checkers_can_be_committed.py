"""S5: a transaction that has only locked rows fails with 40001, "snapshot too old", if `scale` changed the checkers after it took its snapshot and before it took its locks.

Seen on 782cca0b by the promise check, with seed 769971111 and no fault: 3 of 27 times, for a statement that took seconds to lock 12,000 rows.
docs/isolation.md says that such a transaction is spared.
Cause: a new checker knows one second of its keys' history, and older history is handed over only with a lock. Nothing is confirmed before
the first lock (crates/commit/transaction/src/state/long_holders.rs), and storage never vouches for a locked row (`reread.rs`).
Fix: let storage vouch for such a row, if it can tell that the row has not been written since the snapshot.
"""
# Slow set: takes long.
from rig import *

with cluster(checkers=2) as c:
    late, slow = Session(c.urls[0]), Session(c.urls[0])
    late.must("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(1, 200)")
    late.must("BEGIN", "SELECT FROM jobs WHERE id = 1")
    slow.must("BEGIN")
    locking = slow.waiting("SELECT id FROM jobs WHERE id > 100 AND (SELECT pg_sleep(8)) IS NOT NULL ORDER BY id FOR UPDATE", 2)
    assert c.do("scale", "--checkers=3").returncode == 0
    expect_all(("a later statement", [late("SELECT id FROM jobs WHERE id <= 100 ORDER BY id FOR UPDATE"), late("COMMIT")], [1, -1]),
               ("a slow statement", [locking.result(30), slow("COMMIT")], [101, -1]))
