"""S4: a plain join ends its connection with XX000, if the table has a partial index and an attached partition has its columns in another order.

The planner panics with "bool() of Int(1)", even for EXPLAIN. Other sessions go on.
Promise: D50, and D10 (nothing panics).
Cause: by its backtrace, `guess` (crates/sql/planner/src/optimize/join.rs) reaches `follows` (plan/implication.rs), which computes the index's
condition with another column's value. That it mixes the partition's places of columns with its parent's is a guess.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1, and with CONTROL=1, in which the partition has its parent's order.
"""
# Expected to fail until its bug is fixed.
from rig import *

LAST_COLUMNS = "is_sold bool, price int" if os.environ.get("CONTROL") else "price int, is_sold bool"

with server() as s:
    a = Session(s.url)
    a.must(
        "CREATE TABLE seats (id int PRIMARY KEY, section int, is_sold bool, price int) PARTITION BY RANGE (id)",
        f"CREATE TABLE floor (id int NOT NULL, section int, {LAST_COLUMNS})",
        "ALTER TABLE seats ATTACH PARTITION floor FOR VALUES FROM (0) TO (4)",
        "CREATE INDEX ON seats (section) WHERE NOT is_sold",
        "CREATE TABLE lines (seat int, cart int, PRIMARY KEY (cart, seat))",
        "INSERT INTO seats VALUES (1, 1, true, 1)",
        "INSERT INTO lines VALUES (1, 1)",
    )
    expect(a.rows("SELECT s.id, l.cart FROM lines l JOIN seats s ON l.seat = s.id AND s.price = 1 WHERE l.seat = 1"), [(1, 1)])
