"""S5: rows that hold each other in a circle are deleted or renumbered together, where PostgreSQL fails with 23503. Rows that it accepts in some order must pass.

Seen on 4f9b8974. The rows that pass are stored in an order that suits PostgreSQL, and is not that of their keys.
"""
from rig import *

FANS = "CREATE TABLE fans (id int PRIMARY KEY); INSERT INTO fans VALUES (3), (2), (1)"
GIFTS = FANS + "; CREATE TABLE gifts (giver int REFERENCES fans ON DELETE {}, taker int REFERENCES fans {}); INSERT INTO gifts VALUES {}; DELETE FROM fans"

with server() as s:
    a, cases = Session(s.url), []
    a.must("CREATE TABLE staff (id int PRIMARY KEY, deputy int REFERENCES staff ON UPDATE CASCADE, since timestamp)", "INSERT INTO staff VALUES (1, 2), (2, 1)", "SET timezone = 'UTC'")
    for text, wanted in [
        (GIFTS.format("CASCADE", "", "(3, 2), (2, 1), (1, 3)"), "23503"),
        (GIFTS.format("CASCADE", "ON DELETE RESTRICT", "(1, 2), (2, 1)"), "23503"),
        (GIFTS.format("CASCADE", "", "(3, 2), (2, 1), (1, 1)"), 3),
        (GIFTS.format("CASCADE", "INITIALLY DEFERRED", "(1, 2), (2, 1)"), 3),
        (GIFTS.format("CASCADE", "ON DELETE SET NULL", "(1, 2), (2, 1)"), 3),
        ("UPDATE staff SET id = -id", 2),
        ("UPDATE staff SET since = now(); UPDATE staff SET id = -id", "23503"),
        ("UPDATE staff SET since = now(); UPDATE staff SET id = -id, deputy = -deputy", 2),
        ("UPDATE staff SET since = now() WHERE id = 1; UPDATE staff SET id = -id", 2),
        ("SELECT FROM staff FOR UPDATE; UPDATE staff SET id = -id", 2),
        ("SAVEPOINT s; UPDATE staff SET since = now(); ROLLBACK TO s; UPDATE staff SET id = -id", 2),
        ("ALTER TABLE staff ALTER since TYPE timestamptz; UPDATE staff SET id = -id", 2),
        ("INSERT INTO staff VALUES (9, 9), (8, 9), (7, 8); UPDATE staff SET id = -id", 5),
    ]:
        a.must("BEGIN")
        cases.append((text, a(text), wanted))
        a.must("ROLLBACK")
    expect_all(*cases)
