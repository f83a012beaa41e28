"""S1: SET NOT NULL on a partitioned table and DROP NOT NULL on its partition both commit if they overlap. The table then takes NULLs in a column that is NOT NULL.

Promises: D51, D53.
Cause (a guess): the partition already has NOT NULL, so the parent's change neither writes its definition nor requires that to stay as it is.
`conform_partitions` in crates/sql/ddl/src/partition/conform.rs sees each change only against its own snapshot.
Shown 3 of 3. It holds with ON_POSTGRES=1, and with CONTROL=1, which commits the first change before the second.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a, b = Session(s.urls[0]), Session(s.urls[1])
    a.must("CREATE TABLE orders (id int, total int) PARTITION BY LIST (id)", "CREATE TABLE part PARTITION OF orders (total NOT NULL) DEFAULT")
    a.must("BEGIN", "ALTER TABLE orders ALTER total SET NOT NULL", *["COMMIT"] * bool(os.environ.get("CONTROL")))
    drop = b.waiting("ALTER TABLE part ALTER total DROP NOT NULL", 1)
    a("COMMIT")
    drop.result(20)
    if a("SELECT attnotnull FROM pg_attribute WHERE attrelid = 'orders'::regclass AND attname = 'total'"):
        expect(a("INSERT INTO orders VALUES (1, NULL)"), "23502", what="a NULL for a column that is NOT NULL")
