"""S2: under PostgreSQL's READ COMMITTED, a statement that has waited may take other rows or values than there: with `NOT EXISTS`, `IN`, `FOR KEY SHARE`, a volatile function, or a `MERGE` beside an insert.

Seen on 60753cf3. Here the statement runs again, and all of its condition sees the changed row. PostgreSQL goes on from where it waited, and tests that row only against the partners that it had.
Its manual describes few of these results, and those of `NOT EXISTS` and `IN` depend on its plan. No update is lost.
"""
from rig import *
from _scenes import blocked, read_committed

CHANGE = "UPDATE t SET n = 2"


def after_a_wait(statement, others="(2)", before=CHANGE, during="SELECT"):
    a.must("DROP TABLE IF EXISTS t, u", "CREATE TABLE t (id int PRIMARY KEY, n int)", "CREATE TABLE u (n int)",
           "INSERT INTO t VALUES (1, 1)", f"INSERT INTO u VALUES {others}", "BEGIN", before)
    b.must("BEGIN")
    answer = blocked(b, statement, watcher)
    a.must(during, "COMMIT")
    rows = answer.result(20)
    b.must("ROLLBACK")
    return rows


with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE SEQUENCE calls")
    expect_all(
        ("NOT EXISTS", after_a_wait("UPDATE t SET n = n + 10 WHERE NOT EXISTS (SELECT FROM u WHERE u.n = t.n) RETURNING n"), [(12,)]),
        ("IN", after_a_wait("UPDATE t SET n = n + 10 WHERE n IN (SELECT n FROM u) RETURNING n", others="(1), (2)"), []),
        ("FOR KEY SHARE", after_a_wait("SELECT t.n FROM t, u FOR KEY SHARE", before="SELECT FROM u FOR UPDATE", during=CHANGE), [(1,)]),
        ("calls of a volatile function", after_a_wait("UPDATE t SET n = nextval('calls') RETURNING n"), [(2,)]),
        ("MERGE", after_a_wait("MERGE INTO t USING (VALUES (2)) v (id) ON t.id = v.id WHEN MATCHED THEN UPDATE SET n = 9 WHEN NOT MATCHED THEN INSERT VALUES (2, 7)",
                               before="INSERT INTO t VALUES (2, 2)"), "23505"),
    )
