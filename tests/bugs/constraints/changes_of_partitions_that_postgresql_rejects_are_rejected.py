"""S5: some changes of a partitioned table run that PostgreSQL rejects. The worst, ALTER TABLE ONLY … DROP CONSTRAINT, also takes the check from every partition.

And a table is attached whose generated column has another expression, so the parent shows values that its own definition cannot give.
Promises: D50 and D285. One session, no fault.
Cause: `is_for_partitions_too` (crates/sql/ddl/src/partition.rs) and `rename` (rename.rs) heed ONLY for few commands, and `require_same_columns`
(partition/conform.rs) compares no expressions.
Seen in 3 of 3 runs. Control: it holds on PostgreSQL.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE orders (year int, price int CONSTRAINT positive CHECK (price > 0), tax int GENERATED ALWAYS AS (price / 5) STORED) PARTITION BY LIST (year)",
           "CREATE TABLE early PARTITION OF orders FOR VALUES IN (2030)",
           "CREATE TABLE late (year int, price int CONSTRAINT positive CHECK (price > 0), tax int GENERATED ALWAYS AS (price / 10) STORED)")

    def outcome(change):
        a.must("BEGIN")
        done = a(f"ALTER TABLE {change}")
        a.must("ROLLBACK")
        return done

    wanted = {"ONLY orders DROP CONSTRAINT positive": "42P16", "ONLY orders ADD CHECK (price < 9)": "42P16", "ONLY orders RENAME year TO season": "42P16",
              "early RENAME CONSTRAINT positive TO other": "42P16", "orders ATTACH PARTITION late FOR VALUES IN (2031)": "42804"}
    expect_all(*((change, outcome(change), code, "0A000") for change, code in wanted.items()))
