"""S2: A cursor that reads through a stable function still shows rows that were committed after its DECLARE, if `pg_current_wal_lsn()` is called before its first FETCH.

Promise: D50 (PostgreSQL's answers). No fault. 0.4.0 does not have the bug.
Cause: `newest_possible_snapshot` (crates/commit/transaction/src/state/refresh.rs, 29a53444) moves the snapshot unless a table has been used, and a function uses its tables only once it runs.
Seen 3 of 3 on 2b2d79ac. It holds with ON_POSTGRES=1, and with CONTROL=1, which leaves the call out.
"""
import os

from rig import Session, expect, server

with server() as s:
    reader, other = Session(s.url), Session(s.url)
    other.must("CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (1)",
               "CREATE FUNCTION all_orders() RETURNS SETOF int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN QUERY TABLE orders; END'")
    reader.must("BEGIN", "DECLARE early CURSOR FOR SELECT * FROM all_orders()")
    other.must("DELETE FROM orders; INSERT INTO orders VALUES (2)")
    reader.must("SELECT now()" if os.environ.get("CONTROL") else "SELECT pg_current_wal_lsn()")
    expect(reader.rows("FETCH ALL early"), [(1,)], what="the cursor's rows")
