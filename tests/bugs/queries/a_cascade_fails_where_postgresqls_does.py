"""S5: a cascade succeeds where PostgreSQL's fails: with 23503 if a key is broken only in the middle of it, and with 27000 if a trigger rewrites a child with the values that it had. No orphan is left.

Seen on 255b9289. PostgreSQL checks a changed row's other keys in its turn, and we check them at the end.
"""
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
