"""S5: a locking cursor with a volatile query locks all its rows at the first fetch, and `ALTER SEQUENCE` does not wait for a transaction that has called `nextval`.

Seen on fd00f39a. Both are documented since 95cb781, where every locking cursor took all its rows at once. No fix has been tried.
"""
from rig import *
from _scenes import read_committed

with server() as s:
    a, b = read_committed(s)
    a.must("CREATE TABLE jobs (id int PRIMARY KEY)", "INSERT INTO jobs VALUES (1), (2), (3)", "CREATE SEQUENCE tickets")

    a.must("BEGIN", "DECLARE next_job CURSOR FOR SELECT id, random() FROM jobs ORDER BY id FOR UPDATE", "FETCH 1 FROM next_job")
    cases = [("the rows that a cursor leaves free", b.rows("SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED"), [(2,), (3,)])]
    a.must("ROLLBACK")

    b.must("SET lock_timeout = '500ms'")
    a.must("BEGIN", "SELECT nextval('tickets')")
    cases.append(("ALTER SEQUENCE beside a caller of nextval", b("ALTER SEQUENCE tickets INCREMENT 2"), "55P03"))
    expect_all(*cases)
