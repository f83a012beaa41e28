"""S4: an UPDATE of all 8,000 rows of a busy job queue never ends, while it keeps them all locked. PostgreSQL takes 50 ms.

Cause: when a row that it wants has changed, the whole statement is run again at a newer snapshot (`as_statement`,
crates/sql/session/src/session/run.rs, after `prepare_rerun` in crates/commit/transaction/src/locks.rs), and nothing bounds that. Each run finds
jobs that have come since, of which a worker takes one before the claim arrives. PostgreSQL keeps to the rows of its first snapshot.
Both levels are affected.
Fix: after a few runs, keep newcomers out with a lock on the range or the table, or keep to the first run's rows.
It is a race, which one UPDATE has won after 27 s. So five are made, and each gets 10 s.
"""
# Slow set: takes long, judges a time, depends on a race.
from rig import *
from _sessions import *

with server() as s:
    use_read_committed(s)
    a, stop = Session(s.url), threading.Event()
    a.must("CREATE TABLE jobs (id bigint PRIMARY KEY, priority int)", "INSERT INTO jobs SELECT -n, 0 FROM generate_series(1, 8000) n")

    def work(job):
        worker = Session(s.urls[job % 2])
        while not stop.is_set():
            job += 100
            worker(f"INSERT INTO jobs VALUES ({job}, 0)")
            worker(f"DELETE FROM jobs WHERE id = (SELECT id FROM jobs WHERE id = {job} FOR UPDATE SKIP LOCKED)")

    workers = [meanwhile(work, first) for first in range(12)]
    time.sleep(1)
    a.must("SET statement_timeout = '10s'")
    for priority in range(1, 6):
        updated = a(f"UPDATE jobs SET priority = {priority}")
        if not isinstance(updated, int) and updated != "40001":
            raise Bug(f"the UPDATE gave {updated}: {a.complaint}")
    stop.set()
