"""S4: `LOCK TABLE` hardly ever gets its table beside clients that change it or lock it in `ACCESS SHARE` mode.

Seen on 374124ad. It asked for the table's name together with its other keys, and gave all of them back whenever that made a cycle.
"""
import itertools

from rig import *
from _scenes import read_committed

ALTER = "ALTER TABLE t ALTER v SET DEFAULT {}"
numbers = itertools.count()


def repeat(session, *statements):
    rounds = 0
    while time.monotonic() < end:
        answers = [session(it.format(next(numbers))) for it in ("BEGIN", *statements, "COMMIT")]
        rounds += not any(isinstance(it, str) for it in answers)
    return rounds


with server() as s:
    sessions = read_committed(s, 8)
    sessions[0].must("CREATE TABLE t (id int PRIMARY KEY, v int)", "INSERT INTO t VALUES (1, 0)")
    kinds = [["LOCK t", ALTER], [ALTER], ["UPDATE t SET v = v + 1", "SELECT FROM pg_sleep(0.01)"],
             ["LOCK t IN ACCESS SHARE MODE", "SELECT FROM pg_sleep(0.01)"]]
    end = time.monotonic() + 5
    jobs = [meanwhile(repeat, session, *kinds[number // 2]) for number, session in enumerate(sessions)]
    rounds = [job.result(60) for job in jobs]
    locked, altered = sum(rounds[:2]), sum(rounds[2:4])
    expect(3 * locked >= altered, True, what=f"{locked} turns with LOCK TABLE are a fair share beside {altered} without")
