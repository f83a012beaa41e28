"""S4: Each idle connection keeps the whole catalog as it was at its last statement. A few hundred idle connections take a gateway to twice its memory limit.

Here a table has 1,000 partitions. Each connection reads one row and goes idle, outside any transaction, and between two of them
somebody truncates another table. Each then holds 2.5 MB, where 23 KB are promised. Nothing is refused to them, and nothing is freed
while they stay connected. Another role's statement of 5 MB gets 53200. With 1,000 plain tables, each connection holds 240 KB.

Promise: D60 (no client takes a gateway past its memory limit), D312 (1 GB takes 30,000 connections) and D123.

Cause: `Revocable::catalog` (crates/sql/context/src/context.rs) is an `Rc` that a session keeps after its transaction has ended. With it
live the layouts of `Catalog::keep_derived`. `Catalogs::insert` bounds only the thread's own list of versions, and
`Session::kept_bytes` (crates/sql/session/src/session/limits.rs) does not count the catalog.

Seen 3 of 3. Control: it holds with CONTROL=1, where the other table is emptied by DELETE.
"""
# Expected to fail until its bug is fixed.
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
        expect(idle[-1]("SELECT amount FROM sales WHERE day = 5"), 7)
        admin.must("INSERT INTO staging VALUES (1)", EMPTY)
    peak = megabytes(gateway, "VmHWM")
    print(f"{CONNECTIONS} idle connections took the gateway from {before} to {peak} MB")
    expect_all((f"a peak of {peak} MB is within {LIMIT}", peak <= LIMIT, True),
               ("another role's statement of 5 MB", log_in(c.url, "reports")("SELECT length(repeat(md5(random()::text), 160000))"), 5_120_000))
