"""S1: A migration that copies a table of two levels of partitions and swaps the copy in by renaming commits without an acknowledged row, if that went into a subpartition that was added meanwhile.

Promises: D118, and sql/schema.md: "a transaction that changes or drops the table fails if it has read what was written, at any
isolation level". It takes no fault, and is at the default level. The row is only in the renamed table, and goes when that is dropped.
With one level, with `DROP` or `TRUNCATE` in the same transaction, or under PostgreSQL's READ COMMITTED, the migration gets 40001.
Cause, probably: a rename requires the definition of its own table and the reads of the leaves that it knows, but not the definitions
of the partitioned tables in between.
Seen: in every run. 0.4.0 has it too. Control: ON_POSTGRES=1 holds. So does CONTROL=1, where the subpartition is there from the start.
"""
from rig import *

with server() as s:
    migration, shop = Session(s.urls[0]), Session(s.urls[1])
    shop.must("CREATE TABLE orders (region int, day int) PARTITION BY LIST (region)",
              "CREATE TABLE east PARTITION OF orders FOR VALUES IN (1) PARTITION BY LIST (day)",
              "CREATE TABLE east_1 PARTITION OF east FOR VALUES IN (1)", "INSERT INTO orders VALUES (1, 1)")
    next_day = "CREATE TABLE IF NOT EXISTS east_2 PARTITION OF east FOR VALUES IN (2)"
    if os.environ.get("CONTROL"):
        shop.must(next_day)
    migration.must("BEGIN", "CREATE TABLE fresh AS SELECT * FROM orders")
    sale = meanwhile(shop.must, next_day, "INSERT INTO orders VALUES (1, 2)")
    with contextlib.suppress(TimeoutError):
        sale.result(2)
    print("the migration:", migration("ALTER TABLE orders RENAME TO former; ALTER TABLE fresh RENAME TO orders"), migration("COMMIT"))
    sale.result(20)
    shop.must("DROP TABLE IF EXISTS former")
    expect(shop.rows("SELECT * FROM orders ORDER BY day"), [(1, 1), (1, 2)], what="the acknowledged orders")
