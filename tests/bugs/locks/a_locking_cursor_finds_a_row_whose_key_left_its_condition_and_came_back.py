"""S2: under PostgreSQL's READ COMMITTED, a cursor with FOR SHARE now and then leaves out a row that passes its condition both as it was and as it is.

Between DECLARE and FETCH, committed transactions move the row to a key that fails the condition, and back to one that passes. There is no fault.

Promise: at that level a row that changed is locked, and then tested as it is now (docs/isolation.md).

Cause (read, not proven): see journal/bugs/a-locking-cursor-misses-a-row-that-came-back.md.
"""
# Slow set: takes long, depends on a race.
import itertools
import random
from rig import *
from _scenes import read_committed

KEYS, OWNERS, WANTED = range(1, 11), range(1, 7), (1, 2, 3, 7)
newcomers = itertools.count(7)


def change(session, dice, owners):
    """One step of the rival. `owners` has that of each key."""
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


with server() as s:
    a, b = read_committed(s, 2)
    a.must("CREATE TABLE carts (id int PRIMARY KEY, owner int, n int)")
    for _ in range(400):
        # With these dice, one row goes from 3 by 5 and 10 to 1, and another from 1 by 7 and 4 to 10.
        dice, owners = random.Random(6), dict(zip(OWNERS, OWNERS))
        a.must("DELETE FROM carts; INSERT INTO carts SELECT n, n, 0 FROM generate_series(1, 6) n")
        b.must("BEGIN", f"DECLARE c CURSOR FOR SELECT owner FROM carts WHERE id IN {WANTED} ORDER BY id FOR SHARE")
        for _ in range(4):
            a.must("BEGIN")
            for _ in range(3):
                change(a, dice, owners)
            a.must("COMMIT")
        expect_all(("the cursor's rows", b.rows("FETCH ALL c"), sorted((owner,) for key, owner in owners.items() if owner in WANTED and key in WANTED)))
        b.must("COMMIT")
