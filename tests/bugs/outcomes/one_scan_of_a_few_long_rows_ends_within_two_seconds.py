"""S5: while one scan of a few long rows is under way, its statement has 2 s for each exchange with storage. The promises allow that only after 1,000 rows or 32 exchanges. The answer is right, but late.

Seen on 89181cb3, and on all before. Until its last page, `State::count_page` (crates/commit/transaction/src/state/short_read.rs) cannot tell such a scan from a long one.
journal/bugs/a-few-long-rows-made-a-read-long.md has the fixes that were undone.

Here the second and the third row of a scan each meet a stall of 1.4 s.
"""
# Expected to fail until its bug is fixed.
# Slow set: judges a time.
from rig import *

ASLEEP = 6
QUERY = "SELECT length(body) FROM letters WHERE box = 1 AND pg_sleep(2 + 0 * id) IS NOT NULL"

with cluster(gateways=1, gateway_cache=0) as c:
    one, storage = Session(c.url), c.pids("storage")
    one.must("CREATE TABLE letters (box int, id int, body text, PRIMARY KEY (box, id))",
             "INSERT INTO letters SELECT 1, id, repeat('x', 1100000) FROM generate_series(1, 3) id", "SELECT max(length(body)) FROM letters")
    began, read = time.monotonic(), meanwhile(one.rows, QUERY)
    for moment, sign in [(1, signal.SIGSTOP), (3.4, signal.SIGCONT), (4.5, signal.SIGSTOP), (6.9, signal.SIGCONT)]:
        time.sleep(max(0, began + moment - time.monotonic()))
        send(sign, *storage)
    answer = read.result()
    waited = time.monotonic() - began - ASLEEP
    if waited > 2.5:
        raise Bug(f"a read of three rows gave {answer!r} after waiting for {waited:.2f} s")
