"""S5: a FOR loop whose locking query calls `nextval` draws no number for a row that it waits for and then leaves out. PostgreSQL leaves a gap there.

Seen on 255b9289. PostgreSQL computes a row before it locks it. No number is given twice.
"""
from rig import *
from _scenes import read_committed, until

with server() as s:
    a, b, c = read_committed(s, 3)
    a.must("CREATE TABLE jobs (id int PRIMARY KEY)", "INSERT INTO jobs VALUES (1), (2), (3)", "CREATE SEQUENCE numbers", "CREATE TABLE log (n bigint)",
           "BEGIN", "DELETE FROM jobs WHERE id = 2")
    b.must("BEGIN")
    loop = meanwhile(b.must, """DO $$ DECLARE n bigint; BEGIN
        FOR n IN SELECT nextval('numbers') FROM jobs ORDER BY id FOR UPDATE LOOP INSERT INTO log VALUES (n); END LOOP; END $$""")
    assert until(lambda: c("SELECT count(*) > 0 FROM pg_locks WHERE NOT granted"), True, 30) is True
    a.must("COMMIT")
    loop.result(60)
    expect(b.rows("SELECT n FROM log ORDER BY n"), [(1,), (3,)])
