"""S5: under PostgreSQL's READ COMMITTED, COMMIT gets 40001 if a deferred trigger waits to update the parent of a deferred foreign key.

The rival has locked the parent FOR UPDATE and changed its total. It has neither deleted it nor changed its key. 0.4.0 has the bug too.
Promise: D39 (a conflict gives 40001 only in the listed cases).
Cause, a guess: after the trigger's statement, `catch_up_on_constraints` (crates/sql/executor/src/write/deferred.rs) checks the key at its own
older snapshot. The row is locked by then, so nothing moves that snapshot, and the required read is judged from before the rival's commit.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1, and with CONTROL=1, which leaves out the foreign key.
"""
from _sessions import *

KEY = "" if os.environ.get("CONTROL") else "REFERENCES orders INITIALLY DEFERRED"

with server() as s:
    use_read_committed(s)
    a, rival = sessions(s, 2)
    a.must("CREATE TABLE orders (id int PRIMARY KEY, total int)", "INSERT INTO orders VALUES (1, 0)", f"CREATE TABLE lines (parent int {KEY})",
           """CREATE FUNCTION add_up() RETURNS trigger LANGUAGE plpgsql AS $$
              BEGIN UPDATE orders SET total = total + 1 WHERE id = NEW.parent; RETURN NULL; END $$""",
           "CREATE CONSTRAINT TRIGGER add_up AFTER INSERT ON lines INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION add_up()",
           "BEGIN", "INSERT INTO lines VALUES (1)")
    rival.must("BEGIN", "SELECT FROM orders WHERE id = 1 FOR UPDATE", "UPDATE orders SET total = 100 WHERE id = 1")
    commit = a.waiting("COMMIT")
    rival.must("COMMIT")
    expect((commit.result(20), rival("SELECT total FROM orders")), (-1, 101), what="the COMMIT's answer, and the total")
