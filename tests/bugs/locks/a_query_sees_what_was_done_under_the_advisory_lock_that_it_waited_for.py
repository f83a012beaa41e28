"""S2: under PostgreSQL's READ COMMITTED, a query with `FOR KEY SHARE` that had waited for an advisory lock missed what was done under it.

Seen on 8e3e0cce. PostgreSQL's misses it too, but docs/sql.md promises a snapshot that shows it all (D29). So this does not hold on PostgreSQL.
"""
from rig import *
from _scenes import blocked, read_committed


def after_a_wait(clause):
    a.must("DELETE FROM t; INSERT INTO t VALUES (1, 1)", "BEGIN", "SELECT pg_advisory_xact_lock(1)")
    answer = blocked(b, f"SELECT n FROM t WHERE pg_advisory_xact_lock(1) IS NOT NULL ORDER BY id {clause}", watcher)
    a.must("UPDATE t SET n = 2", "INSERT INTO t VALUES (2, 3)", "COMMIT")
    return answer.result(20)


with cluster() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE t (id int PRIMARY KEY, n int)")
    expect_all(*((clause, after_a_wait(clause), [(2,), (3,)]) for clause in ("FOR KEY SHARE", "FOR SHARE", "FOR UPDATE", "")))
