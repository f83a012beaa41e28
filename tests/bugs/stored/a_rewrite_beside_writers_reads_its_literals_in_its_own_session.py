"""S2: In a rewrite beside writers, a time in USING is read in each writer's time zone, so some rows get another value than the rest.

`successor_values` (crates/sql/executor/src/execute/mirror.rs) binds the text of USING in whichever session first writes on a thread.
`can_succeed` (ddl/rewrite.rs) finds the bound constant immutable, and `fix_moments` never sees a successor's text. The same goes for
the order of dates, and for 'now'. Fix such literals before the successor is stored.
"""
# Slow set: depends on a race.
from rig import *

with server() as s:
    a, b = Session(s.urls[0]), Session(s.urls[1])
    a.must("SET timezone = 'UTC'", "CREATE TABLE orders (id int PRIMARY KEY, paid bool)")
    b.must("SET timezone = 'Asia/Tokyo'")
    for first in range(1, 60_000, 20_000):
        a.must(f"INSERT INTO orders SELECT g, true FROM generate_series({first}, {first + 19_999}) g")
    rewrite = meanwhile(a, "ALTER TABLE orders ALTER paid TYPE timestamptz USING CASE WHEN paid THEN '2028-01-01 12:00'::timestamptz END")
    for order in range(60_000, 40_000, -1):
        if rewrite.done():
            break
        b(f"UPDATE orders SET paid = paid WHERE id = {order}")
        time.sleep(0.01)
    if rewrite.result(120) != "0A000":
        assert rewrite.result() == -1, a.complaint
        expect(a.rows("SELECT DISTINCT paid::text FROM orders"), [("2028-01-01 12:00:00+00",)], what="the new values")
