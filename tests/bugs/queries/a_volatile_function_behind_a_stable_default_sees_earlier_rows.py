"""S2: A volatile function that a column's stable default calls does not see the rows that its INSERT … SELECT has written so far, so other values are stored than in PostgreSQL.

Promise: D50. It is what is left of journal/bugs/a-stable-function-hid-rows-from-a-volatile-one.md (a63ecfa0). 0.4.0 has it too.
Cause, by reading: `is_watched` (planner/src/bind.rs) does not count a default's calls. Why the refusal in `write_early_for` is not reached was not traced.
Seen every time. Control: it holds with ON_POSTGRES=1, and if the statement names the function itself (the first case).
"""
from rig import Session, expect_all, server


def places(insert):
    a.must("DELETE FROM queue")
    answer = a(insert)
    return a("SELECT array_agg(place ORDER BY id) FROM queue") if answer == 3 else answer


with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE queue (id int PRIMARY KEY, place int)",
           "CREATE FUNCTION waiting() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM queue); END'",
           "CREATE FUNCTION next_place() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN waiting() + 1; END'",
           "ALTER TABLE queue ALTER place SET DEFAULT next_place()")
    expect_all(("a call in the statement", places("INSERT INTO queue SELECT n, next_place() FROM generate_series(1, 3) n"), [1, 2, 3]),
               ("a default", places("INSERT INTO queue SELECT generate_series(1, 3)"), [1, 2, 3], "0A000"))
