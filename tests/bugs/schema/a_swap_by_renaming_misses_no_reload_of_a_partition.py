"""S1: A migration that copies a partitioned table and swaps the copy in by renaming commits without acknowledged rows, if their partition was truncated and loaded meanwhile.

Promises: D118, and sql/schema.md: "a transaction that changes or drops the table fails if it has read what was written, at any
isolation level". It takes no fault, and is at the default level. The rows are only in the former table, and go when that is dropped.
A swap of a view does the same, and so does one of schemas if the partition is in another.
A plain table, or PostgreSQL's READ COMMITTED, gives 40001.
Cause, by reading: `require_reads_of` in ddl/src/lib.rs requires the reads of the partitions' old storage, but not the partitions' definitions, and
`TRUNCATE` gives new storage. It may be one bug with a_swap_by_renaming_misses_no_row_of_a_new_subpartition.py.
Seen: in every run. 0.4.0 has it too. Control: CONTROL=1 has DELETE for TRUNCATE, and holds.
"""
from rig import *

SWAPS = {"ALTER TABLE live.orders RENAME TO former; ALTER TABLE fresh.orders SET SCHEMA live": "live.orders",
         "ALTER SCHEMA live RENAME TO former; ALTER SCHEMA fresh RENAME TO live": "live.orders",
         "CREATE OR REPLACE VIEW live.sold AS SELECT * FROM fresh.orders": "live.sold"}

with cluster() as c:
    migration, shop, cases = Session(c.urls[0]), Session(c.urls[1]), []
    for swap, name in SWAPS.items():
        shop.must("DROP SCHEMA IF EXISTS live, fresh, former CASCADE", "CREATE SCHEMA live", "CREATE SCHEMA fresh",
                  "CREATE TABLE live.orders (day int, fan text) PARTITION BY LIST (day)",
                  "CREATE TABLE day_1 PARTITION OF live.orders FOR VALUES IN (1)", "CREATE VIEW live.sold AS SELECT * FROM live.orders")
        migration.must("BEGIN", "CREATE TABLE fresh.orders AS SELECT * FROM live.orders")
        shop.must(f"{'DELETE FROM' if os.environ.get('CONTROL') else 'TRUNCATE'} day_1", f"INSERT INTO {name} VALUES (1, 'ann')")
        print("the migration:", migration(swap), migration("COMMIT"))
        cases.append((f"the acknowledged order after {swap}", shop(f"SELECT fan FROM {name}"), "ann"))
    expect_all(*cases)
