"""S5: under PostgreSQL's READ COMMITTED, a child that has waited for its parent is accepted if that was deleted and inserted again. PostgreSQL fails it with 23503. It is no orphan.

Seen on 255b9289. The check looked for the parent as it was after the wait.
PostgreSQL rejects only the one parent that it was waiting for, and accepts any other that was replaced meanwhile.
"""
from rig import *
from _scenes import blocked, read_committed

with server() as s:
    a, b, c = read_committed(s, 3)
    a.must("CREATE TABLE halls (id int PRIMARY KEY)", "CREATE TABLE seats (hall int REFERENCES halls)", "INSERT INTO halls VALUES (1)",
           "BEGIN; DELETE FROM halls; INSERT INTO halls VALUES (1)")
    b.must("BEGIN")
    waiting = blocked(b, "INSERT INTO seats VALUES (1)", c)
    a.must("COMMIT")
    expect(waiting.result(20), "23503")
