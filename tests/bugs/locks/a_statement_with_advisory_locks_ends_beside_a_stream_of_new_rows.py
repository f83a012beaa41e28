"""S4: under PostgreSQL's READ COMMITTED, an update that takes advisory locks is run again for as long as others add and hold new rows.

Seen on d56e7732. After each wait it started afresh, even if the lock had only been shared, and so met the next new row.
"""
# Slow set: takes long.
from rig import *
from _scenes import read_committed, update_beside_a_stream


def beside_a_stream(own_lock, other_lock):
    # A statement that ran alone would be tried some more times after its 40001.
    outcome = update_beside_a_stream(sessions, ["BEGIN", "INSERT INTO earlier VALUES (1)"], own_lock, other_lock)
    sessions[0].must("ROLLBACK")
    return outcome


with server() as s:
    sessions = read_committed(s, 4)
    sessions[0].must("CREATE TABLE u (id int PRIMARY KEY, n int)", "CREATE TABLE earlier (n int)")
    expect_all(("among sharers", beside_a_stream(*["pg_advisory_xact_lock_shared(1)"] * 2), (1, True)),
               ("with a lock for each row", beside_a_stream("pg_advisory_xact_lock(id)", "pg_advisory_xact_lock({row})"), (1, True), ("40001", True)))
