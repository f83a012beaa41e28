"""S5: the writes of a WITH that nobody reads come in the order written, so they draw other numbers than in PostgreSQL.

Seen on 255b9289. PostgreSQL runs them at the end, last first.
"""
from rig import *

DRAW = "INSERT INTO log SELECT '{}', nextval('numbers') FROM {}".format

with server() as s:
    a = Session(s.url)
    a.must("CREATE SEQUENCE numbers", "CREATE TABLE log (part text, n bigint)", "CREATE TABLE seats (id int PRIMARY KEY)", "INSERT INTO seats VALUES (1)")

    def order(statement):
        a.must("DELETE FROM log", statement)
        return a("SELECT string_agg(part, '' ORDER BY n) FROM log")

    expect_all(("unread writes", order(f"WITH x AS ({DRAW('x', 'seats')}), y AS ({DRAW('y', 'seats')}) SELECT 1"), "yx"))
