"""S4: a role with no grant at all takes every gateway past its memory limit, by comments on temporary tables.

Nothing bounds a comment, a role's password, a routine's settings or the catalog as a whole. Every thread of every gateway loads all of it,
for all databases, after each change of schema, and keeps four versions (`Services::load_catalog`, crates/sql/executor/src/services.rs).
That runs outside any `stoppable`, so no limit applies. With 200 MB of comments and nine threads, a gateway that is limited to 2,048 MB passed 4,500 MB,
and other sessions' reads of one row failed with 40001.

Fix: bound each object and each role's share, count the cached catalogs against the limit, and let threads and versions share unchanged objects.
"""
# Slow set: takes gigabytes.
from rig import *
from _roles import *

LIMIT = 512

with cluster(gateways=1, gateway_memory=LIMIT) as c:
    gateway = c.pids("gateway")[0]
    Session(c.url).must("CREATE USER eve", "CREATE TABLE t (k int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    eve, others = log_in(c.url, "eve"), [Session(c.url) for _ in range(8)]
    eve("BEGIN")
    for number in range(30):
        eve(f"CREATE TEMP TABLE t{number} (); COMMENT ON TABLE t{number} IS '{'x' * 4_000_000}'")
    eve("COMMIT")
    for number in range(5):
        for other in others:
            answer = other("SELECT k FROM t")
            if (peak := peak_megabytes(gateway)) > LIMIT:
                raise Bug(f"120 MB of comments took a gateway that is limited to {LIMIT} MB to {peak} MB; another role's read got {answer!r}")
        eve(f"ALTER ROLE eve SET app.round = '{number}'")
    expect({other("SELECT k FROM t") for other in others}, {1}, what="what the others read")
