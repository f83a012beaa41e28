"""S2: two window functions with volatile arguments are computed one after the other, and not row by row, so each gets other values than in PostgreSQL.

Observed at 044be9fc. The number of calls is the same. Each function has an operator of its own, which takes in a whole partition.

Fix: give the functions of one window one operator.
"""
from rig import *

with server() as s:
    one = Session(s.url)
    one.must("CREATE SEQUENCE calls")
    expect(one.rows("""SELECT first_value(nextval('calls')) OVER w, last_value(nextval('calls')) OVER w
                       FROM generate_series(1, 2) n WINDOW w AS (ORDER BY n)"""), [(1, 2), (3, 4)], "0A000")
