"""S2: an AFTER trigger whose name sorts before "RI_ConstraintTrigger" fires after the actions of foreign keys, so one that archives the children finds none.

In PostgreSQL those actions are triggers, and all fire in the order of their names. A name such as "Archive" or "01_archive" is the known way
to run before a cascade. `Execution::finish` in crates/sql/executor/src/execute.rs always enforces foreign keys first, and
`fire_after_triggers` (execute/trigger.rs) runs afterwards. docs/routines.md does not list this.
Fix: fire those triggers before `foreign::enforce`, or refuse such a name on a table that is in a foreign key.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    sql = Session(s.url)
    sql.must("CREATE TABLE orders (id int PRIMARY KEY)", "CREATE TABLE lines (order_id int REFERENCES orders ON DELETE CASCADE, amount int)",
             "CREATE TABLE archive (amount int)", "INSERT INTO orders VALUES (1)", "INSERT INTO lines VALUES (1, 10), (1, 20)",
             """CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql
                AS 'BEGIN INSERT INTO archive SELECT amount FROM lines WHERE order_id = OLD.id; RETURN NULL; END'""")
    made = sql('CREATE TRIGGER "ArchiveLines" AFTER DELETE ON orders FOR EACH ROW EXECUTE FUNCTION keep()')
    if "0A000" not in (made, sql("DELETE FROM orders")):
        expect(sql("SELECT count(*) FROM archive"), 2, what="the archived lines")
