"""S2: DROP INDEX of a partitioned table's unique index silently takes a partition's own primary key with it, and duplicates are then stored.

The partition had made its copy of the index its key, by `ADD PRIMARY KEY USING INDEX`. Without CASCADE, PostgreSQL fails with 2BP01.

Promises: D31, D50.
Cause: `drop_orphaned_parts` in crates/sql/ddl/src/partition/conform.rs does not ask whether the copy has become a constraint.
Seen 3 of 3. Control: it holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE seats (id int NOT NULL) PARTITION BY RANGE (id)", "CREATE TABLE stalls PARTITION OF seats DEFAULT", "CREATE UNIQUE INDEX one_each ON seats (id)")
    if a("ALTER TABLE stalls ADD PRIMARY KEY USING INDEX stalls_id_idx") != "0A000":
        expect_all(("the DROP INDEX", a("DROP INDEX one_each"), "2BP01", "0A000"), ("a duplicate key", a("INSERT INTO stalls VALUES (1), (1)"), "23505"))
