"""S4: An idle connection with a temporary table keeps a copy of the whole catalog for itself.

Promise: D60. This is a variant of an_idle_connection_keeps_no_old_catalog.py.

Cause, by reading: `TemporarySchema::copy` (crates/sql/context/src/context/temporary.rs) outlives its original.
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
               "CREATE USER shop", "CREATE USER reports", "GRANT SELECT ON sales TO shop")
    before = megabytes(gateway)
    for _ in range(CONNECTIONS):
        idle.append(log_in(c.url, "shop"))
        idle[-1].must("CREATE TEMP TABLE basket (k int)")
        expect(idle[-1]("SELECT amount FROM sales WHERE day = 5"), 7)
        admin.must("INSERT INTO staging VALUES (1)", EMPTY)
    peak = megabytes(gateway, "VmHWM")
    print(f"{CONNECTIONS} idle connections took the gateway from {before} to {peak} MB")
    expect_all((f"a peak of {peak} MB is within {LIMIT}", peak <= LIMIT, True),
               ("another role's statement of 5 MB", log_in(c.url, "reports")("SELECT length(repeat(md5(random()::text), 160000))"), 5_120_000))
