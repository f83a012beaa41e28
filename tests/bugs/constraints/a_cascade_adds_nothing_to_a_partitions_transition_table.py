"""S2: If a DELETE names a partition, the rows that its cascade deletes there are in both the partition's transition table and its parent's, so an audit has them twice.

Promise: D297. One session, no fault. 0.4.0 gave such a row once, to the partition's trigger. The doubling came with 9e819dbf.
Cause: `act` (crates/sql/executor/src/write/foreign.rs) notes the changes for the declaring table, and they still count for the operation that the statement has begun on the partition.
Seen in 2 of 2 runs. Control: it holds on PostgreSQL.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE posts (id int PRIMARY KEY, answers int REFERENCES posts ON DELETE CASCADE) PARTITION BY RANGE (id)",
           "CREATE TABLE early PARTITION OF posts DEFAULT", "INSERT INTO posts VALUES (1, NULL), (2, 1)", "CREATE TABLE audit (id int, name text)",
           "CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit SELECT id, TG_TABLE_NAME FROM gone; RETURN NULL; END $$")
    for table in "posts", "early":
        a.must(f"CREATE TRIGGER note AFTER DELETE ON {table} REFERENCING OLD TABLE gone EXECUTE FUNCTION note()")
    a.must("DELETE FROM early WHERE id = 1")
    expect(a.rows("SELECT * FROM audit ORDER BY 1, 2"), [(1, "early"), (2, "posts")], what="the audit")
