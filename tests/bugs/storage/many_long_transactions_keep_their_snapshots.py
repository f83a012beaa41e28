"""S5: Only 64 transactions of a gateway's thread keep their snapshots. Any further one gets "snapshot too old" after five minutes, with no fault and with plenty of disk.

Promise: D40 (a snapshot can be read for as long as its transaction is open, up to a day). docs/runbook.md says that storage holds any others besides the four that it saves.
Cause: `Holds::oldest` (crates/commit/transaction/src/read/holds.rs) names only `MOST_HELD` snapshots to storage. So one role's idle transactions can fail another's `pg_dump`.
Seen 2 of 2 times. With CONTROL=1 only ten other transactions are open.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from rig import *

with cluster(gateways=1, journals=1, checkers=1, gateway_threads=1) as c:
    writer = Session(c.url)
    writer.must("CREATE TABLE orders (id serial PRIMARY KEY)", "CREATE TABLE accounts AS SELECT 100 AS balance")
    *idle, report = [Session(c.url) for _ in range(11 if os.environ.get("CONTROL") else 70)]
    for session in *idle, report:
        writer.must("INSERT INTO orders DEFAULT VALUES")
        session.must("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT count(*) FROM orders")
    for _ in range(62):
        writer.must("UPDATE accounts SET balance = balance + 1")
        time.sleep(5)
    expect(report("SELECT balance FROM accounts"), 100, what=f"the balance at a snapshot of five minutes ago ({report.complaint})")
