"""S5: under PostgreSQL's READ COMMITTED, an update that takes an advisory lock for each row fails with 40001 if, in each of over 128 waits, others add a row, hold it, and take the last one's lock. One that runs alone goes on for longer.

Seen on 4877f7ac. PostgreSQL and 4f9b8974 end after one wait, at a snapshot that hides what was done under the lock. To show
that, the statement starts afresh, even if nothing was done under the lock, and so meets the next row.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from rig import *
from _scenes import read_committed

ROUNDS = 200


def beside_a_stream(*before):
    """Gives whether the statement ended while the stream was still running, and its answer."""
    holder, next_holder = rivals
    holder.must("DELETE FROM u; INSERT INTO u VALUES (0, 0)", "BEGIN", "UPDATE u SET n = 1")
    writer.must(*before)
    answer = meanwhile(writer, "WITH x AS (UPDATE u SET n = n + 1 RETURNING pg_advisory_xact_lock(id)) SELECT count(*) FROM x")
    for row in range(ROUNDS):
        while not answer.done() and watcher(f"SELECT pg_blocking_pids({pids[writer]})") != [pids[holder]]:
            time.sleep(0.005)
        if answer.done():
            break
        next_holder.must(f"INSERT INTO u VALUES ({row + 1}, 0)", "BEGIN", f"UPDATE u SET n = 1 WHERE id = {row + 1}")
        watcher.must(f"SELECT pg_advisory_xact_lock({row})")
        holder.must("COMMIT")
        holder, next_holder = next_holder, holder
    has_ended = answer.done()
    holder.must("COMMIT")
    return has_ended, answer.result(30)


with server() as s:
    writer, watcher, *rivals = read_committed(s, 4)
    pids = {session: session("SELECT pg_backend_pid()") for session in (writer, *rivals)}
    writer.must("CREATE TABLE u (id int PRIMARY KEY, n int)", "CREATE TABLE earlier (n int)")
    expect_all(("alone", beside_a_stream(), (True, 1)), ("in a block", beside_a_stream("BEGIN", "INSERT INTO earlier VALUES (1)"), (True, 1)))
