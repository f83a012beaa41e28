"""S2: a volatile argument of `lag`, `lead`, `first_value` or an aggregate over a moving frame is computed once for each row, where PostgreSQL computes it at each use, so the calls and the values differ.

Observed at fe4cc4d. The arguments are computed with the rows, before the window is.

Fix: compute a volatile argument when the window function reads it, or refuse these.
"""
from rig import *

with server() as s:
    one = Session(s.url)
    one.must("CREATE SEQUENCE calls", "CREATE FUNCTION draw() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('calls'); END $$",
             "CREATE TABLE seats AS SELECT n, n % 2 AS side FROM generate_series(1, 5) n")

    def calls(query):
        one.must("SELECT setval('calls', 1, false)")
        answer = one.rows(query)
        return answer if isinstance(answer, str) else one("SELECT nextval('calls') - 1")

    expect_all(
        ("the calls for lag", calls("SELECT lag(draw()) OVER (ORDER BY n) FROM seats"), 4, "0A000"),
        ("the calls for lead", calls("SELECT lead(draw()) OVER (ORDER BY n) FROM seats"), 4, "0A000"),
        ("the calls for lag's default", calls("SELECT lag(n, 1, draw()) OVER (ORDER BY n) FROM seats"), 1, "0A000"),
        ("the calls for a moving frame", calls("SELECT sum(draw()) OVER (ORDER BY n ROWS 1 PRECEDING) FROM seats"), 8, "0A000"),
        ("the values of first_value", one("SELECT count(DISTINCT v) FROM (SELECT first_value(draw()) OVER (ORDER BY n) v FROM seats) x"), 5, "0A000"),
    )
