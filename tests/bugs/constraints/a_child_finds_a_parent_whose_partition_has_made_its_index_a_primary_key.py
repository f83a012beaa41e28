"""S5: under PostgreSQL's READ COMMITTED, every new child fails with XX001 ("an index entry cannot be read") once its parent's partition has made the referenced index its primary key.

Nothing is damaged. Promises: D274 and D50. One session, no fault.
Cause: `verify_with` (crates/sql/executor/src/write/foreign.rs) asks whether the index is the partitioned table's primary key, and not the partition's.
So it decodes a row as an index entry.
Seen in 3 of 3 runs. Control: the child before the change is added; both are on PostgreSQL.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    if not os.environ.get("ON_POSTGRES"):
        Session(s.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    a = Session(s.url)
    a.must("CREATE TABLE orders (id int, price int) PARTITION BY RANGE (id)", "CREATE TABLE early PARTITION OF orders DEFAULT",
           "CREATE UNIQUE INDEX ON orders (id)", "CREATE TABLE tickets (of_order int REFERENCES orders (id))", "INSERT INTO orders VALUES (1, 1)")
    before = a("INSERT INTO tickets VALUES (1)")
    a("ALTER TABLE early ADD PRIMARY KEY USING INDEX early_id_idx")
    expect_all(("a child before the change", before, 1), ("one after it", a("INSERT INTO tickets VALUES (1)"), 1))
