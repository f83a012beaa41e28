"""S5: While the journals stall for a quarter of a second, a block unlocks an advisory lock in a statement that fails. It then gets 55000, "an advisory lock was lost", when it takes that lock again.

Promises: D30 (a lock is lost only after 15 s out of touch, and a free lock is granted), B8. Its gateway was never out of touch, and nobody else asked for the lock.
Cause: since 0d212d81 `remove_rows` stops waiting after an error, and marks the entry `is_kept`. The removal then commits, and the session takes its own removal for a loss.
Possible fix: an open block waits for the removal to its end, as it did before.
Seen in 4 runs of 4, in 15 of 21 takings. A regression of 0d212d81: the binary before it and 0.4.0 hold. CONTROL=1 pauses nothing, and holds.
"""
# Slow set: depends on a race.
import os
import signal
import time
from concurrent.futures import wait

from rig import Session, cluster, expect_all, meanwhile, send

with cluster() as c:
    cases = []
    Session(c.url).must("CREATE TABLE zero AS SELECT 0 AS n")
    for key, (then, wanted) in enumerate([("SELECT pg_try_advisory_lock({})", True), ("INSERT INTO zero VALUES (0); COMMIT", -1)] * 6):
        job, journals = Session(c.url), [] if os.environ.get("CONTROL") else c.pids("journal")
        job.must(f"SELECT pg_advisory_lock({key})", "BEGIN", "TABLE zero", "SAVEPOINT attempt")
        send(signal.SIGSTOP, *journals)
        failed = meanwhile(job, f"SELECT pg_advisory_unlock({key}), 1 / n FROM zero LIMIT 1")
        wait([failed], 0.5)
        send(signal.SIGCONT, *journals)
        assert failed.result(30) in ("22012", "40001")
        assert c.healthy()
        time.sleep(0.2)
        job.must("ROLLBACK TO attempt")
        cases.append((then.format(key), job(then.format(key)), wanted, "40001"))
        job.connection.close()
    expect_all(*cases)
