"""S4: under PostgreSQL's READ COMMITTED, an `UPDATE … FROM` of six rows can take over ten seconds, or fail with 40001, while several clients keep changing those rows' primary keys.

Seen on 782cca0b too. It ends by luck or when they stop, and has then changed each row once. A join with `FOR UPDATE` waits likewise.
"""
# Slow set: takes long, depends on a race.
import threading
from rig import *
from _scenes import read_committed

stop = threading.Event()


def move(session, owner):
    while not stop.is_set():
        session("BEGIN")
        session(f"UPDATE carts SET id = nextval('ids') WHERE owner = {owner}")
        time.sleep(0.005)
        session("COMMIT")


with server() as s:
    writer, *movers = read_committed(s, 7)
    writer.must("CREATE SEQUENCE ids START 100; CREATE TABLE carts (id int PRIMARY KEY, owner int, n int)",
                "CREATE TABLE owners AS SELECT generate_series(1, 6) id; INSERT INTO carts SELECT id, id, 0 FROM owners",
                "SET statement_timeout = '10s'")
    moving = [meanwhile(move, session, owner) for owner, session in enumerate(movers, 1)]
    try:
        time.sleep(0.5)
        for _ in range(60):
            expect(writer("UPDATE carts SET n = n + 1 FROM owners WHERE owners.id = owner"), 6)
    finally:
        stop.set()
        for mover in moving:
            mover.result(30)
