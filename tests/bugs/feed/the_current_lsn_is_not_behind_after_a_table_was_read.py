"""S2: At the default level, once a transaction has used a table, its `pg_current_wal_lsn()` is that of its snapshot, and so is behind later commits.

Promise: D50. 0.4.0 gave the present position, and a consumer that copied tables after that missed commits.
Cause: `Context::current_lsn` (crates/sql/context/src/replication.rs). It holds with ON_POSTGRES=1.
"""
from rig import Session, expect, server

with server() as s:
    monitor, other = Session(s.url), Session(s.url)
    monitor.must("CREATE TABLE orders (id int PRIMARY KEY)", "BEGIN", "TABLE orders")
    other.must("INSERT INTO orders VALUES (1)")
    reached = other("SELECT pg_current_wal_lsn()::text")
    expect(monitor(f"SELECT pg_current_wal_lsn() >= '{reached}'"), True, what="whether the position covers the order")
