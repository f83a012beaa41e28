"""S5: a scan in the key's order fetches narrow rows one to a round trip, while wide rows of other buckets wait for their turn. The answer is right.

Seen on fd00f39a, and not on 4f9b8974. `Reader::take_scans` sizes a page by the rows that wait.
"""
from rig import *

NARROW = 5000

with cluster(gateways=1, journals=1, checkers=1, gateway_cache=0) as c:
    s = Session(c.url)
    s.must("CREATE TABLE t (shelf int, id int, body text, PRIMARY KEY (shelf, id))", f"INSERT INTO t SELECT 0, generate_series(1, {NARROW}), ''",
           "INSERT INTO t SELECT 1 + n / 2, n, repeat('x', 32000) FROM generate_series(1, 1000) n", "SET ledgerline.patient_reads = on")
    trace = []
    s.connection.add_notice_handler(lambda notice: trace.append(f"{notice.message_primary} {notice.message_detail}"))
    s.must("SET ledgerline.trace = on")
    expect(s.rows(f"SELECT id, body FROM t ORDER BY shelf, id LIMIT {NARROW}") == [(id + 1, "") for id in range(NARROW)], True)
    trips = "".join(trace).count("storage has answered")
    assert trips, trace
    expect(trips < 50, True, what=f"whether {NARROW} narrow rows shared their round trips (the trace shows {trips})")
