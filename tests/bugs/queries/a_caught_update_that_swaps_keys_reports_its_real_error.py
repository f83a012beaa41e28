"""S2: A `RETURN QUERY UPDATE` that swaps or shifts unique values, and breaks a check in a later row, reports 23505, so its handler for the check is missed.

Promise: D50. The same update gives 23514 outside the block, and succeeds if the check is met. Nothing wrong is stored.
Cause: since d787fcb6, `earliest_failure` (executor/src/write/returned.rs) blames a key that a row which was not reached would have freed.
PostgreSQL's answer depends on the order of its heap: it gives 23514 here, and 23505 if the rows were inserted in the order of their keys.
Seen: in every run. It is a regression: the binary before the fix and 0.4.0 hold. Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

SHIFT = "UPDATE queue SET place = place + 1, tries = tries + 1 RETURNING id"

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE queue (id int PRIMARY KEY, place int UNIQUE, tries int CHECK (tries < 3))",
           "INSERT INTO queue VALUES (3, 3, 2), (2, 2, 0), (1, 1, 0)",
           f"""CREATE FUNCTION shift() RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
                  RETURN QUERY {SHIFT};
               EXCEPTION WHEN check_violation THEN RETURN NEXT -1; END $$""")
    expect_all(("alone", a(SHIFT), "23514"), ("the handler's row", a("SELECT min(id) FROM shift() id"), -1))
