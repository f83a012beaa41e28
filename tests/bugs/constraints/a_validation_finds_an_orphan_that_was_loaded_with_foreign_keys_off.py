"""S2: At the default level, `VALIDATE CONSTRAINT` in a block calls a foreign key valid, although an orphan was committed before that statement was sent.

A migration begins, and reads something. A loader then commits an orphan under `session_replication_role = replica`. The migration validates the key, which is how such a load
is checked, and commits with no error. PostgreSQL gives 23503, at REPEATABLE READ too. The same goes for a parent that is deleted under `DISABLE TRIGGER ALL`.
The outcome is that of a validation before the load, so only the order in which the client saw them is broken.

Promises: D32, D53 (a constraint that is built beside writers misses no row), D562.

Cause (read, and borne out by the control): `Task::run` in crates/sql/ddl/src/task.rs scans at the transaction's snapshot, and since 0.5 requires nothing to stay unchanged if
writers "uphold" the constraint. The same release lets a superuser's writes skip foreign keys (`enforce` in crates/sql/executor/src/write/foreign.rs).

Suggested fix: scan at a snapshot that is no older than the statement, with the transaction's own writes, or else fail with 40001.

It showed in every run. 0.4.1 refuses the setting with 0A000. PostgreSQL's READ COMMITTED holds.
Control: ON_POSTGRES=1. With CONTROL=1 the orphan is loaded before the migration begins, and the test holds.
"""
# Expected to fail until its bug is fixed.
from rig import *

LOAD = ("SET session_replication_role = replica", "INSERT INTO tickets VALUES (1, 99)")

with server(journals=1) as running:
    migration, loader = Session(running.urls[0]), Session(running.urls[1])
    loader.must(
        "CREATE TABLE versions (number int); CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE tickets (id int PRIMARY KEY, order_id int)",
        "ALTER TABLE tickets ADD CONSTRAINT ordered FOREIGN KEY (order_id) REFERENCES orders NOT VALID",
        *LOAD * bool(os.environ.get("CONTROL")),
    )
    migration.must("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT max(number) FROM versions")
    loader.must(*LOAD * (not os.environ.get("CONTROL")))
    answers = [migration("ALTER TABLE tickets VALIDATE CONSTRAINT ordered"), migration("COMMIT")]
    expect(loader("SELECT convalidated FROM pg_constraint WHERE conname = 'ordered'"), False, what=f"whether the key is valid, after the answers {answers}")
