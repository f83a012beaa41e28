"""S2: A locking subquery gives a row that a write in the same statement's `WITH` has already changed. So two writes that each pick a job with `LIMIT 1 FOR UPDATE SKIP LOCKED` pick the same, and the second does nothing.

Promise: D37. PostgreSQL passes over such a row, with or without `SKIP LOCKED`, and takes the next.
Cause: a lock passes over what the statement's routines have written, but the statement's own writes are gathered until its end.
Shows every time, at both meanings of READ COMMITTED. 0.4.0 has it too. It holds with ON_POSTGRES=1.
"""
from rig import *

PICK = "SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"
TAKE = f"DELETE FROM jobs WHERE id = ({PICK}) RETURNING id"


def case(statement):
    one.must("DELETE FROM jobs", "INSERT INTO jobs VALUES (1), (2), (3)")
    return statement, one.rows(statement), [(1,), (2,)]


with server() as s:
    one = Session(s.url)
    one.must("CREATE TABLE jobs (id int PRIMARY KEY)")
    expect_all(case(f"WITH x AS ({TAKE}), y AS ({TAKE}) TABLE x UNION ALL TABLE y"),
               case(f"WITH x AS ({TAKE}) TABLE x UNION ALL SELECT ({PICK})"))
