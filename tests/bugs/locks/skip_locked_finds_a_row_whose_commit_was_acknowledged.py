"""S2: FOR UPDATE SKIP LOCKED passes over a free row whose INSERT has just been acknowledged, so the read is stale (promise 3).

Cause: a gateway acknowledges a commit from the cut, before the checker has seen it and dropped its intents and claims.
`Claims::pick` (crates/commit/checker/src/claims.rs) answers `Busy` for such a key, and `Transaction::lock_some`
(crates/commit/transaction/src/locks.rs) takes that as final. NOWAIT has a guard for this very case (`may_be_stale` in
locks/waiting.rs), and SKIP LOCKED has none. A worker that is woken for a job finds no job.
Fix: have the checker hold a `Pick` back until its stream has reached the claim's snapshot.
Shows in about 1 of 100 to 1,000 tries.
"""
# Slow set: takes long, depends on a race.
from rig import *

with server() as s:
    Session(s.url).must("CREATE TABLE jobs (id int PRIMARY KEY)")
    stop = time.time() + 45

    def work(first):
        a = Session(s.urls[first % 2])
        for job in range(first, 40_000, 4):
            if time.time() > stop:
                return
            a.must(f"INSERT INTO jobs VALUES ({job})")
            if a(f"SELECT id FROM jobs WHERE id = {job} FOR UPDATE SKIP LOCKED") is None:
                return job

    workers = [meanwhile(work, first) for first in range(4)]
    missed = [job for job in (worker.result() for worker in workers) if job is not None]
    expect(missed, [], what="jobs that were committed, locked by nobody, and skipped")
