"""S5: COPY into a partition of a table that refers to itself fails with 23503, although every parent is among its rows.

It takes a row whose parent comes in a later batch of 8,192. The manual advises aiming bulk loads at each partition.
Promises: D308, D274 and D50. One session, no fault.
Cause: `Load::write_if_due` (crates/sql/bulk/src/load.rs) holds batches back only if `key.parent == table.oid`. A partition's key names its ancestor.
Seen in 3 of 3 runs. Control: the same rows through the partitioned table load; both hold on PostgreSQL.
"""
# Expected to fail until its bug is fixed.
from rig import *

ROWS = 40_000
with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE fans (id int PRIMARY KEY, friend int REFERENCES fans) PARTITION BY RANGE (id)",
           "CREATE TABLE fans_1 PARTITION OF fans FOR VALUES FROM (0) TO (100000)")

    def load(table):
        a.must("TRUNCATE fans")
        try:
            with a.connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
                copy.write("".join(f"{id}\t{ROWS}\n" for id in range(1, ROWS + 1)))
        except psycopg.Error as error:
            return error.sqlstate
        return a("SELECT count(*) FROM fans")

    expect_all(("through the partitioned table", load("fans"), ROWS), ("into the partition", load("fans_1"), ROWS))
