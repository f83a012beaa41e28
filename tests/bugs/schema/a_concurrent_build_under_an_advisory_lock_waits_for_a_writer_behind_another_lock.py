"""S5: `CREATE INDEX CONCURRENTLY` fails an open writer with 40001 at the default level, if the migration holds any advisory lock and the writer waits for an unrelated one.

Rails and Flyway always hold one. There is no cycle: a third session holds the writer's lock, and waits for nobody.

Promise: docs/sql/schema.md ("`CREATE INDEX` … with `CONCURRENTLY` first wait for the transactions that are writing the table"), and the changelog ("waits for the open writers, as in PostgreSQL").
Cause (read): `await_writers_until` in ddl/src/writers.rs drops each writer that `is_behind_advisory_lock`, which does not ask whether the chain of blockers reaches the migration's session.
It showed in every run. 3c6d0995 has it too.
Control: ON_POSTGRES=1. With CONTROL=1 the migration holds no advisory lock, and the test holds.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server(journals=1) as running:
    migration, writer, holder = (Session(running.urls[place % 2]) for place in range(3))
    migration.must("CREATE TABLE orders (id int PRIMARY KEY, v int)", "SELECT" if os.environ.get("CONTROL") else "SELECT pg_advisory_lock(1)")
    writer.must("BEGIN", "INSERT INTO orders VALUES (1, 1)")
    holder.must("BEGIN", "SELECT pg_advisory_xact_lock(7)")
    locked = writer.waiting("SELECT 1 FROM pg_advisory_xact_lock(7)")
    built = migration.waiting("CREATE INDEX CONCURRENTLY ON orders (v)", 3)
    holder.must("COMMIT")
    answers = [locked.result(20), writer("COMMIT")]
    assert built.result(20) == -1, migration.complaint
    expect_all(("the writer's answers", answers, [1, -1]), ("its rows", holder("SELECT count(*) FROM orders"), 1))
