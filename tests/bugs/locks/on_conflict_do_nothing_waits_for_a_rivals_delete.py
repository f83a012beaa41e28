"""S2: at PostgreSQL's READ COMMITTED, INSERT ... ON CONFLICT DO NOTHING skips its row for a key that a rival is deleting, so no row is left.

docs/read-committed.md says that an INSERT waits for whoever is adding or removing one of its unique keys. PostgreSQL waits, and inserts.
Cause: `find_conflicts` (crates/sql/executor/src/execute/write.rs) locks only the keys that it finds absent, or will update.
Fix: where keys are locked, wait for the remover of a key that is found present, for example with a shared lock on its existence.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _sessions import *

with server() as s:
    use_read_committed(s)
    a, b = sessions(s, 2)
    a.must("CREATE TABLE dirty (id int PRIMARY KEY)", "INSERT INTO dirty VALUES (1)")
    a.must("BEGIN", "DELETE FROM dirty WHERE id = 1")
    inserted = b.waiting("INSERT INTO dirty VALUES (1) ON CONFLICT DO NOTHING")
    a.must("COMMIT")
    expect((inserted.result(10), a("SELECT count(*) FROM dirty")), (1, 1), what="rows inserted, and rows left")
