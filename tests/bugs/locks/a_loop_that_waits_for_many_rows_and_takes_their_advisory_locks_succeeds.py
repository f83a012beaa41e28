"""S5: under PostgreSQL's READ COMMITTED, a routine fails with 40001 if over 128 of its statements wait for a row, and then take an advisory lock that its holder had.

Seen on 4877f7ac, and not on 4f9b8974. No row is added here. Each such statement has the whole routine start afresh, and all of
those starts count against one bound (`MOST_FRESH_STARTS`). It would be enough to start that statement afresh.
"""
# Slow set: takes long.
from rig import *
from _scenes import read_committed

ROWS = 150
CHANGE = "UPDATE u SET n = n + 1 WHERE id = {} RETURNING pg_advisory_xact_lock(id)::text"

with server() as s:
    writer, watcher, holder, next_holder = sessions = read_committed(s, 4)
    pids = {session: session("SELECT pg_backend_pid()") for session in sessions}
    writer.must("CREATE TABLE u (id int PRIMARY KEY, n int)", f"INSERT INTO u SELECT generate_series(1, {ROWS}), 0", "CREATE TABLE earlier (n int)")
    holder.must("BEGIN", CHANGE.format(1))
    writer.must("BEGIN", "INSERT INTO earlier VALUES (1)")
    answer = meanwhile(writer, f"DO $$ DECLARE x text; BEGIN FOR i IN 1..{ROWS} LOOP {CHANGE.format('i')} INTO x; END LOOP; END $$")
    for row in range(1, ROWS + 1):
        while not answer.done() and watcher(f"SELECT pg_blocking_pids({pids[writer]})") != [pids[holder]]:
            time.sleep(0.005)
        next_holder.must("BEGIN", CHANGE.format(row + 1))
        holder.must("COMMIT")
        holder, next_holder = next_holder, holder
    holder.must("COMMIT")
    expect(answer.result(30), -1, what="the loop")
    expect(writer("SELECT count(*) FROM u WHERE n = 2"), ROWS, what="the rows that both have changed")
