"""S2: under PostgreSQL's READ COMMITTED, a cursor FOR UPDATE that its LIMIT has filled gives the next row in place of one whose primary key has been changed twice between two fetches. Rows that trade keys by way of a third trade places too.

Seen on 782cca0b. The rows that it gives are current and locked, and none comes twice. The same happens to a row that has moved once, if over 128 of
the cursor's rows have changed, if it would take over 16,384 guesses, or if the checker has been replaced.
Cause: the cursor guesses a row's new key among those that are there now, and a checker confirms it (crates/sql/executor/src/execute/moves.rs).
That attempt mended single moves. It cannot mend these, since no snapshot need ever show the key in between.
To fail with 40001 instead would also fail the fetches that are right now, where a row has moved out of the query.
Fix: store each moved row's former key, which changes the format of a commit.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _scenes import read_committed

CASES = [
    ("id LIMIT 3", "UPDATE jobs SET id = 30 WHERE id = 2; UPDATE jobs SET id = 40 WHERE id = 30", [40, 3]),
    ("id", "UPDATE jobs SET id = 0 WHERE id = 2; UPDATE jobs SET id = 2 WHERE id = 4; UPDATE jobs SET id = 30 WHERE id = 3; UPDATE jobs SET id = 3 WHERE id = 30; UPDATE jobs SET id = 4 WHERE id = 0", [4, 3, 2, 5, 6]),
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
