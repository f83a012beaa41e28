"""S5: a `FOR UPDATE` cursor locks all its rows at the first fetch if its `WHERE` calls a volatile function, or if its select list has both a volatile function and a subquery. Its answers are right. One that calls `nextval` is refused with 0A000.

Promise: D115 (a row is locked when it is fetched). docs/sql/queries.md has the exception.
Cause: such a cursor makes its rows ahead of time, and again after a wait. See journal/bugs/a-volatile-cursor-locked-all-its-rows.md.
It holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _scenes import read_committed


def left_free(query):
    a.must("BEGIN")
    refusal = a(f"DECLARE next_job CURSOR FOR {query} ORDER BY id FOR UPDATE")
    fetched = a("FETCH 1 FROM next_job") if refusal == -1 else refusal
    free = b.rows("SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED")
    a.must("ROLLBACK")
    return query, (fetched, free), (1, [(2,), (3,)])


with server() as s:
    a, b = read_committed(s)
    a.must("CREATE TABLE jobs (id int PRIMARY KEY)", "INSERT INTO jobs VALUES (1), (2), (3)", "CREATE SEQUENCE tickets")
    expect_all(left_free("SELECT id FROM jobs WHERE random() < 2"), left_free("SELECT id, random(), (SELECT count(*) FROM jobs) FROM jobs"),
               left_free("SELECT id, nextval('tickets') FROM jobs"))
