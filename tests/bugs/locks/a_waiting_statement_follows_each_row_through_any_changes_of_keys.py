"""S2: under PostgreSQL's READ COMMITTED, a statement or a cursor that had waited could not tell a row with a new key from a new row.

Its rivals move rows, trade their keys, delete them, reuse keys and roll back to savepoints. Each row has an owner, by which the test knows it.
"""
import itertools
import random
from rig import *
from _scenes import read_committed, until

KEYS, OWNERS = range(1, 11), range(1, 7)
CHANGED = "WITH done AS ({} RETURNING owner) SELECT owner FROM done ORDER BY 1"
ANY = lambda owner, key: True
# Each with its test of a row, which must pass as it was and as it is, and the most rows that it gives.
STATEMENTS = [
    (CHANGED.format("UPDATE carts SET n = n + 1"), ANY, 6),
    (CHANGED.format("UPDATE carts SET n = n + 1 WHERE random() < 2"), ANY, 6),
    (CHANGED.format("DELETE FROM carts WHERE id <= 5 AND random() < 2"), lambda owner, key: key <= 5, 6),
    (CHANGED.format("UPDATE carts SET n = n + 1 FROM numbers WHERE number = owner"), ANY, 6),
    (CHANGED.format("UPDATE carts SET n = n + 1 FROM numbers WHERE number = id"), lambda owner, key: key == owner, 6),
    ("SELECT owner FROM carts ORDER BY id FOR UPDATE", ANY, 6),
    ("SELECT owner FROM carts ORDER BY id LIMIT 3 FOR UPDATE", ANY, 3),
    ("SELECT owner FROM carts WHERE id IN (1, 2, 3, 7) ORDER BY id FOR SHARE", lambda owner, key: key in (1, 2, 3, 7), 6),
    ("SELECT owner FROM carts JOIN numbers ON number = owner ORDER BY id FOR UPDATE", ANY, 6),
]
newcomers = itertools.count(7)


def change(session, dice, owners):
    """One step of a rival. `owners` has that of each key."""
    taken, free = sorted(owners), [key for key in KEYS if key not in owners]
    step = dice.choice(["move"] * 4 * bool(free) + ["insert"] * 2 * bool(free) + ["delete"] * (len(taken) > 2) + ["undo"])
    if step == "move":
        old, new = dice.choice(taken), dice.choice(free)
        session.must(f"UPDATE carts SET id = {new} WHERE id = {old}")
        owners[new] = owners.pop(old)
    elif step == "insert":
        owners[new := dice.choice(free)] = next(newcomers)
        session.must(f"INSERT INTO carts VALUES ({new}, {owners[new]}, 0)")
    elif step == "delete":
        session.must(f"DELETE FROM carts WHERE id = {(old := dice.choice(taken))}")
        del owners[old]
    else:
        session.must("SAVEPOINT s")
        change(session, dice, dict(owners))
        session.must("ROLLBACK TO s", "RELEASE s")


def survivors(owners, test):
    return [(owner,) for key, owner in sorted(owners.items(), key=lambda it: it[1]) if owner in OWNERS and test(owner, owner) and test(owner, key)]


with server() as s:
    a, b, watcher = read_committed(s, 3)
    a.must("CREATE TABLE carts (id int PRIMARY KEY, owner int, n int); CREATE TABLE numbers AS SELECT generate_series(1, 2000) number")
    RESET = "DELETE FROM carts; INSERT INTO carts SELECT n, n, 0 FROM generate_series(1, 6) n"
    cases = []
    for seed, (statement, test, most) in zip(range(27), itertools.cycle(STATEMENTS)):
        dice, owners = random.Random(seed), dict(zip(OWNERS, OWNERS))
        a.must(RESET, "BEGIN; UPDATE carts SET n = 0")
        waiting = meanwhile(b.rows, statement)
        until(lambda: waiting.done() or watcher("SELECT count(*) > 0 FROM pg_locks WHERE NOT granted"), True, 20)
        for _ in range(8):
            change(a, dice, owners)
        a.must("COMMIT")
        cases.append((f"{statement}, seed {seed}", waiting.result(20), survivors(owners, test)[:most]))
    for seed, (statement, test, most) in zip(range(20), itertools.cycle(STATEMENTS[5:])):
        dice, owners = random.Random(seed), dict(zip(OWNERS, OWNERS))
        a.must(RESET)
        b.must("BEGIN", f"DECLARE c CURSOR FOR {statement}")
        for _ in range(4):
            a.must("BEGIN")
            for _ in range(3):
                change(a, dice, owners)
            a.must("COMMIT")
        cases.append((f"a cursor for {statement}, seed {seed}", b.rows("FETCH ALL c"), survivors(owners, test)[:most]))
        b.must("COMMIT")
    expect_all(*cases)
