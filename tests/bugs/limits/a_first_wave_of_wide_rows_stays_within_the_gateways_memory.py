"""S4: statements that fetch thousands of wide rows by their keys, or through an index, take their gateway far past --gateway-memory. No answer is wrong.

A lookup of a key has no limit in bytes, and a first wave (crates/sql/executor/src/execute/reader.rs) knows nothing of the rows' width.
That of a scan also takes a row from each of 256 buckets, however long.
"""
# Slow set: takes long, takes gigabytes.
from rig import *
from _roles import *

LIMIT, READERS, ROWS = 256, 4, 6000

with cluster(gateways=1, gateway_memory=LIMIT) as c:
    gateway, s = c.pids("gateway")[0], Session(c.url)
    s.must("CREATE TABLE t (k int PRIMARY KEY, v int, body text)")
    s.must("CREATE INDEX ON t (v)")
    for first in range(0, ROWS, 100):
        s.must(f"INSERT INTO t SELECT g, g, repeat('x', 32000) FROM generate_series({first}, {first + 99}) g")
    assert peak_megabytes(gateway) <= LIMIT
    readers = [Session(c.url, options="-c ledgerline.patient_reads=on") for _ in range(READERS)]
    for condition in f"v BETWEEN 0 AND {ROWS}", f"k IN ({', '.join(map(str, range(ROWS)))})":
        for read in [meanwhile(reader.rows, f"SELECT k, md5(body) FROM t WHERE {condition}") for reader in readers]:
            rows = read.result()
            assert rows in ("53200", "40001") or len(rows) == ROWS, rows
    peak = peak_megabytes(gateway)
    expect(peak <= LIMIT, True, what=f"whether {READERS} readers stay within {LIMIT} MB (they took {peak})")
