"""S2: In a transaction that has taken an advisory lock, `pg_current_wal_lsn()` is still behind acknowledged commits.

It has written and read nothing, so none of the exceptions in docs/replication.md applies. Promise: D50. No fault. 0.4.0 does not have the bug.
Cause, by reading: `newest_possible_snapshot` (crates/commit/transaction/src/state/refresh.rs, 4f3869f1) seems to count the lock as a change.
Seen 3 of 3 on 4f3869f1. It holds with ON_POSTGRES=1, and with CONTROL=1, where the lock is the session's.
"""
import os

from rig import Session, expect, server

with server() as s:
    monitor, other = Session(s.url), Session(s.url)
    other.must("CREATE TABLE orders (id int PRIMARY KEY)")
    monitor.must("BEGIN", "SELECT pg_advisory_lock(1)" if os.environ.get("CONTROL") else "SELECT pg_advisory_xact_lock(1)", "SELECT pg_current_wal_lsn()")
    other.must("INSERT INTO orders VALUES (1)")
    earlier = other("SELECT pg_current_wal_lsn()")
    expect(monitor(f"SELECT pg_current_wal_lsn() >= '{earlier}'"), True, what="whether the position has passed the order")
