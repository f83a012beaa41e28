"""S4: scans of a large table of wide rows take their gateway far past --gateway-memory. Twelve at once took one of 256 MB to over 850 MB. No answer is wrong.

Seen on 4f9b8974. One such scan takes about 85 MB. A wave (crates/sql/executor/src/execute/reader.rs) is bounded in rows, and asks for a page of every bucket.
The pages arrive between the statement's turns, where nothing can refuse them.
"""
# Slow set: takes long, takes gigabytes.
from rig import *
from _roles import *

LIMIT, SCANS = 256, 12

with cluster(gateways=1, gateway_memory=LIMIT) as c:
    gateway, s = c.pids("gateway")[0], Session(c.url)
    s.must("CREATE TABLE t (k int, body text)")
    for _ in range(300):
        s.must("INSERT INTO t SELECT g, repeat('x', 32000) FROM generate_series(1, 100) g")
    assert peak_megabytes(gateway) <= LIMIT
    readers = [Session(c.url, options="-c ledgerline.patient_reads=on") for _ in range(SCANS)]
    for _ in range(3):
        for scan in [meanwhile(reader.rows, "SELECT k, md5(body) FROM t") for reader in readers]:
            rows = scan.result()
            assert rows in ("53200", "40001") or len(rows) == 30_000, rows
    peak = peak_megabytes(gateway)
    expect(peak <= LIMIT, True, what=f"whether {SCANS} scans stay within {LIMIT} MB (they took {peak})")
