"""S4: A role with no grant at all takes a gateway past its memory limit, by granting the columns of a few temporary tables to many roles. Everybody's reads of one row then get 53200 there.

Four tables of 1,000 columns, granted to 300 roles, are far within the role's share, since rights have no weight. But each thread of each
gateway decodes them all again after every change of schema, and keeps several versions. The role need not be connected to that gateway.

Promise: D60 (no client takes a gateway past its memory limit) and D123 (beyond its share, that role alone pays).

Cause: `Object::weight_bytes` (crates/sql/catalog/src/weight.rs) allows 512 bytes for an object's rights, and weighs a role by
its encoding, which skips `grants` and `column_grants`. So neither `share::charge` nor `Catalogs::insert` sees them.

Seen 3 of 3, with about 650 MB under a limit of 512. Control: it holds with CONTROL=1, where the same tables are granted whole.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, takes gigabytes.
from rig import *
from _roles import log_in
from _watch import megabytes

LIMIT, THREADS = 512, 8
ROLES, COLUMNS = [f"r{n}" for n in range(300)], [f"c{n}" for n in range(1000)]
GRANTED = "" if os.environ.get("CONTROL") else f"({', '.join(COLUMNS)})"

with cluster(gateway_threads=THREADS, gateway_memory=LIMIT) as c:
    gateways = c.pids("gateway")
    Session(c.url).must("CREATE USER eve", ";".join(f"CREATE ROLE {role}" for role in ROLES), "CREATE TABLE t AS SELECT 1 AS k")
    eve, others = log_in(c.url, "eve"), [Session(c.urls[1]) for _ in range(THREADS)]
    for number in range(4):
        eve(f"CREATE TEMP TABLE w{number} ({' int, '.join(COLUMNS)} int); GRANT SELECT {GRANTED} ON w{number} TO {', '.join(ROLES)}")
        answers = {other("SELECT k FROM t") for other in others}
    peaks = [megabytes(gateway, "VmHWM") for gateway in gateways]
    print(f"the gateways took {peaks} MB")
    expect_all((f"peaks of {peaks} MB are within {LIMIT}", max(peaks) <= LIMIT, True), ("what the others read", answers, {1}),
               ("another role's statement of 5 MB", others[0]("SELECT length(repeat(md5(random()::text), 160000))"), 5_120_000))
