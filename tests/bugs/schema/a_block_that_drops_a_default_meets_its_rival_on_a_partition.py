"""S2: A block's `DROP DEFAULT` on a parent waits for a partition's open `SET DEFAULT`, commits after it, and leaves that default in force.

It needs a snapshot that cannot move: the block has written, and has read a table that the rival writes.
Promise: D50. 0.4.0 has it too, without the wait. A variant that 10fe3477 misses (crates/sql/ddl/src/overtaken.rs). The cause is not known.
Seen every time. Control: it holds with ON_POSTGRES=1. 40001 would do as well.
"""
from rig import Session, expect, server

with server() as s:
    a, b = Session(s.url), Session(s.urls[1])
    a.must("CREATE TABLE log (i int)", "CREATE TABLE p (id int, n int) PARTITION BY LIST (id)", "CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1)")
    b.must("BEGIN; INSERT INTO log VALUES (1); TABLE log")
    a.must("BEGIN; INSERT INTO log VALUES (2); ALTER TABLE p1 ALTER n SET DEFAULT 4")
    drop = b.waiting("ALTER TABLE p ALTER n DROP DEFAULT")
    a.must("COMMIT")
    if "40001" not in (drop.result(20), b("COMMIT")):
        expect(a("INSERT INTO p1 (id) VALUES (1) RETURNING n"), None, what="the stored default")
