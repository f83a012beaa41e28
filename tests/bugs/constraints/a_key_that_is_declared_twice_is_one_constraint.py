"""S5: a unique key that CREATE TABLE declares twice becomes two constraints, so it is still enforced after a later migration has dropped it.

PostgreSQL merges `seat int UNIQUE` with a named constraint on the same column, and `UNIQUE` with `PRIMARY KEY`. Here a second one stays under an invented name,
and inserts that PostgreSQL takes fail with 23505.
Promises: D50, and D31 (unique indexes refuse nobody wrongly).
Cause: `create_table` (crates/sql/ddl/src/table.rs) adds each key that is written, and does not look for an equal one.
Seen on 088d0b04, 3 of 3. Control: CONTROL=1 declares each key once, and holds. So does ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

AGAIN = "" if os.environ.get("CONTROL") else "UNIQUE"

with server() as s:
    session = Session(s.url)

    def attempt(kind):
        session.must("DROP TABLE IF EXISTS tickets", f"CREATE TABLE tickets (seat int {AGAIN}, event int, CONSTRAINT one_each {kind} (seat))",
                     f"ALTER TABLE tickets DROP CONSTRAINT one_each, ADD {kind} (seat, event)")
        return kind, session("INSERT INTO tickets VALUES (7, 1), (7, 2)"), 2

    expect_all(attempt("UNIQUE"), attempt("PRIMARY KEY"))
