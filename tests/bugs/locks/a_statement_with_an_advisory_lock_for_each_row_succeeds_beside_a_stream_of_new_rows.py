"""S5: under PostgreSQL's READ COMMITTED, an update that takes an advisory lock for each row starts again after each wait for such a lock, and fails with 40001 after 128 restarts. That takes other sessions which keep adding and locking rows. An autocommit statement gets more restarts.

Seen on 4877f7ac. PostgreSQL and 4f9b8974 end after one wait, at a snapshot that hides what was done under the lock. To show
that, the statement starts afresh, even if nothing was done under the lock, and so meets the next row.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from rig import *
from _scenes import read_committed, update_beside_a_stream


def beside_a_stream(*before):
    return update_beside_a_stream(sessions, before, "pg_advisory_xact_lock(id)", "pg_advisory_xact_lock({row})")


with server() as s:
    sessions = read_committed(s, 4)
    sessions[0].must("CREATE TABLE u (id int PRIMARY KEY, n int)", "CREATE TABLE earlier (n int)")
    expect_all(("alone", beside_a_stream(), (1, True)), ("in a block", beside_a_stream("BEGIN", "INSERT INTO earlier VALUES (1)"), (1, True)))
