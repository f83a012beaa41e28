"""S5: while one scan of a few long rows is under way, stalls of under a second each do not count towards the limit of 2 s on a read. The answer is right, but late.

To count them fails `a_read_of_long_rows_outlasts_crowded_storage`, whose scan waits for 8 s in the same way. See journal/bugs/a-few-long-rows-made-a-read-long.md.

Here five rows of a scan each meet a stall of 0.7 s.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, judges a time.
from rig import *

ROWS = 6
QUERY = "SELECT length(body) FROM letters WHERE box = 1 AND pg_sleep(2 + 0 * id) IS NOT NULL"


def stall_each_row(storage):
    """Each pause begins while the statement sleeps, and ends 0.7 s after it has asked for its next row."""
    for _ in range(ROWS - 1):
        time.sleep(1)
        send(signal.SIGSTOP, *storage)
        time.sleep(1.7)
        send(signal.SIGCONT, *storage)


with cluster(gateways=1, gateway_cache=0) as c:
    reader = Session(c.url)
    reader.must("CREATE TABLE letters (box int, id int, body text, PRIMARY KEY (box, id))",
                *(f"INSERT INTO letters VALUES (1, {id}, repeat('x', 1100000))" for id in range(ROWS)), "SELECT count(*) FROM letters")
    stalls, began = meanwhile(stall_each_row, c.pids("storage")), time.monotonic()
    answer = reader.rows(QUERY)
    waited = time.monotonic() - began - 2 * ROWS
    stalls.result()
    if waited > 2.5:
        raise Bug(f"a read of {ROWS} rows gave {answer!r} after waiting for {waited:.2f} s")
