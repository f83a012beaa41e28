"""S2: at READ COMMITTED, once a primary key of its table has changed, a cursor FOR UPDATE with a LIMIT loses a row that a rival sorts to the end, and one with a join gives it late.

Seen on 3d2ff08b. See `make_again` in crates/sql/session/src/session/locking.rs.
"""
from rig import *
from _scenes import read_committed

LIMITED = "SELECT id FROM jobs ORDER BY n, id LIMIT 4 FOR UPDATE"
JOINED = "SELECT id FROM jobs, steps WHERE id < 4 ORDER BY step, n, id FOR UPDATE OF jobs"
POSTPONE = "UPDATE jobs SET n = 5 WHERE id = 2"

with server() as s:
    a, b = read_committed(s)
    a.must("CREATE TABLE jobs (id int PRIMARY KEY, n int); CREATE TABLE steps AS SELECT generate_series(1, 2) AS step")
    cases = []
    for query, change, rest in [(LIMITED, POSTPONE, [2, 3, 4]),
                                (LIMITED, f"{POSTPONE}; DELETE FROM jobs WHERE id = 3", [2, 4, 5]),
                                (LIMITED, "UPDATE jobs SET n = -1 WHERE id = 4", [2, 3, 4]),
                                (LIMITED, "DELETE FROM jobs WHERE id = 3; INSERT INTO jobs VALUES (3, 5)", [2, 4, 5]),
                                (JOINED, POSTPONE, [2, 3, 1, 2, 3])]:
        a.must("DELETE FROM jobs; INSERT INTO jobs SELECT generate_series(1, 300), 0")
        b.must("BEGIN", f"DECLARE c CURSOR FOR {query}", "FETCH c")
        a.must("UPDATE jobs SET id = 301 WHERE id = 300", change)
        cases.append((f"{query} after {change}", [id for id, in b.rows("FETCH ALL c")], rest))
        b.must("ROLLBACK")
    expect_all(*cases)
