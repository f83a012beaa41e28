"""S4: an import with `--skip-unsupported` cannot cut over once the source adds a partition to a table that has a skipped index.

The table goes out of date at the new partition's first row. Each cut-over fails with the index's 0A000, although it has the flag.

Promises: D377, D374.
Cause: `Rearrangement::of` in crates/operate/import/src/schema/partitions.rs takes all that `pg_dump` writes for the partition, and
`make` runs it without a trial.
Seen 3 of 3. It holds with CONTROL=1, where the partition is there from the start.
"""
# Expected to fail until its bug is fixed.
from _import import Import
from rig import *

is_control = bool(os.environ.get("CONTROL"))
PARTITION = "CREATE TABLE orders_2 PARTITION OF orders FOR VALUES IN (2)"

with postgres() as old, cluster() as new:
    source = Session(old.url)
    source.must("CREATE TABLE orders (id int PRIMARY KEY, stay tsrange) PARTITION BY LIST (id)", "CREATE INDEX ON orders USING spgist (stay)",
                "CREATE TABLE orders_1 PARTITION OF orders FOR VALUES IN (1)", "INSERT INTO orders VALUES (1)", *[PARTITION] * is_control)
    with Import(old.url, new.url, "--skip-unsupported") as moving:
        assert moving.is_running(), moving.said()
        source.must(*[PARTITION] * (not is_control), "INSERT INTO orders VALUES (2)")
        expect(any(moving.cut_over("--accept-schema-changes") for _ in range(2)), True, what="whether the cut-over succeeds")
    expect(Session(new.url)("SELECT count(*) FROM orders"), 2)
