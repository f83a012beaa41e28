"""S2: each function over a named window computes the frame's volatile offset for itself, so they have different frames.

Observed at 4ffff453. Each call binds the window anew. And its aggregates do not take turns with one another, after the other functions.
"""
from rig import *

with server() as s:
    one = Session(s.url)
    one.must("CREATE SEQUENCE offsets; CREATE SEQUENCE calls")
    expect_all(
        ("one offset", one.rows("""SELECT sum(n) OVER w, count(*) OVER w FROM generate_series(1, 3) n
                                   WINDOW w AS (ORDER BY n ROWS nextval('offsets') PRECEDING)"""), [(1, 1), (3, 2), (5, 2)]),
        ("turns", one.rows("""SELECT min(nextval('calls')) OVER (), max(nextval('calls')) OVER (), first_value(nextval('calls')) OVER (), nextval('calls')
                              FROM generate_series(1, 2)"""), [(2, 5, 1, 6), (2, 5, 7, 8)]),
    )
