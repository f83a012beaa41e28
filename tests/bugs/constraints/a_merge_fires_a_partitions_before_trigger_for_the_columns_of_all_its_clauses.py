"""S2: A MERGE with two UPDATE clauses skips a partitioned table's BEFORE UPDATE OF trigger for some rows, and stores them without its changes.

In PostgreSQL the columns of all clauses count for every row. Here they do so on a plain table, and for the partitioned table's AFTER triggers.
Promises: D297, D285 and D50. One session, no fault.
Cause: `routed_change` (crates/sql/executor/src/write/routing.rs) takes `write.assigned()` of the one clause, and not the columns of the MERGE's operation.
Seen in 3 of 3 runs. Control: the plain table is right; both are on PostgreSQL.
"""
from rig import *

with server() as s:
    a, cases = Session(s.url), []
    a.must("CREATE TABLE plain (id int, status text, total int, version int)",
           "CREATE TABLE parted (LIKE plain) PARTITION BY RANGE (id)", "CREATE TABLE part PARTITION OF parted FOR VALUES FROM (0) TO (10)",
           "CREATE FUNCTION bump() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.version := OLD.version + 1; RETURN NEW; END $$")
    for table in "plain", "parted":
        a.must(f"INSERT INTO {table} VALUES (1, 'new', 10, 0), (2, 'new', 20, 0)",
               f"CREATE TRIGGER bump BEFORE UPDATE OF status ON {table} FOR EACH ROW EXECUTE FUNCTION bump()",
               f"""MERGE INTO {table} t USING (VALUES (1, true), (2, false)) s (id, paid) ON t.id = s.id
                   WHEN MATCHED AND paid THEN UPDATE SET status = 'paid' WHEN MATCHED THEN UPDATE SET total = total + 5""")
        cases.append((table, a.rows(f"SELECT * FROM {table} ORDER BY id"), [(1, "paid", 10, 1), (2, "new", 25, 1)]))
    expect_all(*cases)
