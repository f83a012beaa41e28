"""S2: a partition that the source renames during an import keeps its old name in the target, and the cut-over succeeds.

If two partitions have changed names, a query of either gives the other's rows, and a job that drops the older one drops the newer.
docs/import.md says that partitions "need nothing from you".

Promises: D377, D122.
Cause: `Import::rearrange` in crates/operate/import/src/steps/cut_over.rs acts only if the table's fingerprint has changed, and
`source::tables` leaves the partitions' names out of that. The comparison reads through the root.
Seen 3 of 3. It holds with CONTROL=1, which also adds a partition, and so changes the fingerprint.
"""
# Expected to fail until its bug is fixed.
from _import import Import
from rig import *

with postgres() as old, cluster() as new:
    source = Session(old.url)
    source.must("CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY LIST (id)", "CREATE TABLE orders_now PARTITION OF orders FOR VALUES IN (1)",
                "CREATE TABLE orders_next PARTITION OF orders FOR VALUES IN (2)", "INSERT INTO orders VALUES (1), (2)")
    with Import(old.url, new.url) as moving:
        source.must("ALTER TABLE orders_now RENAME TO orders_past", "ALTER TABLE orders_next RENAME TO orders_now")
        if os.environ.get("CONTROL"):
            source.must("CREATE TABLE orders_3 PARTITION OF orders FOR VALUES IN (3)")
        assert moving.cut_over("--accept-schema-changes")
    expect_all(*((name, Session(new.url).rows(f"TABLE {name}"), Session(old.url).rows(f"TABLE {name}")) for name in ("orders_now", "orders_past")))
