"""S5: under PostgreSQL's READ COMMITTED, a lone update of a counter may fail with 40001, "snapshot too old", during `scale` with no fault.

Seen on 782cca0b too, beside clients that change the rows' primary keys.
"""
# Slow set: takes long, depends on a race.
import itertools
import random
import threading
from rig import *
from _scenes import read_committed

stop = threading.Event()


def work(session):
    """Stops all at the first complaint of an old snapshot, and returns it."""
    while not stop.is_set():
        if random.random() < 0.4:
            session(f"UPDATE carts SET id = nextval('ids') WHERE owner = {random.randint(1, 3)}")
        elif session("UPDATE carts SET n = n + 1") == "40001" and "too old" in session.complaint:
            stop.set()
            return [session.complaint]
    return []


with server() as s:
    sessions = read_committed(s, 10)
    sessions[0].must("CREATE SEQUENCE ids START 10; CREATE TABLE carts (id int PRIMARY KEY, owner int, n int)",
                     "INSERT INTO carts VALUES (1, 1, 0), (2, 2, 0), (3, 3, 0)")
    workers = [meanwhile(work, session) for session in sessions]
    try:
        for checkers in itertools.islice(itertools.cycle((3, 1, 4, 2)), 150):
            if stop.wait(1):
                break
            s.do("scale", f"--checkers={checkers}")
    finally:
        stop.set()
    expect([complaint for worker in workers for complaint in worker.result(60)], [])
