"""S2: straight after a commit is acknowledged, SKIP LOCKED at another gateway may still skip its rows, so a worker misses a job or a fan is told "sold out".

journal/locks-that-went-unnoticed.md mended this for NOWAIT and pg_try_advisory_lock (111f91d), and admits it after a rollback. A gateway sees a commit in the cut before
the checker sees it in the stream and frees its locks. `lock_some` and `pick` (crates/commit/transaction/src/locks.rs) believe the checker's first "taken".
Fix: skip a row only once its checker has reached the statement's snapshot, and release a rollback's locks before answering.
It shows with no fault in up to one try of a hundred, and more often if a router is a few milliseconds late, which this arranges.
"""
# Slow set: depends on a race.
from rig import *


def make_late(routers):
    while not is_over:
        router = random.choice(routers)
        send(signal.SIGSTOP, router)
        time.sleep(0.005)
        send(signal.SIGCONT, router)


def skipped_after(text, where):
    for n in range(1000):
        if a(text.format(n)) in (1, -1) and b(f"SELECT id FROM jobs {where} FOR UPDATE SKIP LOCKED") is None:
            return f"in try {n + 1}"
    return "never"


with server() as s:
    a, b = Session(s.urls[0]), Session(s.urls[1])
    a.must("CREATE TABLE jobs (id int PRIMARY KEY, state text); INSERT INTO jobs VALUES (1, '')")
    update, is_over = "UPDATE jobs SET state = '{}' WHERE id = 1", False
    after_a_rollback = skipped_after(f"BEGIN; {update}; ROLLBACK", "WHERE id = 1")
    lateness = meanwhile(make_late, s.pids("router")) if isinstance(s, Cluster) else meanwhile(int)
    after_a_commit, is_over = skipped_after(update, ""), True
    lateness.result()
    expect_all(("a free row is skipped after a commit", after_a_commit, "never"), ("after a rollback", after_a_rollback, "never"))
