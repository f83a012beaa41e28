"""S1: under PostgreSQL's READ COMMITTED, writes of many shapes must each change every row once, while rivals at two gateways move the rows and reuse their keys.

It guards the fix for moved keys. A write may fail in a deadlock or on a duplicate, and has then changed nothing.
"""
# Slow set: takes long, depends on a race.
import random
import threading
from rig import *
from _scenes import read_committed

ROWS = 6
WRITES = [
    "UPDATE carts SET n = n + 1",
    "UPDATE carts SET n = n + 1 WHERE random() < 2",
    "UPDATE carts SET n = n + 1 FROM owners WHERE owners.id = owner",
    "MERGE INTO carts USING owners ON owners.id = owner WHEN MATCHED THEN UPDATE SET n = n + 1",
    "WITH held AS (SELECT owner FROM carts ORDER BY owner LIMIT 100 FOR UPDATE) UPDATE carts SET n = n + 1 FROM held WHERE held.owner = carts.owner",
]
stop, miscounted = threading.Event(), []


def run(session, statement, wanted):
    answer = session(statement)
    if answer not in (wanted, "40P01", "23505"):
        miscounted.append((statement, answer))
    return answer == wanted


def move(session, dice):
    while not stop.is_set():
        owner = dice.randint(1, ROWS)
        session("BEGIN")
        for key in dice.choices(["nextval('ids')", dice.randint(1, 2 * ROWS)], k=dice.randint(1, 2)):
            if not run(session, f"UPDATE carts SET id = {key} WHERE owner = {owner}", 1):
                break
        time.sleep(0.003)
        session("COMMIT")


def write(session, dice):
    done = 0
    while not stop.is_set():
        done += run(session, dice.choice(WRITES), ROWS)
    return done


with server() as s:
    sessions = read_committed(s, 8)
    sessions[0].must("CREATE SEQUENCE ids START 100; CREATE TABLE carts (id int PRIMARY KEY, owner int, n int)",
                     f"CREATE TABLE owners AS SELECT generate_series(1, {ROWS}) id; INSERT INTO carts SELECT id, id, 0 FROM owners")
    jobs = [meanwhile(write if seed < 2 else move, session, random.Random(seed)) for seed, session in enumerate(sessions)]
    time.sleep(30)
    stop.set()
    done = sum(job.result(60) or 0 for job in jobs)
    expect_all(("wrong counts", miscounted[:5], []), ("the rows", sessions[0].rows("SELECT n FROM carts"), [(done,)] * ROWS))
