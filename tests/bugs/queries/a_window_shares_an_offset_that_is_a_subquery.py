"""S2: each function over a window runs the subquery that gives its frame's offset, so they have different frames if that is volatile.

Seen on 60753cf3. A subquery that is not correlated does not count as volatile, and only volatile offsets were shared.
"""
from rig import *

WINDOW = "ORDER BY n ROWS (SELECT nextval('offsets')) PRECEDING"

with server() as s:
    one = Session(s.url)
    one.must("CREATE SEQUENCE offsets")

    def frames(first, second, clause=""):
        one.must("SELECT setval('offsets', 1, false)")
        return one.rows(f"SELECT sum(n) OVER {first}, count(*) OVER {second} FROM generate_series(1, 3) n {clause}")

    named, written, wanted = f"WINDOW w AS ({WINDOW})", f"({WINDOW})", [(1, 1), (3, 2), (5, 2)]
    expect_all(("named", frames("w", "w", named), wanted), ("written out", frames(written, written), wanted),
               ("one of each", frames(written, "w", named), wanted))
