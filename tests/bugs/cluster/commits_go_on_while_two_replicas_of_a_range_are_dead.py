"""S4: Two dead replicas of one range stop all commits, although the journals have every write.

The sequencer took their silence for lag, and throttled the range.
"""
# Slow set: judges a time.
import time

from _machines import THREE, fleet
from rig import Session, expect, expect_all

with fleet(*(roles.replace(", storage = 1", "") for roles in THREE), *["storage = 1"] * 3) as f:
    session = Session(f[0].url)
    session.must("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
    f[3].kill()
    f[4].kill()
    commits, longest, end = 0, 0, time.monotonic() + 8
    while (began := time.monotonic()) < end:
        expect(session("UPDATE t SET n = n + 1"), 1, what="an update")
        commits, longest = commits + 1, max(longest, time.monotonic() - began)
    # The two must get all that they missed from the journals.
    f[5].wipe()
    for machine in f.machines[3:]:
        machine.start()
    expect_all(("whether it is healthy again", f.healthy(), True), ("the count", session("SELECT n FROM t"), commits),
               ("whether each commit took under a second", longest < 1, True), ("verify", f[0].do("verify").returncode, 0))
