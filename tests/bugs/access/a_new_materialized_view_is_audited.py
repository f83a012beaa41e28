"""S5: The audit log has no line for CREATE MATERIALIZED VIEW."""
import os

from rig import Session, cluster, expect

os.environ.update(LEDGERLINE_LOG="warn,audit=info")

with cluster(gateways=1) as c:
    Session(c.url).must("CREATE MATERIALIZED VIEW totals AS SELECT 1 AS n")
    changes = [line for line in c.log.read_text().splitlines() if "committing a change" in line]
    expect(["CREATE MATERIALIZED VIEW totals" in line for line in changes], [True], what="the logged changes")
