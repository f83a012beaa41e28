"""S5: at PostgreSQL's READ COMMITTED, a query that locks its rows after `scale` has changed the checkers made the next statement or COMMIT fail with 40001.

Cause: the new checker knew too little of the time since the query's snapshot. Storage now compares the rows, and a changed one still fails.
"""
# Slow set: takes long.
import time

from rig import *

with cluster(checkers=2) as c:
    other = Session(c.urls[0])
    other.must("CREATE TABLE jobs (id int PRIMARY KEY, note text); INSERT INTO jobs SELECT generate_series(1, 300)")
    other.must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    sessions = short, long, stale = [Session(c.urls[0]) for _ in range(3)]
    for session in sessions:
        session.must("BEGIN")
    lock = "SELECT id FROM jobs WHERE id % 3 = {} AND (SELECT pg_sleep(10)) IS NOT NULL ORDER BY id FOR UPDATE"
    queries = [session.waiting(lock.format(number), 1) for number, session in enumerate(sessions)]
    other.must("DELETE FROM jobs WHERE id % 3 = 2")
    time.sleep(2)
    assert c.do("scale", "--checkers=3").returncode == 0
    first, second, third = [query.result(30) for query in queries]
    expect_all(("COMMIT at once", [first, short("COMMIT")], [3, -1]),
               ("another statement", [second, long("SELECT 7"), long("COMMIT")], [1, 7, -1]),
               ("deleted rows were held", third == 2 and stale("COMMIT") == -1, False))
