"""S5: a cascade succeeds if a key is broken only in the middle of it, where PostgreSQL's fails with 23503. No orphan is left.

Seen on 255b9289. PostgreSQL checks a changed row's other keys in its turn, and we check them at the end.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE halls (id int PRIMARY KEY)", "CREATE TABLE blocks (id int PRIMARY KEY, hall int REFERENCES halls ON DELETE CASCADE)",
           "CREATE TABLE seats (hall int REFERENCES halls, block int REFERENCES blocks ON DELETE CASCADE)",
           "INSERT INTO halls VALUES (1); INSERT INTO blocks VALUES (1, 1); INSERT INTO seats VALUES (1, 1)")
    expect((a("DELETE FROM halls"), a("SELECT count(*) FROM seats WHERE hall NOT IN (TABLE halls)")), ("23503", 0))
