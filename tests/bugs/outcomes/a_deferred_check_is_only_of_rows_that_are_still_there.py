"""S2: COMMIT fails with 23503 for a row that was rolled back to a savepoint, or has been mended since, under a deferred foreign key.

Cause: `Context::deferred` keeps key values and not rows, and is no part of what a savepoint restores (`Revocable`, crates/sql/executor/src/context.rs).
`verify_with` (execute/foreign.rs) refuses a MATCH FULL key with some NULLs without looking for a row that has it.
Fix: drop obligations with their savepoint, and look for the row before MATCH FULL refuses.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE seats (event int, seat int, PRIMARY KEY (event, seat))", "INSERT INTO seats VALUES (1, 2)",
           "CREATE TABLE tickets (event int, seat int, FOREIGN KEY (event, seat) REFERENCES seats MATCH FULL INITIALLY DEFERRED)")

    def commit_after(*statements):
        a.must("BEGIN", *statements)
        return a("COMMIT")

    half = "INSERT INTO tickets VALUES (1, NULL)"
    expect_all(
        ("COMMIT after the row was rolled back", commit_after("SAVEPOINT one", half, "ROLLBACK TO one"), -1),
        ("COMMIT after the row was completed", commit_after(half, "UPDATE tickets SET seat = 2"), -1),
    )
