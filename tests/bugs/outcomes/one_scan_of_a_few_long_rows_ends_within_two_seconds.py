"""S5: while one scan of a few long rows is under way, its statement has 2 s for each exchange with storage. The promises allow that only after 1,000 rows or 32 exchanges. The answer is right, but late.

Seen on 89181cb3, and on all before. Until its last page, `State::count_page` (crates/commit/transaction/src/state/short_read.rs) cannot tell such a scan from a long one.
journal/bugs/a-few-long-rows-made-a-read-long.md has the fixes that were undone.

Here the second and the third row of a scan each meet a stall of 1.4 s.
"""
# Slow set: judges a time.
from rig import *

ASLEEP = 6
QUERY = "SELECT length(body) FROM letters WHERE box = 1 AND pg_sleep(2 + 0 * id) IS NOT NULL"


def stall_twice(storage):
    """Each pause begins while the statement sleeps, and ends 1.4 s after it has asked for its next row."""
    for _ in range(2):
        time.sleep(1)
        send(signal.SIGSTOP, *storage)
        time.sleep(2.4)
        send(signal.SIGCONT, *storage)


with cluster(gateways=1, gateway_cache=0) as c:
    reader = Session(c.url)
    reader.must("CREATE TABLE letters (box int, id int, body text, PRIMARY KEY (box, id))")
    for id in range(3):
        reader.must(f"INSERT INTO letters VALUES (1, {id}, repeat('x', 1100000))")
    reader.must("SELECT count(*) FROM letters")
    stalls, began = meanwhile(stall_twice, c.pids("storage")), time.monotonic()
    answer = reader.rows(QUERY)
    waited = time.monotonic() - began - ASLEEP
    stalls.result()
    if waited > 2.5:
        raise Bug(f"a read of three rows gave {answer!r} after waiting for {waited:.2f} s")
