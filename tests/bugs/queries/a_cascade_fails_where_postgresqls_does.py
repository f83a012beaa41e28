"""S5: a cascade succeeds if a trigger updates a child row that it has yet to reach, without changing a value, where PostgreSQL fails with 27000. No orphan is left.

Seen on 255b9289. To fail at any child that has been written since its parent's action began was tried, and undone. It failed cascades that PostgreSQL runs,
since its order of rows is not ours: see `a_trigger_may_touch_a_row_that_postgresql_changes_first.py`.
The other case is fixed, and is also in `a_key_that_is_broken_in_the_middle_fails_a_cascade.py`.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE halls (id int PRIMARY KEY)", "CREATE TABLE blocks (id int PRIMARY KEY, hall int REFERENCES halls ON DELETE CASCADE)",
           "CREATE TABLE seats (hall int REFERENCES halls, block int REFERENCES blocks ON DELETE CASCADE)",
           "INSERT INTO halls VALUES (1); INSERT INTO blocks VALUES (1, 1); INSERT INTO seats VALUES (1, 1)",
           "CREATE TABLE shows (id int PRIMARY KEY)", "CREATE TABLE tickets (id int PRIMARY KEY, show int REFERENCES shows ON DELETE CASCADE)",
           "INSERT INTO shows VALUES (1); INSERT INTO tickets VALUES (1, 1), (2, 1)",
           "CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE tickets SET show = show WHERE id > OLD.id; RETURN OLD; END'",
           "CREATE TRIGGER touch BEFORE DELETE ON tickets FOR EACH ROW EXECUTE FUNCTION touch()")
    answers = a("DELETE FROM halls"), a("DELETE FROM shows")
    orphans = a("SELECT (SELECT count(*) FROM seats WHERE hall NOT IN (TABLE halls)) + (SELECT count(*) FROM tickets WHERE show NOT IN (TABLE shows))")
    assert orphans == 0, "orphans are another bug, which the mark must not hide"
    expect(answers, ("23503", "27000"))
