"""S5: a DELETE of several rows succeeds if a later row's cascade removes the child that NO ACTION protects, where PostgreSQL fails. No orphan is left.

Seen on 4f9b8974. We check NO ACTION when the cascades for all the rows are done, and PostgreSQL checks it row by row.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE fans (id int PRIMARY KEY)", "INSERT INTO fans VALUES (1), (2)",
           "CREATE TABLE gifts (taker int REFERENCES fans, giver int REFERENCES fans ON DELETE CASCADE)", "INSERT INTO gifts VALUES (1, 2)")
    expect(a("DELETE FROM fans"), "23503")
