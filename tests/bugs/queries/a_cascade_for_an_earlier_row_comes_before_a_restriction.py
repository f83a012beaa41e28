"""S5: a DELETE of several rows fails for a child that RESTRICT protects, although the cascade for an earlier row removes that child.

Seen on 4f9b8974.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE fans (id int PRIMARY KEY)", "INSERT INTO fans VALUES (1), (2), (3)",
           "CREATE TABLE gifts (taker int REFERENCES fans ON DELETE RESTRICT, giver int REFERENCES fans ON DELETE CASCADE)")
    for gifts, wanted in [("(1, 2)", "23503"), ("(2, 2)", "23503"), ("(2, 1), (2, 3)", "23503"), ("(2, 1), (3, 3)", 2)]:
        a.must("TRUNCATE gifts", f"INSERT INTO gifts VALUES {gifts}")
        expect(a("DELETE FROM fans WHERE id < 3"), wanted, what=f"the deletion beside {gifts}")
    expect(a.rows("TABLE gifts"), [(3, 3)])
