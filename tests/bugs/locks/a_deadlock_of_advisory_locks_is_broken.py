"""S4: two sessions that wait for each other's advisory locks hang for ever, and so does a session's lock against a row's.

docs/sql.md admits it ("Deadlocks between sessions' locks are not detected"). A session's lock is a row that waiters poll, in
crates/sql/executor/src/services/advisory.rs, `acquire`, so the wait is in no checker's chain of waits.
Fix: have a waiter follow who waits for whom, as pg_blocking_pids can, and end one side with 40P01.
"""
# Slow set: takes long.
from concurrent.futures import FIRST_COMPLETED, wait

from rig import *


def first_answer(holds, then_wants):
    a, b = Session(s.urls[0]), Session(s.urls[1])
    a.must(holds[0])
    b.must(holds[1])
    both = [a.waiting(then_wants[0]), b.waiting(then_wants[1])]
    end = time.monotonic() + 15
    done, _ = wait(both, 15, FIRST_COMPLETED)
    # The victim hears only once its locks are free, so its rival's row may come first.
    if [it.result() for it in done] == [1]:
        done, _ = wait(both, end - time.monotonic())
    return sorted(str(it.result()) for it in done)[-1] if done else "no answer in 15 s"


with server() as s:
    Session(s.url).must("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
    one, two, three = (f"SELECT pg_advisory_lock({n})" for n in (1, 2, 3))
    row = "BEGIN; SELECT FROM t WHERE id = 1 FOR UPDATE"
    expect_all(("two advisory locks", first_answer((one, two), (two, one)), "40P01"),
               ("an advisory lock and a row", first_answer((three, row), (row, three)), "40P01"))
