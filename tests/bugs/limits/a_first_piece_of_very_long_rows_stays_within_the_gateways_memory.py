"""S4: statements that read hundreds of very long rows take their gateway far past --gateway-memory. No answer is wrong.

Before it knows their width, a reader (crates/sql/executor/src/execute/reader.rs) fetches 256 rows by key, or a row from each of 256 buckets.
"""
# Slow set: takes long, takes gigabytes.
from rig import *
from _roles import *

LIMIT, READERS, ROWS = 256, 4, 300

with cluster(gateways=1, gateway_memory=LIMIT) as c:
    gateway, s = c.pids("gateway")[0], Session(c.url)
    s.must("CREATE TABLE t (k int PRIMARY KEY, body text)")
    for first in range(0, ROWS, 5):
        s.must(f"INSERT INTO t SELECT g, repeat('x', 600000) FROM generate_series({first}, {first + 4}) g")
    assert peak_megabytes(gateway) <= LIMIT
    readers = [Session(c.url, options="-c ledgerline.patient_reads=on") for _ in range(READERS)]
    for condition in "true", f"k IN ({', '.join(map(str, range(ROWS)))})":
        for read in [meanwhile(reader.rows, f"SELECT k, md5(body) FROM t WHERE {condition}") for reader in readers]:
            rows = read.result()
            assert rows in ("53200", "40001") or len(rows) == ROWS, rows
    peak = peak_megabytes(gateway)
    expect(peak <= LIMIT, True, what=f"whether {READERS} readers stay within {LIMIT} MB (they took {peak})")
