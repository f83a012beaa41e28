"""S1: after any SET CONSTRAINTS, a transaction commits the duplicates and overlaps that it had made under a constraint which is still deferred.

Promises: D187, D170 and D31. One session, no fault, any isolation level. The table then breaks its own constraint, and its dump does not restore.
Cause: `check_obligations` (crates/sql/executor/src/write/foreign.rs) ends by keeping only those `pending_checks` that belong to deferred foreign keys.
So it also drops those of unique and exclusion constraints, and `check_put_off` (write/exclusion.rs) goes by that set at commit.
Seen in 3 of 3 runs. Control: the first case, which has no SET CONSTRAINTS, holds; all hold on PostgreSQL.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE EXTENSION btree_gist",
           "CREATE TABLE tickets (id int PRIMARY KEY, seat int UNIQUE DEFERRABLE INITIALLY DEFERRED)",
           "CREATE TABLE bookings (venue int, during int4range, EXCLUDE USING gist (venue WITH =, during WITH &&) DEFERRABLE INITIALLY DEFERRED)",
           "CREATE TABLE scans (ticket int CONSTRAINT scanned REFERENCES tickets DEFERRABLE)")

    def commit_of(*statements):
        a.must("DELETE FROM tickets", "DELETE FROM bookings", "INSERT INTO tickets VALUES (1, 7)", "INSERT INTO bookings VALUES (1, '[1,5)')")
        a.must("BEGIN", *statements)
        return a("COMMIT"), a("SELECT (SELECT count(*) FROM tickets) + (SELECT count(*) FROM bookings)")

    twin, overlap = "INSERT INTO tickets VALUES (2, 7)", "INSERT INTO bookings VALUES (1, '[3,9)')"
    expect_all(
        ("a duplicate alone", commit_of(twin), ("23505", 2)),
        ("a duplicate, then all are deferred", commit_of(twin, "SET CONSTRAINTS ALL DEFERRED"), ("23505", 2)),
        ("a duplicate, then another table's key is deferred", commit_of(twin, "SET CONSTRAINTS scanned DEFERRED"), ("23505", 2)),
        ("a duplicate, then another table's key is checked", commit_of(twin, "SET CONSTRAINTS scanned IMMEDIATE"), ("23505", 2)),
        ("an overlap, then all are deferred", commit_of(overlap, "SET CONSTRAINTS ALL DEFERRED"), ("23P01", 2)),
    )
