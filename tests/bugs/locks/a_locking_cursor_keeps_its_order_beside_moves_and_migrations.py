"""S2: at READ COMMITTED, a cursor FOR UPDATE sorts a changed row by its new value if any primary key of its table has changed, or if it calls a stable routine and any table has been made or altered.

Seen on 18dfe327 and 255b9289. It gives the right rows, but PostgreSQL keeps the order in which they were found.
Cause: it cannot read as its first run did (`may_keep_to`, crates/sql/executor/src/execute/first_run.rs), so its rows are sorted anew (`make_again`, crates/sql/session/src/session/locking.rs).
Fix: keep the order of the rows that it has found.
"""
from rig import *
from _scenes import read_committed

with server() as s:
    a, b = read_committed(s)
    a.must("CREATE TABLE jobs (id int PRIMARY KEY, n int); CREATE TABLE other (id int)",
           "CREATE FUNCTION yes() RETURNS bool STABLE LANGUAGE plpgsql AS 'begin RETURN EXISTS (TABLE jobs); END'")
    cases = []
    for condition, change in [("false", "UPDATE jobs SET id = 10 WHERE id = 9"), ("id > 99 AND yes()", "ALTER TABLE other ADD note text")]:
        a.must("DELETE FROM jobs; INSERT INTO jobs VALUES (1, 0), (2, 0), (3, 0), (9, 0)")
        b.must("BEGIN", f"DECLARE c CURSOR FOR SELECT id FROM jobs WHERE id < 9 OR {condition} ORDER BY n, id FOR UPDATE", "FETCH c")
        a.must(change)
        b.must("TABLE other")
        a.must("UPDATE jobs SET n = 5 WHERE id = 2")
        cases.append((change, b.rows("FETCH ALL c"), [(2,), (3,)]))
        b.must("ROLLBACK")
    expect_all(*cases)
