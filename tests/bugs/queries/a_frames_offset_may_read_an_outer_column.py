"""S5: the offset of a window's frame fails with 42P10 if it reads a column of an outer query. PostgreSQL forbids only the columns of the window's own query.

Seen on 60753cf3. `Binder::frame` (crates/sql/planner/src/bind/window.rs) rejects an offset that reads any slot.
"""
from rig import *

with server() as s:
    expect(Session(s.url).rows("""SELECT (SELECT max(total) FROM (SELECT sum(n) OVER (ORDER BY n ROWS width PRECEDING) AS total FROM generate_series(1, 3) n) s)
                                  FROM generate_series(0, 1) width"""), [(3,), (5,)])
