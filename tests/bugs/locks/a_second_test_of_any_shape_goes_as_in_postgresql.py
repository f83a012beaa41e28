"""S2: under PostgreSQL's READ COMMITTED, other shapes of statement that have waited took other rows or values than there.

Seen on eaac8eb4. Each case that gives what it did then guards a limit of the fix.
"""
from rig import *
from _scenes import read_committed, until

SCENE = """DROP TABLE IF EXISTS t, u, calls, children, later, parents; CREATE TABLE calls (n int);
    CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 5);
    CREATE TABLE u (n int PRIMARY KEY); INSERT INTO u VALUES (2), (5);
    CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE); INSERT INTO parents VALUES (1, 10), (2, 20);
    CREATE TABLE children (id int REFERENCES parents, code int REFERENCES parents (code));
    CREATE TABLE later (id int REFERENCES parents DEFERRABLE INITIALLY DEFERRED)"""
CHANGE = "UPDATE t SET n = 2"
LACKS = "NOT EXISTS (SELECT FROM u WHERE u.n = t.n)"
MERGE = "MERGE INTO t USING (VALUES (3)) v (id) ON t.id = v.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (3, 3)"
REPLACE = "DELETE FROM parents WHERE id = 1; INSERT INTO parents VALUES (1, 10)"
CASES = [
    (CHANGE, f"SELECT id FROM t WHERE {LACKS} LIMIT 1 FOR UPDATE", [(1,)]),
    (CHANGE, f"DELETE FROM t WHERE {LACKS} AND random() < 2 RETURNING id", [(1,)]),
    (CHANGE, f"DELETE FROM t WHERE id = 9 OR {LACKS} RETURNING id", []),
    (CHANGE, "DELETE FROM t WHERE (n, 1) IN (SELECT n, 1 FROM u) RETURNING id", []),
    (CHANGE, "DELETE FROM t WHERE id IN (SELECT n FROM u) RETURNING id", [(2,)]),
    (CHANGE, "DELETE FROM t WHERE n = ANY (ARRAY(SELECT n FROM u)) RETURNING id", [(2,)]),
    (CHANGE, "UPDATE t SET n = noted(n) WHERE id = 1; SELECT n FROM calls ORDER BY n", [(1,), (2,)]),
    (f"SELECT FROM t WHERE id = 1 FOR UPDATE; {CHANGE}", "SELECT n FROM t ORDER BY id FOR KEY SHARE", [(2,), (5,)]),
    ("INSERT INTO t VALUES (3, 0)", f"DO 'BEGIN {MERGE}; END'", "23505"),
    ("INSERT INTO t VALUES (3, 0); DELETE FROM t WHERE id = 3", MERGE, 1),
    (REPLACE, "INSERT INTO children (code) VALUES (20), (10)", "23503"),
    (REPLACE, "INSERT INTO later VALUES (1)", "23503"),
    (f"SELECT FROM parents WHERE id = 2 FOR UPDATE; {REPLACE}", "INSERT INTO children VALUES (2), (1)", 2),
    ("UPDATE parents SET id = 9 WHERE id = 1; UPDATE parents SET id = 1 WHERE id = 9", "INSERT INTO children VALUES (1)", 1),
]


def after_a_wait(rival, statement):
    a.must(SCENE, "BEGIN", rival)
    answer = meanwhile(b.rows, statement)
    assert until(lambda: watcher(f"SELECT cardinality(pg_blocking_pids({waiter})) > 0"), True, 20), statement
    a.must("COMMIT")
    return answer.result(20)


with server() as s:
    a, b, watcher = read_committed(s, 3)
    waiter = b("SELECT pg_backend_pid()")
    a.must("CREATE FUNCTION noted(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO calls VALUES (n); RETURN n; END'")
    expect_all(*((statement, after_a_wait(rival, statement), wanted) for rival, statement, wanted in CASES))
