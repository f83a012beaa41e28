"""S3: A role that may read one partition, and update a column of the partitioned table, reads the other partitions' rows in errors.

It moves a row to the partition that it may read, in a way that breaks a constraint. The detail then has the whole row, with the
columns that it was not granted, and nothing is changed. PostgreSQL goes by the rights on the table that the statement names.

Promise: D102, D184. docs/sql/partitions.md: "Rights and policies are those of the table that a statement names."
Cause: `with_values` in crates/sql/context/src/report.rs is given the leaf, and asks `may_read_all_of` for that.
Seen 3 of 3. Control: it holds with ON_POSTGRES=1, and here before the partition is granted.
"""
# Expected to fail until its bug is fixed.
from _roles import *

with server() as it:
    admin = Session(it.url)
    admin.must("CREATE USER clerk",
               "CREATE TABLE orders (id int, region text, seats int CHECK (seats > 0), card text) PARTITION BY LIST (region)",
               "CREATE TABLE orders_eu PARTITION OF orders FOR VALUES IN ('eu')",
               "CREATE TABLE orders_us PARTITION OF orders FOR VALUES IN ('us')",
               "INSERT INTO orders VALUES (1, 'us', 2, 'hidden card')",
               "GRANT SELECT (id), UPDATE (region, seats) ON orders TO clerk")
    clerk = log_in(it.url, "clerk")

    def complaint():
        assert clerk("UPDATE orders SET region = 'eu', seats = 0 WHERE id = 1") == "23514"
        return clerk.complaint

    assert "hidden card" not in complaint()
    admin.must("GRANT SELECT ON orders_eu TO clerk")
    if "hidden card" in complaint():
        raise Bug(clerk.complaint)
