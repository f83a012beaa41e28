"""S2: two windows that are written out alike each compute their frame's volatile offset, so they have different frames. PostgreSQL takes them for one window.

Seen on 60753cf3. Only the functions over one named window share its offsets.
"""
from rig import *

with server() as s:
    one = Session(s.url)
    one.must("CREATE SEQUENCE offsets")

    def frames(window):
        one.must("SELECT setval('offsets', 1, false)")
        return one.rows(f"SELECT sum(n) OVER ({window}), count(*) OVER ({window}) FROM generate_series(1, 3) n WINDOW w AS (ORDER BY n)")

    expect_all(*((window, frames(window), [(1, 1), (3, 2), (5, 2)])
                 for window in ["w ROWS nextval('offsets') PRECEDING", "ORDER BY n ROWS nextval('offsets') PRECEDING"]))
