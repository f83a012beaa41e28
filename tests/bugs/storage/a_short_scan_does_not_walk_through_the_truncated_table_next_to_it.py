"""S5: A short scan that reaches the end of its table walks through all the rows of the next, if that was truncated under an open snapshot.

Promise: D108. Other tables' reads do not pay for the removal of a table.
Cause: an iterator without an upper bound. RocksDB passes one by one over the rows that a deletion in their own file covers, and does not
count them for `max_skippable_internal_keys`. CONTROL=1 leaves out the TRUNCATE.
"""
# Slow set: takes long, judges a time.
from rig import *
from _stores import await_flushes

with cluster(gateways=1, journals=1, checkers=1, gateway_threads=1, gateway_cache=0, storage_memory=128) as c:
    s = Session(c.url)
    s.must("CREATE TABLE a (g int, k int, PRIMARY KEY (g, k))", "CREATE TABLE b (g int, k int, t text, PRIMARY KEY (g, k))",
           "CREATE TABLE other (id int PRIMARY KEY, t text)")
    for i in range(30):
        s.must(f"INSERT INTO b SELECT 1, i, md5(i::text) FROM generate_series({i * 100000}, {i * 100000 + 99999}) i")
    s.must("INSERT INTO a SELECT 1, -i FROM generate_series(1, 100000) i")
    await_flushes(c)
    # Only so that the end of `a` is not in the stores' caches.
    send(signal.SIGKILL, *c.pids("storage"))
    time.sleep(2)
    assert c.healthy()
    report = Session(c.url)
    report.must("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT * FROM other WHERE id = 2")
    if not os.environ.get("CONTROL"):
        s.must("TRUNCATE b")
    for _ in range(130):
        s("INSERT INTO other VALUES (2, random()::text) ON CONFLICT (id) DO UPDATE SET t = excluded.t")
        time.sleep(0.7)
    took = []
    for j in range(16):
        began = time.monotonic()
        rows = s.rows(f"SELECT * FROM a WHERE g = 1 AND k > {j} LIMIT 5")
        took.append(round((time.monotonic() - began) * 1000))
        expect(rows, [])
        time.sleep(1)
    print("milliseconds:", took)
    if max(took) > 150:
        raise Bug(f"a scan that found no rows took {max(took)} ms")
