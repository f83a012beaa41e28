"""S2: at READ COMMITTED, two rare statements that have waited take other rows than PostgreSQL's: a volatile write whose NOT EXISTS a rival's change has made true, and a loop whose locking query has a volatile routine in its condition.

The result is a serial one, but PostgreSQL looks again only at the row that it waited for.
Cause: an anti-join is not asked whether a changed row had a partner at first, and nor is a join by a range of an index (crates/sql/executor/src/execute/as_found.rs).
Such a loop's query cannot be read twice, nor can one that locks in a subquery, so the client's statement starts afresh (`lock_for_loop`, crates/sql/executor/src/execute/lock.rs).
Fix: keep the join's whole condition in the plan, and test the one row again where it is locked.
"""
from rig import *
from _scenes import read_committed, until

STATEMENTS = [
    "UPDATE carts SET marks = 1 WHERE NOT EXISTS (SELECT FROM spared WHERE spared.n = carts.n) AND random() < 2",
    "DO 'declare c int; begin FOR c IN SELECT id FROM carts WHERE id <> 2 AND yes() FOR UPDATE LOOP UPDATE carts SET marks = 1 WHERE id = c; END LOOP; END'",
]
with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE carts (id int PRIMARY KEY, n int, marks int DEFAULT 0); CREATE TABLE spared AS SELECT 1 AS n",
           "CREATE FUNCTION yes() RETURNS bool LANGUAGE plpgsql AS 'begin RETURN true; END'")
    cases = []
    for statement in STATEMENTS:
        a.must("DELETE FROM carts; INSERT INTO carts VALUES (1, 0), (2, 1)", "BEGIN; UPDATE carts SET n = 5 - id; INSERT INTO carts VALUES (3, 9)")
        waiting = b.waiting(statement, 0.1)
        until(lambda: watcher("SELECT count(*) > 0 FROM pg_locks WHERE NOT granted"), True, 20)
        a.must("COMMIT")
        waiting.result(20)
        cases.append((statement, a("SELECT array_agg(id ORDER BY id) FROM carts WHERE marks > 0"), [1]))
    expect_all(*cases)
