"""S2: at READ COMMITTED, a cursor FOR UPDATE leaves out the rows whose primary keys a rival has changed, whatever their place.

Seen on 782cca0b. Each answer here is PostgreSQL's. In the last cases none of its rows has moved, so it must take no new one.
"""
from rig import *
from _scenes import read_committed

ALL = "SELECT id FROM jobs WHERE n < 9 ORDER BY "
CASES = [
    (ALL + "id", "UPDATE jobs SET id = 30 WHERE id = 2", [30, 3, 4]),
    (ALL + "id", "UPDATE jobs SET id = -1 WHERE id = 4", [2, 3, -1]),
    (ALL + "id", "UPDATE jobs SET id = id + 100 WHERE id > 1", [102, 103, 104]),
    (ALL + "id", "UPDATE jobs SET id = 30 WHERE id = 2; UPDATE jobs SET id = 40 WHERE id = 30", [40, 3, 4]),
    (ALL + "id", "UPDATE jobs SET id = 30, n = 9 WHERE id = 2", [3, 4]),
    (ALL + "id", "DELETE FROM jobs WHERE id = 2; UPDATE jobs SET id = 40 WHERE id = 4", [3, 40]),
    (ALL + "n", "DELETE FROM jobs WHERE id = 4; UPDATE jobs SET id = 20 WHERE id = 2", [20, 3]),
    ("SELECT a.id FROM jobs a JOIN jobs b USING (n) WHERE n < 9 ORDER BY n", "UPDATE jobs SET id = 30 WHERE id = 3", [2, 30, 4]),
    (ALL + "id", "DELETE FROM jobs WHERE id = 2; INSERT INTO jobs VALUES (6, 6)", [3, 4]),
    (ALL + "id", "UPDATE jobs SET id = 50 WHERE id = 5; UPDATE jobs SET n = 0 WHERE id = 3; INSERT INTO jobs VALUES (6, 6)", [2, 3, 4]),
]

with server() as s:
    a, b = read_committed(s)
    seen = []
    for query, change, rest in CASES:
        a.must("DROP TABLE IF EXISTS jobs", "CREATE TABLE jobs (id int PRIMARY KEY, n int); INSERT INTO jobs VALUES (1, 1), (2, 2), (3, 3), (4, 4), (5, 9)")
        b.must("BEGIN", f"DECLARE c CURSOR FOR {query} FOR UPDATE", "FETCH c")
        a.must(change)
        seen.append((change, [row[0] for row in b.rows("FETCH c") + b.rows("FETCH ALL c")], rest))
        free = a(f"SELECT count(*) FROM (SELECT FROM jobs WHERE id = ANY ('{{{str(rest)[1:-1]}}}') FOR UPDATE SKIP LOCKED) free")
        seen.append((f"free after {change}", free, 0))
        b.must("COMMIT")
    expect_all(*seen)
