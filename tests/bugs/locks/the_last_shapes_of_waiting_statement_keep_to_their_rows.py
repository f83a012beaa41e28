"""S2: at READ COMMITTED, a few statements that have waited still take other rows than PostgreSQL's: a lone update of a counter, a routine's loop, a routine's statement that calls a volatile routine, and one whose rows a rival has reordered or made to match.

Seen after commit 8e84309a. The result is a serial one, but PostgreSQL looks again only at the row that it waited for.
Cause: the first is a delta, which waits at its commit and is then tried anew. The next two cannot be repeated alone, since they may have had effects
(`prepare_to_repeat`, crates/sql/executor/src/execute/first_run.rs). In the last two, rows are brought up to date before they are sorted and tested.
Fix: test each row as it was, and then again by itself if it has changed by its turn.
"""
from rig import *
from _scenes import read_committed

STATEMENTS = [
    ("UPDATE carts SET marks = marks + 1 WHERE id <> 2", [1]),
    ("DO 'declare c int; begin FOR c IN SELECT id FROM carts WHERE id <> 2 FOR UPDATE LOOP UPDATE carts SET marks = 1 WHERE id = c; END LOOP; END'", [1]),
    ("DO 'begin UPDATE carts SET marks = 1 WHERE id <> 2 AND yes(); END'", [1]),
    ("UPDATE carts SET marks = 1 WHERE id = (SELECT id FROM carts ORDER BY n LIMIT 1 FOR UPDATE)", [1]),
    ("UPDATE carts SET marks = 1 WHERE id IN (1, 2) AND n <> 1 AND random() < 2", [1]),
]
with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE carts (id int PRIMARY KEY, n int, marks int DEFAULT 0)",
           "CREATE FUNCTION yes() RETURNS bool LANGUAGE plpgsql AS 'begin RETURN true; END'")
    cases = []
    for statement, wanted in STATEMENTS:
        a.must("DELETE FROM carts; INSERT INTO carts VALUES (1, 0), (2, 1)", "BEGIN; UPDATE carts SET n = 5 - id; INSERT INTO carts VALUES (3, 9)")
        waiting = b.waiting(statement, 0.1)
        while not waiting.done() and not watcher("SELECT count(*) FROM pg_locks WHERE NOT granted"):
            time.sleep(0.1)
        a.must("COMMIT")
        waiting.result(20)
        cases.append((statement, a("SELECT array_agg(id ORDER BY id) FROM carts WHERE marks > 0"), wanted))
    expect_all(*cases)
