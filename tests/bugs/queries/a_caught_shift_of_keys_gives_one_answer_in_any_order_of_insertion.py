"""S2: A caught update that shifts unique values, and breaks a check in a later row, loses the rows before that one or reports a duplicate that the shift would have removed.

Promise: D50. Keys are judged at a statement's end, and rows are changed in the order of their primary key, whatever the order of insertion.
Control: it holds with ON_POSTGRES=1, where `UNIQUE DEFERRABLE` and `CLUSTER` ask for just those two things. With a plain key, PostgreSQL's
answer follows its heap: 23505 or 23514 for the same rows. journal/bugs/a-caught-shift-of-keys-has-no-one-answer.md has the runs.
"""
import os

from rig import Session, expect_all, server

ON_POSTGRES = bool(os.environ.get("ON_POSTGRES"))
ROWS = ["(1, 1, 0)", "(2, 2, 0)", "(3, 3, 2)"]


def shifted(key, rows):
    a.must("DROP TABLE IF EXISTS queue", f"CREATE TABLE queue (id int PRIMARY KEY, place int {key}, tries int CHECK (tries < 3))",
           f"INSERT INTO queue VALUES {', '.join(rows)}", *["CLUSTER queue USING queue_pkey"] * ON_POSTGRES)
    answer = a("SELECT array_agg(id) FROM shift() id"), a.rows("TABLE queue ORDER BY id")
    return f"{key}, inserted as {rows}", answer, ([1, 2, 23514], [(1, 1, 0), (2, 2, 0), (3, 3, 2)])


with server() as s:
    a = Session(s.url)
    a.must("""CREATE FUNCTION shift() RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
                  RETURN QUERY UPDATE queue SET place = place + 1, tries = tries + 1 RETURNING id;
              EXCEPTION WHEN integrity_constraint_violation THEN RETURN NEXT SQLSTATE::int; END $$""")
    expect_all(*(shifted(key, rows) for key in ["UNIQUE DEFERRABLE", *["UNIQUE"] * (not ON_POSTGRES)] for rows in (ROWS, ROWS[::-1])))
