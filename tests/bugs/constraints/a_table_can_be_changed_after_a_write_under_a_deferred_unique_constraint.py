"""S5: After any new row or key under a deferred unique or exclusion constraint, the transaction's CREATE INDEX, ALTER TABLE, TRUNCATE and DROP TABLE fail with 55006, "pending trigger events". PostgreSQL runs them.

Promise: D50 and B15. A migration that fills a column and then sets it NOT NULL, or indexes it, cannot run.
Cause: `Excluder::put_off` (crates/sql/executor/src/write/exclusion.rs) sets `busy_table` for every new row. PostgreSQL leaves an event pending only for a row that has met a rival.
Foreign keys make that distinction, in `leaves_check_pending`.
Seen every time, with no fault. It holds with ON_POSTGRES=1, and with CONTROL=1, where the constraint is INITIALLY IMMEDIATE.
"""
from rig import *

with server() as s:
    a, cases, mode = Session(s.url), [], "IMMEDIATE" if os.environ.get("CONTROL") else "DEFERRED"
    for rule in "UNIQUE (place)", "EXCLUDE (place WITH =)":
        a.must(f"CREATE TABLE acts (id int PRIMARY KEY, place int, name text, {rule} DEFERRABLE INITIALLY {mode})", "INSERT INTO acts VALUES (1, 1)")
        for write in "INSERT INTO acts VALUES (2, 2)", "UPDATE acts SET place = 5":
            for change in "CREATE INDEX ON acts (name)", "ALTER TABLE acts ALTER place SET NOT NULL", "TRUNCATE acts", "DROP TABLE acts":
                a.must("BEGIN", write)
                cases.append((f"{rule}: {write}; {change}", a(change), -1))
                a.must("ROLLBACK")
        a.must("BEGIN", "SET CONSTRAINTS ALL DEFERRED", "INSERT INTO acts VALUES (2, 1)")
        cases.append((f"{rule}: TRUNCATE after a real duplicate", a("TRUNCATE acts"), "55006"))
        a.must("ROLLBACK", "DROP TABLE acts")
    expect_all(*cases)
