"""S4: sessions that wait for COPY's data keep their permits, so an idle cluster refuses new ones as "overloaded", and other writers wait a second.

D515, and docs/pauses-and-overload.md: a transaction "does not count once it has waited 100 ms for its client". A permit is parked only
at the end of a statement. One that waits for COPY's data used to lapse after a second, and is
now overdue and counts for ever. Beyond 256 on a thread, 16 such sessions a second take all the room, and everybody queues behind them.
Here 50 begin each second. It showed in every run, and 3c6d0995 holds.
A SELECT, FETCH or COPY TO whose client does not read keeps its permit in the same way (gateway_admission_permits).
CONTROL=1 has the same clients pause between two statements.
"""
# Slow set: judges a time.
import collections

from psycopg import pq
from rig import *

PAUSING = "BEGIN; INSERT INTO events VALUES (1)" if os.environ.get("CONTROL") else "COPY events FROM STDIN"
OTHER = "INSERT INTO orders (v) VALUES (1)"

with cluster(gateways=1, gateway_threads=1, journals=1, checkers=1) as running:
    other = Session(running.url)
    other.must("CREATE TABLE events (a int)", "CREATE TABLE orders (id serial PRIMARY KEY, v int)", "INSERT INTO orders (v) VALUES (1)")
    crowd = [pq.PGconn.connect(running.url.encode()) for _ in range(600)]
    assert all(it.status == pq.ConnStatus.OK for it in crowd)

    def arrive():
        for client in crowd:
            client.send_query(PAUSING.encode())
            time.sleep(0.02)

    arrivals, answers, longest = meanwhile(arrive), collections.Counter(), 0
    while not arrivals.done():
        began = time.monotonic()
        answers[other(OTHER)] += 1
        longest = max(longest, time.monotonic() - began)
        time.sleep(0.02)
    arrivals.result()
    refused = 0
    for client in crowd:
        client.consume_input()
        refused += not client.is_busy() and client.get_result().status == pq.ExecStatus.FATAL_ERROR
    print(f"the other session: {dict(answers)}, at most {longest:.2f} s; {refused} of the crowd were refused. {other.complaint}")
    expect_all(("the other session's errors", set(answers) - {1}, set()), ("refusals", refused, 0), ("it waited half a second", longest > 0.5, False))
