"""S2: under PostgreSQL's READ COMMITTED, a child was rejected for a replaced parent that PostgreSQL does not wait for, and other children were accepted under one that it does.

Seen on 8e3e0cce. The first had a deferred key, or one that names a unique column. The others were accepted beside a changed key, beyond a statement's first 1,024 parents, and after an earlier wait.
"""
from rig import *
from _scenes import blocked, read_committed, until

SCENE = """DROP TABLE IF EXISTS children, later, parents;
    CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE); INSERT INTO parents SELECT n, n FROM generate_series(1, 1100) n;
    CREATE TABLE children (id int REFERENCES parents, code int REFERENCES parents (code), n int UNIQUE);
    CREATE INDEX ON children (id); CREATE INDEX ON children (code);
    CREATE TABLE later (one int REFERENCES parents INITIALLY DEFERRED, other int REFERENCES parents INITIALLY DEFERRED)"""
REPLACE = "DELETE FROM parents WHERE id = 1; INSERT INTO parents VALUES (1, 1)"
LOCK = "SELECT FROM parents WHERE id = 2 FOR UPDATE"
# Each rival commits once the statement waits for it.
CASES = [
    ([f"{LOCK}; {REPLACE}"], "INSERT INTO children (code) VALUES (2), (1)", 2),
    ([f"{LOCK}; {REPLACE}"], "INSERT INTO later VALUES (2), (1)", 2),
    ([f"{LOCK}; {REPLACE}"], "INSERT INTO later VALUES (3, 2), (1, 3)", 2),
    ([f"{LOCK}; {REPLACE}"], "INSERT INTO later VALUES (3, 1), (2, 3)", "23503"),
    ([f"{REPLACE}; UPDATE parents SET id = 0 WHERE id = 5"], "INSERT INTO children VALUES (1)", "23503"),
    (["UPDATE parents SET id = 0 WHERE id = 1; INSERT INTO parents VALUES (1)"], "INSERT INTO children VALUES (1)", "23503"),
    (["UPDATE parents SET code = 0 WHERE id = 1; INSERT INTO parents VALUES (0, 1)"], "INSERT INTO children (code) VALUES (1)", "23503"),
    (["UPDATE parents SET id = 0 WHERE id = 1"], "INSERT INTO children (code) VALUES (1)", 1),
    ([REPLACE], "INSERT INTO children SELECT generate_series(1100, 1, -1)", "23503"),
    ([LOCK, REPLACE], "INSERT INTO children VALUES (2), (1)", "23503"),
    (["INSERT INTO children (n) VALUES (7); DELETE FROM children", REPLACE], "INSERT INTO children (id, n) VALUES (1, 7)", "23503"),
]


def after_waits(works, statement):
    watcher.must(SCENE)
    for rival, work in zip(rivals, works):
        rival.must("BEGIN", work)
    answer = blocked(child, statement, watcher)
    for rival in rivals[:len(works)]:
        is_awaited = f"SELECT {rival('SELECT pg_backend_pid()')} = ANY (pg_blocking_pids({waiter}))"
        assert until(lambda: watcher(is_awaited), True, 30), statement
        rival.must("COMMIT")
    return answer.result(30)


with server() as s:
    child, watcher, *rivals = read_committed(s, 4)
    waiter = child("SELECT pg_backend_pid()")
    expect_all(*((f"{statement}, after {works}", after_waits(works, statement), wanted) for works, statement, wanted in CASES))
