"""S2: at PostgreSQL's READ COMMITTED, a BEFORE DELETE trigger misses a child that the DELETE waited for, and the cascade then removes it unarchived.

The committed child is in neither table afterwards. In PostgreSQL the trigger runs after the wait, and sees it.
Cause: `change_rows` (crates/sql/executor/src/execute/write.rs) waits for those who share the parent's key, and goes on at its old snapshot, since
they left the key alone. Only the foreign key looks past them (`keep_out_children`), after the BEFORE triggers have run.
Fix: when a statement with triggers has waited for sharers, run it again as is done for a routine's FOR UPDATE.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _sessions import *

with server() as s:
    use_read_committed(s)
    a, b = sessions(s, 2)
    a.must("CREATE TABLE orders (id int PRIMARY KEY)", "CREATE TABLE archive (amount int)", "INSERT INTO orders VALUES (1)",
           "CREATE TABLE payments (order_id int REFERENCES orders ON DELETE CASCADE, amount int)", """
        CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS
        $$ BEGIN INSERT INTO archive SELECT amount FROM payments WHERE order_id = OLD.id; RETURN OLD; END $$""",
           "CREATE TRIGGER keep BEFORE DELETE ON orders FOR EACH ROW EXECUTE FUNCTION keep()")
    a.must("BEGIN", "INSERT INTO payments VALUES (1, 100)")
    deleted = b.waiting("DELETE FROM orders WHERE id = 1")
    a.must("COMMIT")
    deleted.result(10)
    expect(a.rows("SELECT amount FROM payments UNION ALL SELECT amount FROM archive"), [(100,)], what="the payment, live or archived")
