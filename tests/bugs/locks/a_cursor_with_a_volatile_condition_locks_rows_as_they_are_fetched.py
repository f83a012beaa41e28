"""S5: a locking cursor locks all its rows at the first fetch if its condition is volatile, or if a volatile output stands beside a subquery. Its answers are right.

Promise: D115 (a row is locked when it is fetched). docs/sql/queries.md has the exception.
Cause: such a cursor makes its rows ahead of time, and again after a wait. See journal/bugs/a-volatile-cursor-locked-all-its-rows.md.
It holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _scenes import read_committed


def left_free(query):
    a.must("BEGIN", f"DECLARE next_job CURSOR FOR {query} ORDER BY id FOR UPDATE", "FETCH 1 FROM next_job")
    free = b.rows("SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED")
    a.must("ROLLBACK")
    return query, free, [(2,), (3,)]


with server() as s:
    a, b = read_committed(s)
    a.must("CREATE TABLE jobs (id int PRIMARY KEY)", "INSERT INTO jobs VALUES (1), (2), (3)")
    expect_all(left_free("SELECT id FROM jobs WHERE random() < 2"), left_free("SELECT id, random(), (SELECT count(*) FROM jobs) FROM jobs"))
