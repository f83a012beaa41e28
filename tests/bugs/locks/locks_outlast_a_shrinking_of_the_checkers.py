"""S2: every `scale` to fewer checkers silently frees a part of all row locks, with no fault, so SKIP LOCKED gives a second worker the jobs that the first holds.

docs/isolation.md says that only a fault takes a lock away. docs/promises.md has this as "not shown" (17 of 288), and blames an overloaded machine. But it happens each time, to the same keys.
By reading: `reshape_seats` (crates/operate/placement/src/groups.rs) redraws all seats, and a checker that is left with none is neither draining nor seated. So `is_planned` in
crates/commit/checker/src/lock_transfer.rs, `expect_locks`, takes it for failed, and its heirs throw away the locks that it sends. The test in session/tests/locks.rs drains by hand.
Fix: have the topology say that a change of seats was planned, and do not guess it.
"""
# Slow set: judges a time.
from rig import *

with cluster(checkers=4) as c:
    worker, rival = Session(c.urls[0]), Session(c.urls[1])
    worker.must("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(1, 100)")
    cases = []
    for checkers in 2, 1:
        worker.must("BEGIN; SELECT FROM jobs FOR UPDATE")
        time.sleep(2)
        before = rival("SELECT count(*) FROM (SELECT FROM jobs FOR UPDATE SKIP LOCKED) taken")
        assert before == 0, "locks were lost beforehand, so the machine is too busy"
        assert c.do("scale", f"--checkers={checkers}").returncode == 0
        cases += [(f"locked jobs that a rival took, at {checkers} checkers", rival("SELECT count(*) FROM (SELECT FROM jobs FOR UPDATE SKIP LOCKED) taken"), 0),
                  ("the holder's COMMIT", worker("COMMIT"), -1)]
    expect_all(*cases)
