"""S5: under PostgreSQL's READ COMMITTED, a statement that has waited calls a volatile function less often than PostgreSQL does, so `nextval` may give it lower numbers. No update is lost.

Seen on eaac8eb4 too. PostgreSQL computes a row's new values and a query's outputs before it waits for the row, and throws them away if the row has changed.
Here such calls are made only for a changed row that is kept, and among a query's outputs only for `nextval`.
The rest has not been built: a row that is left out never leaves its scan, and a second pass to find it would repeat the effects of volatile conditions.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _scenes import blocked, read_committed


def after_a_wait(statement):
    a.must("DELETE FROM t; INSERT INTO t VALUES (1, 1), (2, 1); SELECT setval('calls', 1, false)", "BEGIN", "UPDATE t SET n = 2 WHERE id = 1")
    answer = blocked(b, statement, watcher)
    a.must("COMMIT")
    answer.result(20)
    return a("SELECT last_value FROM calls")


with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE t (id int PRIMARY KEY, n int)", "CREATE SEQUENCE calls",
           "CREATE FUNCTION counted() RETURNS bigint LANGUAGE plpgsql AS $$BEGIN RETURN nextval('calls'); END$$")
    expect_all(("a row that is left out", after_a_wait("UPDATE t SET n = nextval('calls') WHERE n = 1"), 2),
               ("an output", after_a_wait("SELECT counted() FROM t WHERE id = 1 FOR UPDATE"), 2))
