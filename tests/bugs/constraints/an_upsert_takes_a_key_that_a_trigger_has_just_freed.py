"""S1: an INSERT … ON CONFLICT DO NOTHING of several rows drops one that conflicts with nothing, if a trigger has freed its key from an earlier row of the statement.

Here a trigger retires an event's current price before a new one is added. Of two new prices the first is retired and the second skipped, so the event has none.
With DO UPDATE the statement fails with 21000. It is the same under an exclusion constraint.
Promises: D31 ("refuse nobody wrongly"), D297 and D50. One session, no fault.
Cause: in `upsert` (crates/sql/executor/src/write.rs), `taken` and `claims` only grow. They keep the keys of rows that a routine has since changed or deleted.
Seen in 3 of 3 runs. Control: the cases without ON CONFLICT hold; all hold on PostgreSQL.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("""CREATE FUNCTION retire() RETURNS trigger LANGUAGE plpgsql AS $$
              BEGIN UPDATE prices SET is_current = false WHERE event = new.event; RETURN new; END $$""")

    def current_price(rule, clause):
        a.must("DROP TABLE IF EXISTS prices", "CREATE TABLE prices (event int, price int, is_current bool DEFAULT true)", rule,
               "CREATE TRIGGER retire BEFORE INSERT ON prices FOR EACH ROW EXECUTE FUNCTION retire()")
        return a(f"INSERT INTO prices VALUES (1, 50), (1, 60) {clause}"), a("SELECT price FROM prices WHERE is_current")

    unique, exclusion = "CREATE UNIQUE INDEX ON prices (event) WHERE is_current", "ALTER TABLE prices ADD EXCLUDE (event WITH =) WHERE (is_current)"
    cases = [(rule, clause) for rule in (unique, exclusion) for clause in ("", "ON CONFLICT DO NOTHING")]
    cases.append((unique, "ON CONFLICT (event) WHERE is_current DO UPDATE SET price = excluded.price"))
    expect_all(*((f"{rule}; {clause}", current_price(rule, clause), (2, 60), ("0A000", None)) for rule, clause in cases))
