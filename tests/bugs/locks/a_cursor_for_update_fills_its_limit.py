"""S2: A cursor with FOR UPDATE and LIMIT returns too few rows if its transaction changes one that it has not yet fetched.

PostgreSQL passes over such a row before it counts, and returns the next in its place. Seen after commit 95cb781.

Cause: all rows of a query that locks are made at once, and a fetch drops those that have changed since, when the limit has already counted them.
Fix: make and lock the rows of such a cursor as they are fetched.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE jobs (id int PRIMARY KEY)", "INSERT INTO jobs SELECT generate_series(1, 9)",
           "BEGIN", "DECLARE c CURSOR FOR SELECT id FROM jobs ORDER BY id LIMIT 3 FOR UPDATE", "FETCH c", "DELETE FROM jobs WHERE id = 3")
    expect(a.rows("FETCH ALL c"), [(2,), (4,)], what="the other rows")
