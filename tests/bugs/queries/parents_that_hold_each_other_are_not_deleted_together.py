"""S5: one statement deletes two parents, each of which has a child that only the other's cascade removes. PostgreSQL fails with 23503, whichever comes first. No orphan is left.

Seen on 41305a9d. We check a key once all the rows of a round have had their actions. To check it in each row's turn would fail statements
that PostgreSQL accepts, since its order of rows and of keys need not be ours. A fix would have to find out that no order works, and has not been tried.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE fans (id int PRIMARY KEY)", "CREATE TABLE gifts (giver int REFERENCES fans ON DELETE CASCADE, taker int REFERENCES fans)",
           "INSERT INTO fans VALUES (1), (2)", "INSERT INTO gifts VALUES (1, 2), (2, 1)")
    expect(a("DELETE FROM fans"), "23503")
