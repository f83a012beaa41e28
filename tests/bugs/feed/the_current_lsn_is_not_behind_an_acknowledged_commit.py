"""S2: In an open transaction at the default level, `pg_current_wal_lsn()` is behind acknowledged commits, so a consumer that lacks them seems to have caught up.

The slots' own positions are live there. So a slot can also be ahead of the "current" position, and advancing it to that position fails.
Any driver that is not in autocommit gets this from its second statement on. Promise: D50 (PostgreSQL's answers).
0.4.0 does not have the bug. Cause: `Context::current_lsn` (crates/sql/context/src/replication.rs, ce006a9a) gives the snapshot's position.
docs/replication.md says so, but not what follows from it.
Seen 3 of 3 on a4888201. Control: it holds with ON_POSTGRES=1.
"""
import time

from rig import Session, expect_all, server

ADVANCE = "SELECT count(pg_replication_slot_advance('feed', pg_current_wal_lsn()))"
LAG = "SELECT sign(pg_current_wal_lsn() - confirmed_flush_lsn)::int FROM pg_replication_slots"

with server() as s:
    monitor, other = Session(s.url), Session(s.url)
    other.must("CREATE TABLE orders (id int PRIMARY KEY)", "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
    monitor.must("BEGIN", LAG)
    other.must("INSERT INTO orders VALUES (1)", ADVANCE, "INSERT INTO orders VALUES (2)")
    time.sleep(1)
    expect_all(("the sign of the lag of a slot that lacks order 2", monitor(LAG), 1),
               ("advancing the slot to the current position", monitor(ADVANCE), 1))
