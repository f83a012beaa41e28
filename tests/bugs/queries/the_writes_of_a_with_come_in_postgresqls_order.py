"""S5: a write in a WITH whose rows are read does not take turns with its reader, so the two draw other numbers than in PostgreSQL. And a statement may insert a key that its WITH deletes, where PostgreSQL fails with 23505.

Seen on 255b9289. PostgreSQL promises no order. It runs such a write as its rows are asked for. We run it whole, and judge uniqueness at the end of the statement, on which `SET id = id + 1` relies too.
"""
from rig import *

DRAW = "INSERT INTO log SELECT '{}', nextval('numbers') FROM {}".format

with server() as s:
    a = Session(s.url)
    a.must("CREATE SEQUENCE numbers", "CREATE TABLE log (part text, n bigint)", "CREATE TABLE seats (id int PRIMARY KEY)", "INSERT INTO seats VALUES (1)")

    def order(statement):
        a.must("DELETE FROM log", statement)
        return a("SELECT string_agg(part, '' ORDER BY n) FROM log")

    expect_all(("a write that is read", order(f"WITH x AS ({DRAW('x', 'generate_series(1, 2)')} RETURNING n) {DRAW('y', 'x')}"), "xyxy"),
               ("a key that is deleted and inserted", a("WITH x AS (DELETE FROM seats) INSERT INTO seats VALUES (1)"), "23505"))
