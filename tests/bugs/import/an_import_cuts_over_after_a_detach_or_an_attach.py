"""S4: if the source detaches a partition and keeps it, the cut-over ends the source's sessions and then fails with 42P01, for a table that it has just dropped.

If the source attaches a table that was carried, each cut-over is refused. docs/import.md says that partitions "need nothing from you".

Promise: D377.
Cause: `accept_schema_changes` in crates/operate/import/src/steps/cut_over.rs goes by `target::columns`, which does not tell a table
from a partition. So it takes the target's old partition for the new table, which `Rearrangement::make` then drops, and it never
forgets a table that has become a partition.
Seen 3 of 3. It holds with CONTROL=1, where the source drops the partition, and makes the new one with `PARTITION OF`.
"""
# Expected to fail until its bug is fixed.
from _import import Import
from rig import *

CHANGES = {"detached": "ALTER TABLE orders DETACH PARTITION orders_1", "attached": "ALTER TABLE orders ATTACH PARTITION staged FOR VALUES IN (3)"}
if os.environ.get("CONTROL"):
    CHANGES = {"dropped": "DROP TABLE orders_1", "made": "CREATE TABLE orders_3 PARTITION OF orders FOR VALUES IN (3)"}

with postgres() as old, cluster() as new:
    cases = []
    for name, change in CHANGES.items():
        source, target = (side.url.rsplit("/", 1)[0] + "/" + name for side in (old, new))
        for side in old, new:
            Session(side.url).must(f"CREATE DATABASE {name}")
        Session(source).must("CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY LIST (id)", "CREATE TABLE staged (id int PRIMARY KEY)",
                             *(f"CREATE TABLE orders_{n} PARTITION OF orders FOR VALUES IN ({n})" for n in (1, 2)),
                             "INSERT INTO orders VALUES (1), (2)", "INSERT INTO staged VALUES (3)")
        with Import(source, target) as moving:
            assert moving.is_running(), moving.said()
            Session(source).must(change)
            cases.append((f"{name}: whether the cut-over succeeds", moving.cut_over("--accept-schema-changes"), True))
        if cases[-1][1]:
            cases += [(f"{name}: {table}", *(Session(url).rows(f"TABLE {table} ORDER BY 1") for url in (target, source))) for table in ("orders", "orders_1", "staged")]
    expect_all(*cases)
