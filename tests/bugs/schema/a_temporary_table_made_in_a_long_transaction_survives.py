"""S1: A healthy session loses its temporary tables, with their committed rows, if it made the first in a transaction of over five minutes.

Every later statement gets 55000. `lease_part` (crates/sql/executor/src/services/leases.rs) dates the lease from the transaction's
snapshot, and `renew` cannot see it until the commit. So it is born expired, and `reclaim_abandoned` takes it, without asking who holds
it, unless the next renewal comes first. Date the lease at the commit. A lease lasts 300 s, so this takes nearly six minutes.
"""
# Slow set: takes long.
from rig import *

with server() as s:
    sessions = [Session(s.urls[number % 2]) for number in range(3)]
    for session in sessions:
        session.must("BEGIN", "CREATE TEMP TABLE work AS SELECT 1 AS n")
    for _ in range(30):
        time.sleep(10)
        for session in sessions:
            session.must("SELECT count(*) FROM work")
    for session in sessions:
        time.sleep(4)
        session.must("COMMIT")
    time.sleep(32)
    expect([session("SELECT count(*) FROM work") for session in sessions], [1, 1, 1], what="the rows of each session")
