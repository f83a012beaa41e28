"""S5: a read of a few long rows has 2 s for each exchange with storage, where the promises allow that only after 1,000 rows or 32 exchanges. Its answer is right, but late.

Seen on 60753cf3. `State::count_exchange` (crates/commit/transaction/src/state/short_read.rs) takes any page that storage has cut short for one at which it has
filtered or folded many rows. But a page also ends when it has too many bytes.

Here each of two scans of three rows meets a stall of 1.4 s.

Tried three times: having the page say how many rows storage has seen. Each attempt failed honest reads, and was undone (journal/bugs/a-few-long-rows-made-a-read-long.md).
"""
# Slow set: judges a time.
from rig import *

ASLEEP = 4
QUERY = """SELECT (SELECT max(length(body) + random()) FROM letters WHERE round > random())
           FROM generate_series(1, 2) round WHERE pg_sleep(2) IS NOT NULL"""

with cluster(gateways=1, gateway_cache=0) as c:
    one, storage = Session(c.url), c.pids("storage")
    one.must("CREATE TABLE letters (box int, id int, body text, PRIMARY KEY (box, id))",
             "INSERT INTO letters SELECT 1, id, repeat('x', 1100000) FROM generate_series(1, 3) id", "SELECT max(length(body)) FROM letters")
    began, read = time.monotonic(), meanwhile(one.rows, QUERY)
    for moment, sign in [(1, signal.SIGSTOP), (3.4, signal.SIGCONT), (4.5, signal.SIGSTOP), (6.9, signal.SIGCONT)]:
        time.sleep(max(0, began + moment - time.monotonic()))
        was_answered = read.done()
        send(sign, *storage)
    answer = read.result()
    if not was_answered:
        raise Bug(f"a read of six rows gave {answer!r} after waiting for {time.monotonic() - began - ASLEEP:.2f} s")
