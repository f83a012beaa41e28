"""S4: A transaction that updates a counter and then takes a free advisory lock hangs for as long as the counter's row is locked, despite `lock_timeout`.

Even `pg_try_advisory_xact_lock` hangs. It takes no fault: only that a delta of this gateway thread has met a lock in that table in the
last 10 s, as when a client tries again after a 55P03. With a timeout of 15 ms, such waits were seen to last ten minutes.

Promise: D114 (each wait for a lock heeds `lock_timeout`).
Cause: crates/sql/context/src/services/advisory.rs, line 282, calls `Transaction::lock` with `Wait::Forever` for a key that it has been
granted already. But `lock` (crates/commit/transaction/src/locks.rs) first queues for the rows of earlier deltas, with that same wait.
It showed in 3 of 3 runs. Control: ON_POSTGRES=1 ends with 0, and so does CONTROL=1, which leaves the advisory lock out.
"""
# Expected to fail until its bug is fixed.
from rig import *

CALLS = ["abs"] if os.environ.get("CONTROL") else ["pg_advisory_xact_lock", "pg_advisory_xact_lock_shared", "pg_try_advisory_xact_lock"]

with server() as s:
    holder, waiter, cases = Session(s.urls[0]), Session(s.urls[1]), []
    holder.must("CREATE TABLE stock (id int PRIMARY KEY, n int)", "INSERT INTO stock VALUES (1, 100)")
    waiter.must("SET lock_timeout = 100")
    for call in CALLS:
        holder.must("BEGIN", "SELECT * FROM stock FOR UPDATE")
        for attempt in 1, 2:
            answer = meanwhile(waiter, f"UPDATE stock SET n = n - 1 WHERE id = 1; SELECT {call}(7)")
            with contextlib.suppress(TimeoutError):
                answer.result(4)
            cases.append((f"{call}, try {attempt}", answer.result() if answer.done() else "still waiting after 4 s", "55P03"))
            if not answer.done():
                break
        holder.must("ROLLBACK")
        answer.result(20)
    expect_all(*cases)
