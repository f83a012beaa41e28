"""S5: a scan of long rows got 40001 if storage had the processor only now and then, although no exchange came near 2 s.

The third fix of `a_read_of_a_few_long_rows_ends_within_two_seconds` allowed storage a second for each 16 MiB.
"""
# Slow set: judges a time.
from rig import *

with cluster(gateways=1, gateway_cache=0) as c:
    one, storage = Session(c.url), c.pids("storage")
    one.must("CREATE TABLE letters (box int, id int, body text, PRIMARY KEY (box, id))",
             *(f"INSERT INTO letters SELECT 1, {id}, string_agg(md5(random()::text), '') FROM generate_series(1, 35000)" for id in range(28)),
             "SELECT count(*) FROM letters")
    read = meanwhile(one, "SELECT max(length(body)) FROM letters WHERE random() < 2")
    while not read.done():
        send(signal.SIGSTOP, *storage)
        time.sleep(0.3)
        send(signal.SIGCONT, *storage)
        time.sleep(0.004)
    expect(read.result(), 1120000)
