"""S1: A migration that copies a table to a new schema and swaps the schemas' names leaves behind a row that was committed in between.

Both commits are acknowledged, at the default level too. The row stays in the retired schema until that is dropped. Swapping
the tables' names fails with 40001, as it should. PostgreSQL leaves the row behind too, so this does not run there. 0.4.0 has the bug too.
Promise: D118. No fault.
Cause: only a table that is itself redefined has its reads required (`require_reads_of` in crates/sql/ddl/src/lib.rs).
Seen 3 of 3 on ab955256. Control: it holds with CONTROL=1, which moves the tables and leaves the schemas their names.
"""
import os

from rig import Session, cluster, expect

with cluster() as s:
    a, b = Session(s.urls[0]), Session(s.urls[1])
    a.must("CREATE SCHEMA live", "CREATE SCHEMA staged", "CREATE TABLE live.orders (id int PRIMARY KEY)",
           "CREATE TABLE staged.orders (id bigint PRIMARY KEY)", "INSERT INTO live.orders VALUES (1)",
           "BEGIN", "INSERT INTO staged.orders TABLE live.orders")
    insert = b.waiting("INSERT INTO live.orders VALUES (2)", 2)
    if os.environ.get("CONTROL"):
        a("CREATE SCHEMA retired; ALTER TABLE live.orders SET SCHEMA retired; ALTER TABLE staged.orders SET SCHEMA live")
    else:
        a("ALTER SCHEMA live RENAME TO retired; ALTER SCHEMA staged RENAME TO live")
    a("COMMIT")
    a.must("DROP SCHEMA IF EXISTS retired CASCADE")
    if insert.result(30) == 1:
        expect(a.rows("SELECT id FROM live.orders ORDER BY id"), [(1,), (2,)], what="the orders")
