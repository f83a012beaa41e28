"""S2: an UPDATE counts a row, and returns it with its old values, although a trigger has kept it out of its new partition and it is gone.

PostgreSQL deletes the row too, but reports no row. So only there can the client tell.
Promises: D50 and D297. One session, no fault.
Cause: `routed_change` (crates/sql/executor/src/write/routing.rs) gives a deletion, which `change_found` (write.rs) records and emits like any update.
Seen in 3 of 3 runs. Control: it holds on PostgreSQL.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE orders (id int, state text) PARTITION BY LIST (state)",
           "CREATE TABLE live PARTITION OF orders FOR VALUES IN ('open')", "CREATE TABLE done PARTITION OF orders FOR VALUES IN ('paid')",
           "CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$",
           "CREATE TRIGGER skip BEFORE INSERT ON done FOR EACH ROW EXECUTE FUNCTION skip()", "INSERT INTO orders VALUES (1, 'open'), (2, 'open')")
    expect_all(("the count", a("UPDATE orders SET state = 'paid' WHERE id = 1"), 0, "0A000"),
               ("RETURNING", a.rows("UPDATE orders SET state = 'paid' WHERE id = 2 RETURNING *"), [], "0A000"))
