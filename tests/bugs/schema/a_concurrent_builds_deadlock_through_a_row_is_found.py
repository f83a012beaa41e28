"""S4: `CREATE INDEX CONCURRENTLY` and two other sessions hang for good, if the table's writer waits for a row whose holder waits for the migration's advisory lock.

The migration holds a session's advisory lock, as Rails and Flyway do. It waits for the writer, the writer for a row, and the row's holder for the advisory lock.
PostgreSQL ends that with 40P01 after a second. Here nobody gets an answer in 15 s.

Promises: the changelog ("An index build that waits for a writer … its deadlock over an advisory lock or the table's lock is found"), and that deadlocks are found.

Cause (read): `as_writer_of` in context/src/activity/locks.rs looks only at the writer's own wait. One that waits for a row is polled for, whatever the row's holder waits for,
and no search for deadlocks sees that poll.

It showed in every run, at both levels. 3c6d0995 has it too.
Control: ON_POSTGRES=1. With CONTROL=1 the writer itself asks for the advisory lock, and the test holds.
"""
from concurrent.futures import wait

from rig import *

with server(journals=1) as running:
    cases = []
    for level in ["postgresql"] if os.environ.get("ON_POSTGRES") else ["snapshot", "postgresql"]:
        if not os.environ.get("ON_POSTGRES"):
            Session(running.url).must(f"ALTER DATABASE ledgerline SET ledgerline.read_committed = '{level}'")
        migration, writer, holder = (Session(running.urls[place % 2]) for place in range(3))
        migration.must("DROP TABLE IF EXISTS orders, seats; CREATE TABLE orders (id int PRIMARY KEY, v int); CREATE TABLE seats (id int PRIMARY KEY)",
                       "INSERT INTO seats VALUES (1)", "SELECT pg_advisory_lock(1)")
        writer.must("BEGIN", "INSERT INTO orders VALUES (1, 1)")
        holder.must("BEGIN", "SELECT FROM seats FOR UPDATE")
        answers = [migration.waiting("CREATE INDEX CONCURRENTLY ON orders (v)")]
        if os.environ.get("CONTROL"):
            answers.append(writer.waiting("SELECT pg_advisory_xact_lock(1); COMMIT"))
        else:
            answers += [writer.waiting("SELECT FROM seats FOR UPDATE; COMMIT"), holder.waiting("SELECT pg_advisory_xact_lock(1); COMMIT")]
        cases.append((f"with read_committed = {level}, somebody has an answer within 15 s", bool(wait(answers, 15, "FIRST_COMPLETED").done), True))
        for session in migration, writer, holder:
            session.connection.cancel_safe()
        wait(answers, 10)
        for session in migration, writer, holder:
            session("ROLLBACK; SELECT pg_advisory_unlock_all()")
    expect_all(*cases)
