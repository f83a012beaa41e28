"""S2: under PostgreSQL's READ COMMITTED, a cursor FOR UPDATE takes another row for a moved one, if it has the key that the moved one had for a while.

Seen on 6e13ecba, which was undone. Each answer here is PostgreSQL's.
"""
from rig import *
from _scenes import read_committed

MOVE = "UPDATE jobs SET id = 90 WHERE id = 2"
CASES = [
    ("id LIMIT 3", [MOVE, "DELETE FROM jobs WHERE id = 90", "INSERT INTO jobs VALUES (90, 0)"], [3, 4]),
    ("id", [MOVE, "UPDATE jobs SET id = 40 WHERE id = 90", "UPDATE jobs SET id = 90 WHERE id = 5"], [40, 3, 4, 90, 6]),
]

with server() as s:
    a, b = read_committed(s)
    seen = []
    for order, changes, rest in CASES:
        a.must("DROP TABLE IF EXISTS jobs", "CREATE TABLE jobs (id int PRIMARY KEY, n int); INSERT INTO jobs SELECT n, n FROM generate_series(1, 6) n")
        b.must("BEGIN", f"DECLARE c CURSOR FOR SELECT id FROM jobs ORDER BY {order} FOR UPDATE", "FETCH c")
        a.must(*changes)
        seen.append(("; ".join(changes), [row[0] for row in b.rows("FETCH ALL c")], rest))
        b.must("COMMIT")
    expect_all(*seen)
