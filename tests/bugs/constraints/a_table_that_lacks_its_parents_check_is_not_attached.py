"""S5: a table that lacks its parent's check is attached, and is given the check, where PostgreSQL fails with 42804. No row is wrong.

Promises: D50, D285.
Cause: `inherit_check` in `ddl/src/partition/conform.rs` adds whatever is missing. To reject it would fail migrations that work in 0.4.0.
Seen 3 of 3 on 4663694d. Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect, server

with server() as s:
    session = Session(s.url)
    session.must("CREATE TABLE orders (id int, total int CHECK (total > 0)) PARTITION BY LIST (id)", "CREATE TABLE orders_2 (id int, total int)")
    expect(session("ALTER TABLE orders ATTACH PARTITION orders_2 FOR VALUES IN (2)"), "42804", "0A000", what="attaching a table without the check")
