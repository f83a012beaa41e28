"""A read of two long rows that meets a stall of storage at each."""
from rig import *

ASLEEP = 4
QUERY = """SELECT (SELECT max(length(body) + random()) FROM letters WHERE box = 1 AND round > random())
           FROM generate_series(1, 2) round WHERE pg_sleep(2) IS NOT NULL"""


def expect_end_within_two_seconds(row_bytes):
    with cluster(gateways=1, gateway_cache=0) as c:
        one, storage = Session(c.url), c.pids("storage")
        one.must("CREATE TABLE letters (box int, id int, body text, PRIMARY KEY (box, id))",
                 f"INSERT INTO letters VALUES (1, 1, repeat('x', {row_bytes}))", "SELECT max(length(body)) FROM letters")
        began, read = time.monotonic(), meanwhile(one.rows, QUERY)
        for moment, sign in [(1, signal.SIGSTOP), (3.3, signal.SIGCONT), (5, signal.SIGSTOP), (6.9, signal.SIGCONT)]:
            time.sleep(max(0, began + moment - time.monotonic()))
            was_answered = read.done()
            send(sign, *storage)
        answer = read.result()
        if not was_answered:
            raise Bug(f"a read of two rows gave {answer!r} after waiting for {time.monotonic() - began - ASLEEP:.2f} s")
