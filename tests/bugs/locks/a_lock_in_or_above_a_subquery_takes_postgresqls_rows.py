"""S5: a lock in a view, or above one that is sorted or has a limit, took other rows than PostgreSQL's.

Seen on eaac8eb4. Every row that was returned was locked.
"""
from rig import *

CASES = [
    ("SELECT id FROM locking WHERE next = (SELECT 3)", {2}),
    ("SELECT id FROM locking WHERE id + 0 * random() = 2", {2}),
    ("SELECT id FROM first_three WHERE id >= 3 FOR UPDATE", {1, 2, 3}),
    ("SELECT id FROM (SELECT * FROM t ORDER BY id LIMIT 1 OFFSET 1) x FOR UPDATE", {1, 2}),
    ("SELECT id FROM sorted WHERE id > 2 ORDER BY id DESC LIMIT 1 FOR UPDATE", {3, 4, 5}),
    ("SELECT id FROM (SELECT * FROM sorted ORDER BY id DESC LIMIT 1) x FOR UPDATE", {1, 2, 3, 4, 5}),
    ("SELECT id FROM sorted LIMIT 1 FOR UPDATE", {1}),
]


def locked_by(query):
    a.must("BEGIN", query)
    free = {row[0] for row in b.rows("SELECT id FROM t FOR UPDATE SKIP LOCKED")}
    a.must("ROLLBACK")
    return {1, 2, 3, 4, 5} - free


with server() as s:
    a, b = Session(s.url), Session(s.url)
    a.must("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 5)",
           "CREATE VIEW locking AS SELECT id, id + 1 AS next FROM t FOR UPDATE",
           "CREATE VIEW sorted AS SELECT * FROM t ORDER BY id", "CREATE VIEW first_three AS SELECT * FROM t ORDER BY id LIMIT 3")
    expect_all(*((query, locked_by(query), wanted) for query, wanted in CASES))
