"""S2: under PostgreSQL's READ COMMITTED, a statement that waited for a row and then took an advisory lock missed what was done under that.

Seen on 4f9b8974. It went on reading at the snapshot from before its wait. PostgreSQL's does too, but docs/sql.md promises a snapshot
that shows it all (D29). So this does not hold on PostgreSQL.
"""
from rig import *
from _scenes import blocked, read_committed

TOTAL = "(SELECT sum(n) FROM t)"
UPDATE = f"UPDATE u SET n = {TOTAL} RETURNING n, pg_advisory_xact_lock(1)"
STATEMENTS = [UPDATE, UPDATE.replace("xact_lock", "xact_lock_shared"), UPDATE.replace("xact_lock", "lock"), "SELECT in_a_routine()",
              f"INSERT INTO totals SELECT {TOTAL} FROM (SELECT pg_advisory_xact_lock(id) FROM (SELECT id FROM u FOR UPDATE) x) y RETURNING n"]


def after_a_wait(statement, holder_of_row, lock=1):
    a.must("DELETE FROM t; INSERT INTO t VALUES (1, 1)", "BEGIN", f"SELECT pg_advisory_xact_lock({lock})")
    holder_of_row.must("BEGIN", "UPDATE u SET n = n + 1")
    answer = blocked(b, statement, watcher)
    if holder_of_row is not a:
        holder_of_row.must("COMMIT")
        while not answer.done() and watcher(f"SELECT pg_blocking_pids({pid_of_b})") != [pid_of_a]:
            time.sleep(0.02)
    a.must("UPDATE t SET n = 2", "INSERT INTO t VALUES (2, 3)", "COMMIT")
    total = answer.result(20)[0][0]
    b.must("SELECT pg_advisory_unlock_all()")
    return total


with cluster() as s:
    a, b, c, watcher = read_committed(s, 4)
    pid_of_a, pid_of_b = a("SELECT pg_backend_pid()"), b("SELECT pg_backend_pid()")
    a.must("CREATE TABLE t (id int PRIMARY KEY, n int)", "CREATE TABLE u (id int PRIMARY KEY, n int)", "INSERT INTO u VALUES (1, 0)", "CREATE TABLE totals (n int)",
           f"CREATE FUNCTION in_a_routine() RETURNS int LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN {UPDATE} INTO r; RETURN r.n; END $$")
    expect_all(*((f"{statement}, behind {whom}", after_a_wait(statement, holder), 5)
                 for statement in STATEMENTS for whom, holder in [("one holder", a), ("two", c)]),
               ("beside another lock, as in PostgreSQL", after_a_wait(UPDATE, a, lock=2), 1))
