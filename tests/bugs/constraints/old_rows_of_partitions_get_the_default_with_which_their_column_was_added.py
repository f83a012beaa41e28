"""S1: one ALTER TABLE that adds a column, changes its default and adds or drops a partitioned table's primary key stores the wrong value in every old row.

The old rows get the default that is meant for new ones. To add a column with one default and set another at once is the usual way to tell them apart.
Promises: D50 and D53. One session, no fault.
Cause: a partition gets its key only in `conform` (crates/sql/ddl/src/partition/conform.rs), after `change_table` has found no need to rewrite it and dropped
`Alteration::values`. `carry_rows_over` (storage.rs) then computes the new column by `carried_values`, from its last default, and clears `missing_value`.
Seen in 3 of 3 runs. Control: the first case, which leaves the key alone, holds; all hold on PostgreSQL.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)

    def old_row_after(key, commands):
        a.must("DROP TABLE IF EXISTS orders", f"CREATE TABLE orders (id int {key}) PARTITION BY RANGE (id)",
               "CREATE TABLE orders_1 PARTITION OF orders FOR VALUES FROM (0) TO (10)", "INSERT INTO orders VALUES (1)")
        done = a(f"ALTER TABLE orders {commands}")
        return done if isinstance(done, str) else a("SELECT state FROM orders")

    column = "ADD state text DEFAULT 'paid', ALTER state SET DEFAULT 'unpaid'"
    expect_all(
        ("the column alone", old_row_after("", column), "paid"),
        ("with a new key", old_row_after("", f"{column}, ADD PRIMARY KEY (id)"), "paid", "0A000"),
        ("without the old key", old_row_after("PRIMARY KEY", f"{column}, DROP CONSTRAINT orders_pkey"), "paid", "0A000"),
    )
