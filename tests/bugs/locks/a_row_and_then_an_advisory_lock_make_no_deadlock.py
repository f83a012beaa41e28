"""S5: under PostgreSQL's READ COMMITTED, two transactions deadlock though each takes its rows first and then one advisory lock.

Seen on d56e7732. A statement that started afresh kept its turn at the lock, while it waited for a row that had been added meanwhile.
"""
from rig import *
from _scenes import blocked, read_committed

with server() as s:
    (first, writer, late, watcher), cases = read_committed(s, 4), []
    pid_of_writer, pid_of_late = writer("SELECT pg_backend_pid()"), late("SELECT pg_backend_pid()")
    first.must("CREATE TABLE u (id int PRIMARY KEY, n int)")
    for lock in ["pg_advisory_xact_lock(1)", "pg_advisory_xact_lock_shared(1)", "pg_advisory_lock(1)"]:
        first.must("DELETE FROM u; INSERT INTO u VALUES (0, 0)", "BEGIN", "UPDATE u SET n = 1")
        answer = blocked(writer, f"UPDATE u SET n = n + 1 RETURNING {lock}; SELECT pg_advisory_unlock_all()", watcher)
        late.must("INSERT INTO u VALUES (1, 0); SELECT pg_advisory_xact_lock(1)", "BEGIN", "UPDATE u SET n = 1 WHERE id = 1")
        first.must("COMMIT")
        while not answer.done() and watcher(f"SELECT pg_blocking_pids({pid_of_writer})") != [pid_of_late]:
            time.sleep(0.02)
        cases.append((lock, (late("SELECT pg_advisory_xact_lock(1)"), late("COMMIT"), answer.result(20)), ("", -1, [("",)])))
    expect_all(*cases)
