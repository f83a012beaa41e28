"""S2: under PostgreSQL's READ COMMITTED, a locking query that had waited gave a moved row the place of the one whose key it had taken.

A cursor left such a row out, if it had fetched the other and given its lock back.
"""
from rig import *
from _scenes import queued, read_committed

QUERY = "SELECT owner FROM carts ORDER BY owner FOR UPDATE"
RESET = "DELETE FROM carts; INSERT INTO carts SELECT n, n FROM generate_series(1, 4) n"
REPLACE = "DELETE FROM carts WHERE id = 1; UPDATE carts SET id = 1 WHERE id = 4"
TRADE = "UPDATE carts SET id = 0 WHERE id = 1; UPDATE carts SET id = 1 WHERE id = 4; UPDATE carts SET id = 4 WHERE id = 0"
# After these, a commit has no room to tell of further moves.
MANY_MOVES = "UPDATE others SET id = -id"

with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE carts (id int PRIMARY KEY, owner int); CREATE TABLE others (id int, padding text, PRIMARY KEY (id, padding))",
           "INSERT INTO others SELECT n, repeat('x', 4000) FROM generate_series(1, 100) n")
    cases = []
    for rival, owners in (REPLACE, [2, 3, 4]), (TRADE, [1, 2, 3, 4]), (f"{MANY_MOVES}; {TRADE}", [1, 2, 3, 4]):
        a.must(RESET, f"BEGIN; {rival}")
        waiting = queued(lambda: b.rows(QUERY), watcher)
        a.must("COMMIT")
        cases.append((rival, waiting.result(30), [(owner,) for owner in owners]))
    for rival in REPLACE, TRADE:
        a.must(RESET)
        b.must(f"BEGIN; DECLARE c CURSOR FOR {QUERY}", "SAVEPOINT s; FETCH c; ROLLBACK TO s")
        a.must(rival)
        cases.append((f"a cursor after {rival}", b.rows("FETCH ALL c"), [(2,), (3,), (4,)]))
        b.must("ROLLBACK")
    expect_all(*cases)
