"""S2: at READ COMMITTED, more shapes of statement that have waited see a rival's other rows, or take one that only the rival's change has made match.

Seen on 782cca0b. The result is a serial one, but not PostgreSQL's.
"""
from rig import *
from _scenes import read_committed, until


def loop(query, body="INSERT INTO log VALUES (r.n);"):
    return f"DO $$ DECLARE r record; BEGIN FOR r IN {query} LOOP {body} END LOOP; END $$; SELECT n FROM log ORDER BY place"


CHANGE = "UPDATE carts SET n = n + 5 WHERE id > 1; INSERT INTO carts VALUES (9, 1)"
CASES = [
    ("UPDATE carts SET n = total() WHERE id = 2 RETURNING n", [4]),
    ("UPDATE carts SET n = n WHERE id = 2 RETURNING (SELECT count(*) FROM carts)", [3]),
    ("UPDATE carts SET n = (SELECT n FROM carts WHERE id = 3 FOR UPDATE) + 100 * total() WHERE id = 2 RETURNING n", [408]),
    ("SELECT n + 100 * total() FROM carts WHERE id = 2 FOR UPDATE", [406]),
    ("SELECT id FROM carts LEFT JOIN sizes ON size = n WHERE size IS NULL ORDER BY id LIMIT 9 FOR UPDATE OF carts", [1, 3]),
    ("SELECT id FROM carts WHERE id = 2 AND NOT EXISTS (SELECT FROM sizes WHERE size = n) LIMIT 9 FOR UPDATE", []),
    ("SELECT size FROM carts JOIN sizes ON size BETWEEN 0 AND n WHERE id = 2 LIMIT 9 FOR UPDATE OF carts", [1]),
    (loop("SELECT n + size AS n FROM carts JOIN sizes ON size <= n WHERE yes() ORDER BY id, size FOR UPDATE OF carts"), [7, 9, 10]),
    (loop("WITH mine AS (SELECT n FROM carts ORDER BY id FOR UPDATE) TABLE mine"), [0, 6, 8]),
    # Its first round waits for a row that it then does not want, and which the loop comes to next.
    (loop("SELECT * FROM carts ORDER BY id FOR NO KEY UPDATE",
          "INSERT INTO log SELECT r.n + n FROM carts WHERE id = 9; UPDATE carts SET n = -1 WHERE n = 1 AND r.id = 1;"), [7, 9]),
]
with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE carts (id int PRIMARY KEY, n int); CREATE TABLE log (n int, place serial)",
           "CREATE TABLE sizes (size int PRIMARY KEY); INSERT INTO sizes VALUES (1), (2), (4)",
           "CREATE FUNCTION yes() RETURNS bool LANGUAGE plpgsql AS 'begin RETURN true; END'",
           "CREATE FUNCTION total() RETURNS int STABLE LANGUAGE plpgsql AS 'begin RETURN (SELECT sum(n) FROM carts); END'")
    cases, waiter = [], b("SELECT pg_backend_pid()")
    for statements, wanted in CASES:
        a.must("DELETE FROM log; DELETE FROM carts; INSERT INTO carts VALUES (1, 0), (2, 1), (3, 3)", f"BEGIN; {CHANGE}")
        statement, *afterwards = statements.replace("$$; ", "$$\n").split("\n")
        waiting = meanwhile(b.rows, statement)
        until(lambda: waiting.done() or watcher(f"SELECT cardinality(pg_blocking_pids({waiter})) > 0"), True, 20)
        a.must("COMMIT")
        rows = waiting.result(20)
        cases.append((statement, b.rows(*afterwards) if afterwards else rows, [(it,) for it in wanted]))
    expect_all(*cases)
