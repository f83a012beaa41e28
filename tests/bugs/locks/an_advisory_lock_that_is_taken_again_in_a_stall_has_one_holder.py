"""S2: While the journals stall for a quarter of a second, a session unlocks an advisory lock in a statement that fails, and takes it again. After the stall another session gets it too.

Promises: D30, D233 (one holder). The first session has been told `true`, and has not unlocked since. Its gateway was never out of touch.
Cause: since 0d212d81, `remove_rows` stops waiting for the removal's commit after an error, although that commit is under way.
In an open block the entry keeps `is_taken`, so `has_already` finds the row still there and says yes, with no write. Then the removal commits.
Possible fix: after a removal in doubt, the next taking must write the row.
Seen in 3 runs of 3. A regression: the binary before 0d212d81 and 0.4.0 held in 3 of 3. After a longer stall the removal does not commit.
CONTROL=1 pauses nothing, and holds.
"""
# Slow set: depends on a race.
import os
import signal
import time
from concurrent.futures import wait

from rig import Session, cluster, expect, meanwhile, send


def again(session, key):
    assert session(f"SELECT pg_advisory_unlock({key}), 1 / n FROM zero") == "22012"
    session.must("ROLLBACK TO attempt")
    return session(f"SELECT pg_try_advisory_lock({key})")


with cluster() as c:
    job, other = Session(c.urls[0]), Session(c.urls[1])
    job.must("CREATE TABLE zero AS SELECT 0 AS n")
    for key in range(6):
        journals = [] if os.environ.get("CONTROL") else c.pids("journal")
        job.must(f"SELECT pg_advisory_lock({key})", "BEGIN", "TABLE zero", "SAVEPOINT attempt")
        send(signal.SIGSTOP, *journals)
        taken = meanwhile(again, job, key)
        wait([taken], 1)
        send(signal.SIGCONT, *journals)
        first = taken.result(30)
        assert c.healthy()
        time.sleep(0.5)
        second = other(f"SELECT pg_try_advisory_lock({key})")
        expect((first, second).count(True), 0, 1, what="the number of sessions that hold the lock")
        job.must("ROLLBACK", "SELECT pg_advisory_unlock_all()")
