"""S4: under PostgreSQL's READ COMMITTED, an update that takes advisory locks is run again for as long as others add and hold new rows.

Seen on d56e7732. After each wait it started afresh, even if the lock had only been shared, and so met the next new row.
"""
# Slow set: takes long.
from rig import *
from _scenes import read_committed

ROUNDS = 200


def beside_a_stream(own_lock, other_lock):
    """During each wait a row is added and held, and the other lock is taken. Gives the answer, and whether the stream was still running."""
    holder, next_holder = rivals
    holder.must("DELETE FROM u; INSERT INTO u VALUES (0, 0)", "BEGIN", "UPDATE u SET n = 1")
    # A statement that ran alone would be tried some more times after its 40001.
    writer.must("BEGIN", "INSERT INTO earlier VALUES (1)")
    answer = meanwhile(writer, f"WITH x AS (UPDATE u SET n = n + 1 RETURNING {own_lock}) SELECT count(*) FROM x")
    for row in range(ROUNDS):
        while not answer.done() and watcher(f"SELECT pg_blocking_pids({pids[writer]})") != [pids[holder]]:
            time.sleep(0.005)
        if answer.done():
            break
        next_holder.must(f"INSERT INTO u VALUES ({row + 1}, 0)", "BEGIN", f"UPDATE u SET n = 1 WHERE id = {row + 1}")
        watcher.must(f"SELECT {other_lock.format(row=row)}")
        holder.must("COMMIT")
        holder, next_holder = next_holder, holder
    has_ended = answer.done()
    holder.must("COMMIT")
    count = answer.result(30)
    writer.must("ROLLBACK")
    return count, has_ended


with server() as s:
    writer, watcher, *rivals = read_committed(s, 4)
    pids = {session: session("SELECT pg_backend_pid()") for session in (writer, *rivals)}
    writer.must("CREATE TABLE u (id int PRIMARY KEY, n int)", "CREATE TABLE earlier (n int)")
    expect_all(("among sharers", beside_a_stream(*["pg_advisory_xact_lock_shared(1)"] * 2), (1, True)),
               ("with a lock for each row", beside_a_stream("pg_advisory_xact_lock(id)", "pg_advisory_xact_lock({row})"), (1, True), ("40001", True)))
