"""S2: A cursor shows rows that were committed after its DECLARE, and lacks those deleted since, if `pg_current_wal_lsn()` is called before its first FETCH.

Promise: D50 (PostgreSQL's answers). There a cursor keeps the snapshot of its DECLARE at every level. No fault. 0.4.0 does not have the bug.
Cause: `newest_possible_snapshot` (crates/commit/transaction/src/state/refresh.rs, 4f3869f1) moves the snapshot under a cursor that has read nothing yet.
Seen 3 of 3 on 4f3869f1. It holds with ON_POSTGRES=1, and with CONTROL=1, which leaves the call out.
"""
import os

from rig import Session, expect, server

with server() as s:
    reader, other = Session(s.url), Session(s.url)
    other.must("CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (1)")
    reader.must("BEGIN", "DECLARE early CURSOR FOR SELECT id FROM orders")
    other.must("DELETE FROM orders; INSERT INTO orders VALUES (2)")
    reader.must("SELECT now()" if os.environ.get("CONTROL") else "SELECT pg_current_wal_lsn()")
    expect(reader.rows("FETCH ALL early"), [(1,)], what="the cursor's rows")
