"""S4: An idle connection whose `WITH HOLD` cursor has a column of an enum still keeps its whole old catalog, and a few hundred take a gateway past its memory limit.

Promise: D60. journal/bugs/a-held-cursor-kept-its-catalog.md admits it, but no marked test shows it. Not run on 0.4.0.
Cause: `Portal::needs_no_catalog` (crates/sql/session/src/session/portal.rs).
Control: a_held_cursor_keeps_no_old_catalog.py is the same with an integer.
"""
# Slow set: takes long.
from rig import *
from _partitions import partitioned
from _roles import log_in
from _watch import megabytes

LIMIT, CONNECTIONS = 512, 350
EMPTY = "DELETE FROM staging" if os.environ.get("CONTROL") else "TRUNCATE staging"

with cluster(gateways=1, gateway_threads=1, gateway_memory=LIMIT) as c:
    admin, gateway, idle = Session(c.url), c.pids("gateway")[0], []
    admin.must(*partitioned("sales", 20, 50), "INSERT INTO sales VALUES (5, 7)", "CREATE TABLE staging (k int)",
               "CREATE TYPE state AS ENUM ('new')", "CREATE USER shop", "CREATE USER reports", "GRANT SELECT ON sales TO shop")
    before = megabytes(gateway)
    for _ in range(CONNECTIONS):
        idle.append(log_in(c.url, "shop"))
        idle[-1].must("DECLARE held CURSOR WITH HOLD FOR SELECT 'new'::state")
        expect(idle[-1]("SELECT amount FROM sales WHERE day = 5"), 7)
        admin.must("INSERT INTO staging VALUES (1)", EMPTY)
    peak = megabytes(gateway, "VmHWM")
    print(f"{CONNECTIONS} idle connections took the gateway from {before} to {peak} MB")
    expect_all((f"a peak of {peak} MB is within {LIMIT}", peak <= LIMIT, True),
               ("another role's statement of 5 MB", log_in(c.url, "reports")("SELECT length(repeat(md5(random()::text), 160000))"), 5_120_000))
