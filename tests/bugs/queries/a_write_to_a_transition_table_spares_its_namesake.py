"""S1: A trigger's DELETE from its transition table deletes the rows of a real table of that name, though its queries read the transition table.

PostgreSQL fails with 0A000, "relation cannot be the target of a modifying statement". UPDATE and INSERT go the same way.

Promises: D297, D50.
Cause: only FROM asks `Binder::transition_table` in crates/sql/planner/src/bind/variable.rs. The target of a write does not.
Seen 3 of 3, and 0.4.0 has it too. Control: it holds with ON_POSTGRES=1.
"""
from rig import *


def fire(write):
    a.must("TRUNCATE new_orders", "INSERT INTO new_orders VALUES (1)",
           f"CREATE OR REPLACE FUNCTION sift() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {write}; RETURN NULL; END $$",
           "CREATE OR REPLACE TRIGGER sift AFTER INSERT ON orders REFERENCING NEW TABLE AS new_orders EXECUTE FUNCTION sift()")
    return write, (a("INSERT INTO orders VALUES (7)"), a("SELECT array_agg(id) FROM new_orders")), ("0A000", [1])


with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE orders (id int)", "CREATE TABLE new_orders (id int)")
    expect_all(*map(fire, ["DELETE FROM new_orders", "UPDATE new_orders SET id = 0", "INSERT INTO new_orders VALUES (2)"]))
