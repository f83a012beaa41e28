"""S1: after ATTACH of a partitioned table whose own unique constraint was made with ONLY and not yet finished, the parent's constraint admits duplicates.

A foreign key to the parent then panics, and ends the session. Promises: D285, D31 and D10. One session, no fault.
Cause: `inherit_index` (crates/sql/ddl/src/partition/conform.rs) adopts an index that is `ready` but not `is_complete`, so the leaves below it get no copy.
`parent_keys` (crates/sql/executor/src/write/foreign.rs) expects one. PostgreSQL passes over that index, and builds another.
Seen in 3 of 3 runs. Control: it holds with CONTROL=1, which leaves out ONLY, and on PostgreSQL.
"""
# Expected to fail until its bug is fixed.
from rig import *

only = "" if os.environ.get("CONTROL") else "ONLY"
with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE orders (id int UNIQUE) PARTITION BY RANGE (id)", "CREATE TABLE tickets (of_order int REFERENCES orders (id))",
           "CREATE TABLE year (id int) PARTITION BY RANGE (id)", "CREATE TABLE month PARTITION OF year FOR VALUES FROM (0) TO (10)",
           f"ALTER TABLE {only} year ADD UNIQUE (id)", "INSERT INTO year VALUES (1)")
    if a("ALTER TABLE orders ATTACH PARTITION year FOR VALUES FROM (0) TO (100)") != "0A000":
        expect_all(("a duplicate", a("INSERT INTO orders VALUES (1)"), "23505"), ("a child", a("INSERT INTO tickets VALUES (1)"), 1))
