"""S2: at PostgreSQL's READ COMMITTED, a function that has waited for FOR UPDATE raises an error from rows that miss the last holder's commit.

docs/read-committed.md says that such a statement "sees all that their earlier holders committed".
Cause: the second run is asked for only in `Execution::finish` (crates/sql/executor/src/execute.rs). An error of the first run, which is known
to be stale (`has_missed_sharers`), never gets there, and goes to the client.
Fix: catch up before an error leaves such a run, as `as_statement` does for a tentative snapshot.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _sessions import *

with server() as s:
    use_read_committed(s)
    a, b = sessions(s, 2)
    a.must("CREATE TABLE carts (id int PRIMARY KEY)", "CREATE TABLE items (cart int REFERENCES carts)", "INSERT INTO carts VALUES (1)", """
        CREATE FUNCTION check_out() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
            PERFORM FROM carts WHERE id = 1 FOR UPDATE;
            IF NOT EXISTS (SELECT FROM items WHERE cart = 1) THEN RAISE EXCEPTION 'the cart is empty'; END IF;
            RETURN true;
        END $$""")
    a.must("BEGIN", "INSERT INTO items VALUES (1)")
    checked_out = b.waiting("SELECT check_out()")
    a.must("COMMIT")
    expect(checked_out.result(10), True, what="checking out after the item was committed")
