"""S5: The console now drops visitors that have the right password, with no answer, if over 64 connect before the first has sent its request. On 0.4.0 they wait, and all get 200.

Promise: D396 (the console answers while its machine reaches the sequencer; `/health` and `/metrics` share the port). No fault. 0.4.0 does not have the bug.
Cause: `serve` (crates/operate/console/src/server.rs, 4dea7a59) aborts the oldest connection that has not been let in, however young it is, and even while its password is checked.
Seen 3 of 3 on 2b2d79ac. It holds with CONTROL=1, which has 50 visitors.
"""
# Slow set: depends on a race.
from _console import *

VISITORS = 50 if os.environ.get("CONTROL") else 120
together = threading.Barrier(VISITORS)


def visit():
    together.wait()
    try:
        return console_status(c, password)
    except OSError as error:
        return str(error)


with guarded_cluster() as (c, password):
    assert console_status(c, password) == 200
    for _ in range(20):
        visits = [meanwhile(visit) for _ in range(VISITORS)]
        expect({it.result() for it in visits}, {200}, what="the console's answers")
