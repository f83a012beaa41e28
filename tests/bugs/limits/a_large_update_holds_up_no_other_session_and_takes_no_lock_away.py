"""S4: An UPDATE of two unique columns in 900,000 rows stops all other sessions of its thread for 3.5 to 4.6 s. One of those loses its FOR UPDATE lock: the rival who waited gets the seat, and the holder's COMMIT gets 40001.

There is no fault, and the UPDATE uses no table of theirs. With one unique column and 600,000 rows the longest stop is half a second, and the lock is lost too.

Promise: B6 (a read waits at most 2 s), D27 (only a fault takes a lock away), and docs/limits.md ("a long statement yields its thread every quarter of a millisecond").

Cause: several passes over all of a statement's keys have no checkpoint. A thread that is kept for 400 ms renews no lease, so the checker takes its holders for dead.
`perf` shows two such stretches:
1. 0.5 to 1.1 s in `Transaction::get_likely_absent` (crates/commit/transaction/src/state/absence.rs) and `write_part` (crates/sql/executor/src/write/apply.rs).
2. 3.5 s of searching and removing in B-trees, when the statement has outgrown an ordinary write and is undone for a rewrite. By reading, that is `Writes::undo_to`
   (state/buffer.rs), with `stop_relying_since` and `leave_if` (locks/queue_entries.rs).
Fix: run those passes `in_turns`, as a commit's are. To renew leases from a thread that runs no statement would also cover the passes that nobody has found yet.

Seen 2 of 2, and the lost lock in 3 of 3 more runs of the smaller form, which 0.4.1 fails too. It holds with ON_POSTGRES=1, and with CONTROL=1, which updates 20,000 rows at a time.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, takes gigabytes, judges a time.
from rig import *

ROWS = 900_000
PIECE = 20_000 if os.environ.get("CONTROL") else ROWS

with server(gateway_threads=1, gateway_memory=8192) as c:
    migration, buyer, rival, watcher = Session(c.url), Session(c.url), Session(c.urls[1]), Session(c.url)
    migration.must("CREATE TABLE seats (id int PRIMARY KEY, buyer text)", "INSERT INTO seats VALUES (1)",
                   "CREATE TABLE accounts (id int PRIMARY KEY, email text UNIQUE, login text UNIQUE)",
                   f"INSERT INTO accounts SELECT n, 'Fan' || n || '@Example.com', 'Fan' || n FROM generate_series(1, {ROWS}) n")
    buyer.must("BEGIN", "SELECT FROM seats WHERE id = 1 FOR UPDATE")
    second = rival.waiting("UPDATE seats SET buyer = 'second' WHERE id = 1 AND buyer IS NULL")
    assert not second.done(), "the rival does not wait"

    migrated = meanwhile(lambda: [migration(f"UPDATE accounts SET email = lower(email), login = lower(login) WHERE id > {first} AND id <= {first + PIECE}")
                                  for first in range(0, ROWS, PIECE)])
    pauses = []
    while not migrated.done():
        began = time.monotonic()
        watcher("SELECT id FROM seats WHERE id = 1")
        pauses.append(round(time.monotonic() - began, 2))
        time.sleep(0.01)
    assert set(migrated.result()) == {PIECE}, (migrated.result(), migration.complaint)
    print(f"the longest reads of one row took {sorted(pauses)[-4:]} s")
    expect_all(("each read ended within 2.5 s", max(pauses) < 2.5, True), ("the rival still waits", not second.done(), True),
               ("the holder's purchase", buyer("UPDATE seats SET buyer = 'first' WHERE id = 1"), 1), ("its COMMIT", buyer("COMMIT"), -1),
               ("the seat's buyer", watcher("SELECT buyer FROM seats"), "first"))
