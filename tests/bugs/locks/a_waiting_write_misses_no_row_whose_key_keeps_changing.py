"""S1: at READ COMMITTED, an UPDATE that has waited misses a row whose primary key a rival changes just as it looks again.

Seen on 782cca0b, in one of 35 statements with a volatile condition.
"""
# Slow set: takes long, depends on a race.
import random
from collections import Counter

from rig import *
from _scenes import read_committed

STATEMENTS = [
    *((f"UPDATE carts SET id = nextval('ids') WHERE owner = {owner}", 1) for owner in (1, 2, 3)),
    ("UPDATE carts SET n = abs(n) + 1", 3),
    ("UPDATE carts SET n = abs(n) + 1 FROM owners WHERE owners.id = owner", 3),
    ("UPDATE carts SET n = abs(n) + 1 WHERE random() < 2", 3),
    ("SELECT count(*) FROM (SELECT FROM carts ORDER BY owner LIMIT 5 FOR UPDATE) mine", 3),
    ("DO $$ DECLARE r record; k int = 0; BEGIN FOR r IN SELECT FROM carts ORDER BY owner FOR UPDATE LOOP k = k + 1; END LOOP; ASSERT k = 3; END $$", -1),
]


def work(session, end):
    wrong = []
    while time.monotonic() < end:
        statement, wanted = random.choice(STATEMENTS)
        if (answer := session(statement)) not in (wanted, "40001", "40P01"):
            wrong.append((statement, answer))
    return wrong


with server() as s:
    admin, *sessions = read_committed(s, 9)
    admin.must("CREATE TABLE carts (id int PRIMARY KEY, owner int, n int); INSERT INTO carts SELECT g, g, 0 FROM generate_series(1, 3) g",
               "CREATE TABLE owners (id int PRIMARY KEY); INSERT INTO owners SELECT generate_series(1, 20); CREATE SEQUENCE ids START 10")
    end = time.monotonic() + 15
    wrong = Counter(it for worker in [meanwhile(work, session, end) for session in sessions] for it in worker.result(120))
    expect(dict(wrong), {}, what="statements that missed a row")
