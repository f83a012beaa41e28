"""S1: an UPDATE that moves a row between partitions reports one row and deletes it, if a BEFORE INSERT trigger skips rows whose id the table has already.

Such a trigger is the usual way to keep an id unique across partitions. Here it finds the moving row itself, still in its old partition. If it raises an error
instead of skipping, every move fails. In PostgreSQL the row has been deleted by then.
Promises: D171, D297 and D50. One session, no fault.
Cause: `routed_change` (crates/sql/executor/src/write/routing.rs) runs the new partition's triggers before the deletion has been gathered.
Seen in 3 of 3 runs. Control: the first case, which moves nothing, holds; all hold on PostgreSQL.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE orders (id int, state text) PARTITION BY LIST (state)",
           "CREATE TABLE live PARTITION OF orders FOR VALUES IN ('open', 'held')", "CREATE TABLE done PARTITION OF orders FOR VALUES IN ('paid')",
           """CREATE FUNCTION once() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                IF NOT EXISTS (SELECT FROM orders WHERE id = new.id) THEN RETURN new; END IF;
                IF new.id = 3 THEN RAISE unique_violation; END IF;
                RETURN NULL; END $$""",
           "CREATE TRIGGER once BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION once()",
           "INSERT INTO orders SELECT generate_series(1, 3), 'open'")

    def change(id, state):
        return a(f"UPDATE orders SET state = '{state}' WHERE id = {id}"), a(f"SELECT state FROM orders WHERE id = {id}")

    expect_all(
        ("within a partition", change(1, "held"), (1, "held")),
        ("to another, where the trigger skips duplicates", change(2, "paid"), (1, "paid"), ("0A000", "open")),
        ("to another, where it refuses them", change(3, "paid"), (1, "paid"), ("0A000", "open")),
    )
