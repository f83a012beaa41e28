"""S2: under PostgreSQL's READ COMMITTED, a cursor FOR UPDATE that its LIMIT has filled gives the next row in place of one whose primary key a rival has moved far away. Rows that trade keys trade places too.

Seen on 782cca0b and 8e534399. The first two cases leave the very same rows, yet PostgreSQL answers them differently. So a commit has to say which row went where.
"""
from rig import *
from _scenes import read_committed

CASES = [
    ("id LIMIT 3", "UPDATE jobs SET id = 30, n = 0 WHERE id = 2; DELETE FROM jobs WHERE id = 6", [30, 3]),
    ("id LIMIT 3", "UPDATE jobs SET id = 30, n = 0 WHERE id = 6; DELETE FROM jobs WHERE id = 2", [3, 4]),
    ("n", "UPDATE jobs SET id = 30 WHERE id = 3; UPDATE jobs SET id = 3 WHERE id = 2", [3, 30, 4, 5, 6]),
]

with server() as s:
    a, b = read_committed(s)
    seen = []
    for order, change, rest in CASES:
        a.must("DROP TABLE IF EXISTS jobs", "CREATE TABLE jobs (id int PRIMARY KEY, n int); INSERT INTO jobs SELECT n, n FROM generate_series(1, 6) n")
        b.must("BEGIN", f"DECLARE c CURSOR FOR SELECT id FROM jobs ORDER BY {order} FOR UPDATE", "FETCH c")
        a.must(change)
        seen.append((change, [row[0] for row in b.rows("FETCH ALL c")], rest))
        b.must("COMMIT")
    expect_all(*seen)
