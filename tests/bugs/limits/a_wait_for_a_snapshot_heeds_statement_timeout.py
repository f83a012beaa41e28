"""S5: A query that waits for its snapshot ignores `statement_timeout` and a cancel. With a timeout of 100 ms it takes 1.95 s, and then gets 40001.

Any gateway that is cut off does this. Here the sequencer is paused instead.

Promise: D59 (a statement ends within a second of its timeout or a cancel).
Cause, by reading: `Session::load_catalog` and `preview_catalog` in crates/sql/session/src/session/snapshot.rs do not wait under `interruptible`.
It showed in 3 of 3 runs. Control: CONTROL=1 pauses storage instead, and ends with 0.
"""
# Expected to fail until its bug is fixed.
from rig import *

with cluster(gateway_cache=0) as s:
    Session(s.url).must("CREATE TABLE seats (id int PRIMARY KEY)")
    timed, cancelled, cases = Session(s.url), Session(s.url), []
    timed.must("TABLE seats", "SET statement_timeout = 100")
    paused = s.pids("storage" if os.environ.get("CONTROL") else "sequencer")
    send(signal.SIGSTOP, *paused)
    try:
        time.sleep(0.5)
        for what, session in ("a timeout", timed), ("a cancel", cancelled):
            began, answer = time.monotonic(), session.waiting("TABLE seats", 0.1)
            if session is cancelled:
                session.connection.cancel_safe()
            code, took = answer.result(20), time.monotonic() - began
            cases.append((f"{code} came after {took:.2f} s, with {what} at 0.1 s. In time", took < 1.3, True))
    finally:
        send(signal.SIGCONT, *paused)
    expect_all(*cases)
