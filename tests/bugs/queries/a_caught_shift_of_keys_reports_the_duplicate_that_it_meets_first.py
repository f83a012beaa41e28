"""S2: A caught update that shifts unique values, and breaks a check in a later row, reports the check even where PostgreSQL reports a duplicate key.

Promise: D50. Nothing wrong is stored, and the error is a real one. PostgreSQL's answer depends on the order in which the rows were inserted, which is not kept here:
a_caught_update_that_swaps_keys_reports_its_real_error.py has the same rows in the opposite order, and the other error.
Control: it holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import Session, expect, server

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE queue (id int PRIMARY KEY, place int UNIQUE, tries int CHECK (tries < 3))",
           "INSERT INTO queue VALUES (1, 1, 0), (2, 2, 0), (3, 3, 2)",
           """CREATE FUNCTION shift() RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
                  RETURN QUERY UPDATE queue SET place = place + 1, tries = tries + 1 RETURNING id;
              EXCEPTION WHEN integrity_constraint_violation THEN RETURN NEXT SQLSTATE::int; END $$""")
    expect(a("SELECT array_agg(id) FROM shift() id"), [23505])
