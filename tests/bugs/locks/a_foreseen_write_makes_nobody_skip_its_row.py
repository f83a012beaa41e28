"""S2: after a plain SELECT that is usually followed by an UPDATE of its row, another's SKIP LOCKED passes over that row for a moment, though nobody has locked it.

Seen at fce66e0.
Cause: the gateway foresees the write and has it checked ahead (crates/commit/transaction/src/predict.rs). The checker takes
that intent for a commit under way, and so calls the row busy.
Fix: have SKIP LOCKED and NOWAIT revoke an intent that is only foreseen.
"""
# Slow set: depends on a race.
from rig import *

with server() as s:
    a, b = Session(s.url), Session(s.url)
    a.connection.prepare_threshold = 0
    a.must("CREATE TABLE jobs (id int PRIMARY KEY, n int)", "INSERT INTO jobs SELECT generate_series(1, 5000), 0")
    for job in range(1, 5001):
        a.must("BEGIN")
        a.connection.execute("SELECT n FROM jobs WHERE id = %s", [job], prepare=True)
        if job % 100:
            a.connection.execute("UPDATE jobs SET n = 1 WHERE id = %s", [job], prepare=True)
        else:
            expect(b("SELECT id FROM jobs WHERE id = %s FOR UPDATE SKIP LOCKED", [job]), job, what="the job that was only read")
        a.must("COMMIT")
