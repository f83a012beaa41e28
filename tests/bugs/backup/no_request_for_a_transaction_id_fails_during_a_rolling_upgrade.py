"""S5: During a rolling upgrade, transactions that ask for their id wait 2 s and get 40001, "timed out waiting for a checker", at gateways that are not restarted.

The first round of restarts replaces 0.4.1, whose binary LEDGERLINE_0_4_1 names, and the second has no process of it to blame.

Promise: D382 (no request fails during a rolling upgrade).
Cause: the id takes a lock by a `Question::Pick` (crates/commit/transaction/src/locks/picking.rs), which is never put to a stopped checker's successor.
From version 9 on a planned stop no longer shows it, but a kill does.
"""
# Slow set: takes long, depends on a race.
import itertools

import _machines
import rig
from rig import *
from _images import *
from _machines import THREE, fleet

NEW, numbers, over, failures = rig.BINARY, itertools.count(), threading.Event(), []


def order(url):
    while not over.is_set():
        with contextlib.suppress(psycopg.OperationalError):
            session = Session(url)
            while not over.wait(0.01):
                if session(f"BEGIN; INSERT INTO orders VALUES ({next(numbers)}); SELECT pg_current_xact_id()") == "40001":
                    failures.append(session.complaint)
                session.must("COMMIT")
        time.sleep(0.1)


rig.BINARY = _machines.BINARY = os.environ["LEDGERLINE_0_4_1"]
with fleet(THREE[0], f"gateway = 1, {THREE[1]}", THREE[2], tuning=["--gateway-threads=1"]) as f:
    Session(f[0].url).must("CREATE TABLE orders (id int PRIMARY KEY)")
    rig.BINARY = _machines.BINARY = NEW
    clients = [meanwhile(order, f[number % 2].url) for number in range(4)]
    for machine in 2 * f.machines:
        time.sleep(1.5)
        machine.run.terminate()
        machine.run.wait()
        start([machine])
        assert f.healthy()
    over.set()
    for client in clients:
        client.result(30)
    expect(failures, [], what="the requests that failed")
