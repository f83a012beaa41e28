"""S4: queries that read thousands of wide rows by a list of keys, and a range beside it, take their gateway far past --gateway-memory. No answer is wrong.

`fetch` (crates/sql/executor/src/execute/reader.rs) takes a list's rows in pieces only if the reader has no range.
"""
# Slow set: takes long, takes gigabytes.
from rig import *
from _roles import *

LIMIT, READERS, ROWS = 256, 4, 6000

with cluster(gateways=1, gateway_memory=LIMIT) as c:
    readers = [Session(c.url, options="-c ledgerline.patient_reads=on") for _ in range(READERS)]
    readers[0].must("CREATE TABLE t (shelf int, k int, body text, PRIMARY KEY (shelf, k))", *(
        f"INSERT INTO t SELECT 1, n, repeat('x', 32000) FROM generate_series({n}, {n + 99}) n" for n in range(0, ROWS, 100)))
    [gateway] = c.pids("gateway")
    assert peak_megabytes(gateway) <= LIMIT
    query = f"SELECT k, md5(body) FROM t WHERE shelf = 1 AND k IN {tuple(range(ROWS))} OR shelf = 2"
    answers = [read.result() for read in [meanwhile(reader.rows, query) for reader in readers]]
    assert all(rows in ("53200", "40001") or len(rows) == ROWS for rows in answers)
    peak = peak_megabytes(gateway)
    expect(peak <= LIMIT, True, what=f"whether lists beside ranges stay within {LIMIT} MB (they took {peak})")
