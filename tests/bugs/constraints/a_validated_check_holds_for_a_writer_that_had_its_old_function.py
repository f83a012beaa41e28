"""S2: At the default level, a row that breaks a CHECK is inserted and committed after `VALIDATE CONSTRAINT` has returned, if the check's function was replaced since the writer's snapshot.

A migration gives the function of a `NOT VALID` check its final, stricter body, and validates the check. A transaction that began earlier, and has only read so far,
then inserts a row that the function rejects, and commits. The check is shown as validated, and the row breaks it.
No order of the three explains that: either the insert or the validation would have failed.

Promises: D31 (`CHECK` constraints hold), D53 and D276.

Cause (read, and borne out by the control): since 0.5, a check that becomes validated is a change that writers "cannot notice" (`copy_findings` in
crates/sql/executor/src/catalog_change/unnoticed.rs), because each is taken to uphold it already. But a writer computes it with the function of its own catalog.
To replace a function that only a check calls does not redefine the table, and the writer does not guard an inlined function.

Suggested fix: redefine a table when anything changes that its unvalidated checks compute with, or spare only the validation of a check that names no other object.

It showed in every run. 0.4.1 holds: the writer gets 40001.
Control: ON_POSTGRES=1. With CONTROL=1 the function is replaced before the writer begins, and the test holds.
"""
# Expected to fail until its bug is fixed.
from rig import *

STRICTER = "CREATE OR REPLACE FUNCTION is_price(cents int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT cents > 0'"

with server(journals=1) as running:
    migration, writer = Session(running.urls[0]), Session(running.urls[1])
    migration.must(
        "CREATE FUNCTION is_price(cents int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT cents >= 0'",
        "CREATE TABLE tickets (id int PRIMARY KEY, cents int); INSERT INTO tickets VALUES (1, 500)",
        "ALTER TABLE tickets ADD CONSTRAINT priced CHECK (is_price(cents)) NOT VALID",
        *[STRICTER] * bool(os.environ.get("CONTROL")),
    )
    writer.must("BEGIN", "SELECT count(*) FROM tickets")
    migration.must(*[STRICTER] * (not os.environ.get("CONTROL")), "ALTER TABLE tickets VALIDATE CONSTRAINT priced")
    answers = [writer("INSERT INTO tickets VALUES (2, 0)"), writer("COMMIT")]
    assert migration("SELECT convalidated FROM pg_constraint WHERE conname = 'priced'") is True
    expect(migration.rows("SELECT * FROM tickets WHERE NOT is_price(cents)"), [], what=f"the rows that break the validated check, after the answers {answers}")
