"""S5: one statement changes the keys of rows that refer to each other, and that its transaction has inserted. PostgreSQL may fail with 23503. Here the key's action is taken, and no orphan is left.

PostgreSQL checks such a row's reference again although it has not changed, and does so before the action of a parent that it has met later.
It accepts the same statement once the rows are committed.

Not tried: that needs to know which rows the transaction has written, in PostgreSQL's order. A wider check would fail statements that PostgreSQL runs.
"""
from rig import *

with server() as s:
    a, cases = Session(s.url), []
    for action in "CASCADE", "SET NULL":
        a.must(f"BEGIN; CREATE TABLE staff (id int PRIMARY KEY, deputy int REFERENCES staff ON UPDATE {action})",
               "INSERT INTO staff VALUES (1, 2), (2, 1)")
        cases.append((action, a("UPDATE staff SET id = -id"), "23503"))
        a.must("ROLLBACK")
    expect_all(*cases)
