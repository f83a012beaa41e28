"""S4: a transaction that has compared a column with a value of 4 MB can never commit, and its COMMIT takes the gateway to twice --gateway-memory.

The table has one row. Each try fails with 40001 after seven seconds, and checkers and journals drop their connections to that thread of the gateway.
Where the table is not in the gateway's cache, the query itself fails with 40001, from about half a megabyte on.
Cause: `storage_test` (crates/sql/executor/src/execute/scan.rs) makes a filter of a text of any length. It is encoded once for each of 256 buckets, in scans and in
the footprint (`Divider::read_range`, crates/commit/transaction/src/commit/footprint.rs). Nothing bounds a check's size, so it passes `MAX_BODY_BYTES`
(crates/base/runtime/src/frame.rs), and is sent again and again. 340 queries with 1 MB each and a single bucket do the same.
Fix: make no filter of a long value, and summarise or refuse a footprint by its bytes.
"""
# Slow set: takes gigabytes.
from rig import *

LIMIT = 1024

with cluster(gateways=1, gateway_memory=LIMIT) as c:
    a = Session(c.url)
    a.must("CREATE TABLE documents (id int PRIMARY KEY, body text)", "INSERT INTO documents VALUES (1, 'short')",
           "CREATE TABLE quota (id int PRIMARY KEY, used int)", "INSERT INTO quota VALUES (1, 0)")
    for _ in range(300):
        a("SELECT count(*) FROM documents WHERE body = 'other'")
        time.sleep(0.003)
    pid = c.pids("gateway")[0]
    a.must("BEGIN")
    answers = [a("SELECT count(*) FROM documents WHERE body = %s", ("x" * 4_000_000,)), a("UPDATE quota SET used = used + 1 WHERE id = 1"), a("COMMIT")]
    peak = next(int(line.split()[1]) for line in open(f"/proc/{pid}/status") if line.startswith("VmHWM")) // 1024
    expect_all(("the first error, with no fault and no rival", next((it for it in answers if isinstance(it, str)), None), None, "54000", "53200"),
               (f"whether the gateway's {peak} MB are within its limit", peak <= LIMIT, True))
