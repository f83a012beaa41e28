"""S5: SET TRANSACTION SNAPSHOT fails with 55000 while the exporter's gateway is silent, although a fault may show only as a retryable error.

Seen on 5f342bb5 by tests/promises. The same statement succeeds once the gateway answers again. At 95cb781 nobody was asked.
Cause: `exported_snapshot` in crates/sql/executor/src/context/exports.rs. Fix: say 40001.
"""
from rig import *

with cluster() as c:
    exporter, importer = Session(c.urls[0]), Session(c.urls[1])
    exporter.must("BEGIN ISOLATION LEVEL REPEATABLE READ")
    name = exporter("SELECT pg_export_snapshot()")
    gateway = next(one["pid"] for one in c.processes("gateway") if one["url"] == c.urls[0])
    send(signal.SIGSTOP, gateway)
    answer = importer(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{name}'")
    send(signal.SIGCONT, gateway)
    expect(answer, -1, "40001", what="the answer to the import")
