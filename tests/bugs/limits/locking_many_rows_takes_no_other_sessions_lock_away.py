"""S4: SELECT … FOR UPDATE of 800,000 rows keeps its gateway's thread for over a second of processor time at a stretch, and so does ROLLBACK TO a savepoint from before it. Each time, another session of that thread loses its lock on a row of another table.

There is no fault, and the count is well below the 2,097,152 locks that a transaction may hold. The stretches grow with the rows: 0.3 and 0.5 s at 200,000.

Promise: D27 (only a fault takes a lock away), and docs/limits.md ("a long statement yields its thread every quarter of a millisecond").

Cause (read): the passes over all of a statement's keys in `Transaction::lock`, `still_to_request` and `enter_queues` have no checkpoint, and neither have `stop_relying_since`
and `leave_if`, which `rollback_to` calls (crates/commit/transaction/src/locks.rs and locks/queue_entries.rs). A thread that is kept so long renews no lease.
Fix: run those passes `in_turns`, or renew the leases from a thread that runs no statement.

Seen 2 of 2, and 0.4.1 has it too (1 of 1). It holds with ON_POSTGRES=1, and with CONTROL=1, which locks the same rows 10,000 at a time and rolls them back so too.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, takes gigabytes, judges a time.
from rig import *

ROWS = 800_000
PIECE = 10_000 if os.environ.get("CONTROL") else ROWS
STARTS = range(0, ROWS, PIECE)

with server(gateway_threads=1, gateway_memory=8192, journals=1, checkers=1) as c:
    batch = Session(c.url)
    batch.must("CREATE TABLE seats (id int PRIMARY KEY, buyer text)", "INSERT INTO seats VALUES (1), (2)", "CREATE TABLE accounts (id int PRIMARY KEY)",
               f"INSERT INTO accounts SELECT generate_series(1, {ROWS})", "BEGIN")

    def beside(seat, statements):
        """Who gets a seat that one buyer has locked and another waits for, while the statements run."""
        buyer, rival = Session(c.url), Session(c.urls[1])
        buyer.must("BEGIN", f"SELECT FROM seats WHERE id = {seat} FOR UPDATE")
        second = rival.waiting(f"UPDATE seats SET buyer = 'second' WHERE id = {seat} AND buyer IS NULL")
        assert not second.done(), "the rival does not wait"
        batch.must(*statements)
        time.sleep(0.5)
        buyer(f"UPDATE seats SET buyer = 'first' WHERE id = {seat}")
        buyer("COMMIT")
        second.result(30)
        return rival(f"SELECT buyer FROM seats WHERE id = {seat}")

    locking = [text for n in STARTS for text in (f"SAVEPOINT s{n}", f"SELECT count(*) FROM (SELECT FROM accounts WHERE id > {n} AND id <= {n + PIECE} FOR UPDATE) locked")]
    expect_all(("the seat's buyer beside FOR UPDATE", beside(1, locking), "first"),
               ("the seat's buyer beside ROLLBACK TO", beside(2, [f"ROLLBACK TO s{n}" for n in reversed(STARTS)]), "first"))
