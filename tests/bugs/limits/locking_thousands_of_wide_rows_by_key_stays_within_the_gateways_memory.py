"""S4: statements that lock or write, and fetch thousands of wide rows by key or through an index, take their gateway far past --gateway-memory. No answer is wrong.

Only a statement that just reads fetches such rows in pieces (`may_put_off` in crates/sql/executor/src/execute/scan.rs).
"""
# Slow set: takes long, takes gigabytes.
from rig import *
from _roles import *

LIMIT, READERS, ROWS = 256, 4, 6000

with cluster(gateways=1, gateway_memory=LIMIT) as c:
    s = Session(c.url)
    s.must("CREATE TABLE t (k int PRIMARY KEY, body text)")
    for first in range(0, ROWS, 100):
        s.must(f"INSERT INTO t SELECT g, repeat('x', 32000) FROM generate_series({first}, {first + 99}) g")
    [gateway] = c.pids("gateway")
    assert peak_megabytes(gateway) <= LIMIT
    query = f"SELECT k, md5(body) FROM t WHERE k IN ({', '.join(map(str, range(ROWS)))}) FOR SHARE"
    for read in [meanwhile(reader.rows, query) for reader in [Session(c.url) for _ in range(READERS)]]:
        rows = read.result()
        assert rows in ("53200", "40001") or len(rows) == ROWS, rows
    peak = peak_megabytes(gateway)
    expect(peak <= LIMIT, True, what=f"whether {READERS} readers stay within {LIMIT} MB (they took {peak})")
