"""S5: a serializable transaction that is sent as one query still gives up with 40001 if the row that it reads is kept busy by a worker that uses `NOWAIT` or `SKIP LOCKED`.

0.4.0 has the bug too, with any worker: 6dd248d7 mended it only for workers that wait.
Promise: D36 (with no fault and no overload, such a transaction never needs a retry).
Cause, from reading: a turn at a row is a hint, which those two ignore. `Losses::note` (crates/commit/transaction/src/locks/turn.rs) goes on to
a turn at the table only after a loss at a new row, so one that always loses at the same row never gets it.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1, and with CONTROL=1, where the worker uses a plain `FOR UPDATE`.
"""
# Slow set: takes long, depends on a race.
from _sessions import *

with server() as s:
    (report, worker), cases = sessions(s, 2), []
    report.must("CREATE TABLE stock (id int PRIMARY KEY, n int)", "INSERT INTO stock VALUES (1, 0)", "CREATE TABLE sums (n bigint)",
                "SET default_transaction_isolation = serializable")
    for option in [""] if os.environ.get("CONTROL") else ["NOWAIT", "SKIP LOCKED"]:
        answer = meanwhile(report, "INSERT INTO sums SELECT sum(n) FROM stock; SELECT 1 FROM pg_sleep(0.1)")
        while not answer.done():
            worker.must("BEGIN", f"SELECT FROM stock WHERE id = 1 FOR UPDATE {option}", "UPDATE stock SET n = n + 1 WHERE id = 1", "COMMIT")
        cases.append((f"the report beside FOR UPDATE {option}", answer.result(), 1))
    expect_all(*cases)
