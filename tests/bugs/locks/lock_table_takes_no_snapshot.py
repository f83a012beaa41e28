"""S2: at REPEATABLE READ, LOCK TABLE fixes the snapshot, so the first query misses what was acknowledged before it was sent.

docs/isolation.md says that LOCK takes no snapshot, and in PostgreSQL it takes none. SET TRANSACTION after it is refused too.
Cause: `change_schema_once` (crates/sql/session/src/session/utility.rs) runs a real table lock through `edit_catalog`, which sets `has_snapshot`.
Fix: while a transaction has only locked tables, refresh its snapshot at its first query.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _sessions import *

with server() as s:
    use_read_committed(s)
    a, b = sessions(s, 2)
    a.must("CREATE TABLE orders (id int)", "CREATE TABLE payments (id int)")
    a.must("BEGIN ISOLATION LEVEL REPEATABLE READ", "LOCK TABLE orders IN SHARE MODE")
    b.must("INSERT INTO payments VALUES (1)")
    expect(a("SELECT count(*) FROM payments"), 1, what="the transaction's first query")
