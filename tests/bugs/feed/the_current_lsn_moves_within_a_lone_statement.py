"""S2: in a statement outside a transaction block, `pg_current_wal_lsn()` stands still, and is behind commits that were acknowledged before the call.

A routine that measures the rate of writes gets 0, and one that waits for a position never ends.
Promises: D50, and docs/replication.md ("is after every acknowledged commit"). No fault. 0.4.0 does not have the bug.
Cause: `Context::current_lsn` (crates/sql/context/src/replication.rs) gives the snapshot if `is_alone`, even to a routine's later statements, or after a wait.
Seen 3 of 3 on 2944c5fe. It holds with ON_POSTGRES=1.
"""
import time

from rig import Session, expect, meanwhile, server

with server(gateways=1) as c:
    shop, watcher = Session(c.url), Session(c.url)
    shop.must("CREATE TABLE orders (id int)", "SELECT pg_advisory_lock(1)",
              """CREATE FUNCTION has_moved() RETURNS boolean LANGUAGE plpgsql AS
                 'DECLARE was pg_lsn := pg_current_wal_lsn(); BEGIN PERFORM pg_advisory_lock(1); RETURN pg_current_wal_lsn() > was; END'""")
    answer = meanwhile(watcher, "SELECT has_moved()")
    while not answer.done() and shop("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted") != 1:
        time.sleep(0.05)
    shop.must("INSERT INTO orders VALUES (1)", "SELECT pg_advisory_unlock(1)")
    expect(answer.result(30), True, what="whether the position has passed a commit")
