"""S5: a DELETE of several rows fails for a child that RESTRICT protects, if only the cascade for a row with a higher primary key removes it. PostgreSQL succeeds if that row happens to be stored first.

Seen on 4f9b8974. We keep rows by their primary keys, and do not know in which order they came. To accept every order would delete what PostgreSQL protects.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE fans (id int PRIMARY KEY)", "INSERT INTO fans VALUES (2), (1)",
           "CREATE TABLE gifts (taker int REFERENCES fans ON DELETE RESTRICT, giver int REFERENCES fans ON DELETE CASCADE)", "INSERT INTO gifts VALUES (1, 2)")
    expect(a("DELETE FROM fans"), 2)
