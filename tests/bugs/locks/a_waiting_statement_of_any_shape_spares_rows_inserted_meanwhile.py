"""S2: at READ COMMITTED, some statements that have waited still take rows that were inserted meanwhile: MERGE, and those with a volatile condition, a lock under LIMIT, or locks or writes in several places.

Seen after commit 5f342bb5. The result is a serial one, but PostgreSQL looks again only at the rows that it had found.
Cause: these cannot look again by themselves (`may_look_again`, crates/sql/executor/src/execute/found_rows.rs), and are run again whole.
Fix: read all rows at the first snapshot, and test again only one that has changed.
"""
from rig import *
from _scenes import read_committed

STATEMENTS = [
    ("MERGE INTO carts USING expired ON cart = id WHEN MATCHED THEN DELETE", 1),
    ("DELETE FROM carts WHERE random() < 2", 1),
    ("SELECT count(*) FROM (SELECT FROM carts LIMIT 9 FOR UPDATE) held", 1),
    ("SELECT count(*) FROM (SELECT FROM carts JOIN expired ON cart = id FOR UPDATE) held", 1),
    ("WITH gone AS (DELETE FROM expired) DELETE FROM carts USING expired WHERE cart = id", 1),
]
with server() as s:
    a, b = read_committed(s)
    a.must("CREATE TABLE carts (id int PRIMARY KEY, n int); CREATE TABLE expired (cart int)")
    watcher, cases = Session(s.url), []
    for statement, wanted in STATEMENTS:
        a.must("DELETE FROM carts; DELETE FROM expired; INSERT INTO carts VALUES (1, 0); INSERT INTO expired VALUES (1), (2)",
               "BEGIN; UPDATE carts SET n = 1; INSERT INTO carts VALUES (2, 0)")
        waiting = b.waiting(statement, 0.1)
        while not waiting.done() and not watcher("SELECT count(*) FROM pg_locks WHERE NOT granted"):
            time.sleep(0.1)
        a.must("COMMIT")
        cases.append((statement, waiting.result(20), wanted))
    expect_all(*cases)
