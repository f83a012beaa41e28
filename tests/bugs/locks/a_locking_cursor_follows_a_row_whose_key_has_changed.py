"""S2: at READ COMMITTED, a cursor FOR UPDATE leaves out a row whose primary key a rival has changed since the cursor was opened.

Seen on 3d2ff08b. PostgreSQL gives the row in its place, with its new key.
Cause: the cursor knows its rows by their keys (`among_those_found`, crates/sql/session/src/session/locking.rs).
Fix: take new rows too once a key has changed, as other statements do.
"""
from rig import *
from _scenes import read_committed

with server() as s:
    a, b = read_committed(s)
    a.must("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2), (3)")
    b.must("BEGIN", "DECLARE c CURSOR FOR SELECT id FROM jobs ORDER BY id FOR UPDATE", "FETCH c")
    a.must("UPDATE jobs SET id = 30 WHERE id = 3")
    expect_all(("the other rows", b.rows("FETCH ALL c"), [(2,), (30,)]))
