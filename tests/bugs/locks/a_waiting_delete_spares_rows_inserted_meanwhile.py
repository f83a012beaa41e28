"""S2: at READ COMMITTED a statement that has waited for a row is run again at a newer snapshot, so DELETE removes rows that were inserted after it began.

docs/read-committed.md admits it ("the whole statement is run again"), and shows only a harmless MERGE. PostgreSQL looks again only at the row that it waited for.
The result is a serial one, but not PostgreSQL's, and docs/sql.md promises PostgreSQL's answer or a refusal.
The cause is `Error::Rerun` of crates/commit/transaction, which every lock on a changed row returns. Fix: keep the rows that the first run found, and read only those again.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _scenes import read_committed

with server() as s:
    a, b = read_committed(s)
    a.must("CREATE TABLE carts (id int PRIMARY KEY, n int); INSERT INTO carts VALUES (1, 0)",
           "BEGIN; UPDATE carts SET n = 1 WHERE id = 1; INSERT INTO carts VALUES (2, 0)")
    deleting = b.waiting("DELETE FROM carts")
    a.must("COMMIT")
    expect((deleting.result(20), a.rows("SELECT id FROM carts")), (1, [(2,)]), what="the rows deleted, and those left")
