"""S2: under PostgreSQL's READ COMMITTED, a cursor FOR UPDATE loses a moved row or gives it in another's place, if more rows have changed.

Seen on 782cca0b. Each answer here is PostgreSQL's.
"""
from rig import *
from _scenes import read_committed

CASES = [
    ("id LIMIT 3", "UPDATE jobs SET id = 9000 WHERE id = 2", [9000, 3]),
    ("id LIMIT 3", "UPDATE jobs SET id = 9010 - id WHERE id BETWEEN 2 AND 6", [9008, 9007]),
    ("id LIMIT 3", "UPDATE jobs SET id = 9000 WHERE id = 3; INSERT INTO jobs VALUES (8000, 0); UPDATE jobs SET n = n + 1 WHERE id > 5", [2, 9000]),
    ("id LIMIT 3", "DELETE FROM jobs WHERE id = 2", [3, 4]),
    ("id LIMIT 3", "DELETE FROM jobs WHERE id = 2; INSERT INTO jobs VALUES (8000, 0); UPDATE jobs SET id = 9000 WHERE id = 6", [3, 4]),
    ("id LIMIT 4", "DELETE FROM jobs WHERE id = 2; UPDATE jobs SET id = 2 WHERE id = 4", [3, 2, 5]),
    ("id LIMIT 3 OFFSET 1", "UPDATE jobs SET id = -1 WHERE id = 4", [3, -1]),
    ("n LIMIT 3", "UPDATE jobs SET id = 9000, n = 9000 WHERE id = 2", [9000, 3]),
]

with server() as s:
    a, b = read_committed(s)
    seen = []
    for order, change, rest in CASES:
        a.must("DROP TABLE IF EXISTS jobs", "CREATE TABLE jobs (id int PRIMARY KEY, n int); INSERT INTO jobs SELECT n, n FROM generate_series(1, 3000) n")
        b.must("BEGIN", f"DECLARE c CURSOR FOR SELECT id FROM jobs ORDER BY {order} FOR UPDATE", "FETCH c")
        a.must(change)
        seen.append((change, [row[0] for row in b.rows("FETCH ALL c")], rest))
        b.must("COMMIT")
    expect_all(*seen)
