"""S5: While one writer of a table waits for an advisory lock that has nothing to do with the migration, `CREATE INDEX CONCURRENTLY` stops all the table's other writers, each time twice as long.

Under PostgreSQL's READ COMMITTED, inserts waited for 6.3 s within the first 13 s. PostgreSQL holds up none. At the default level the build does not wait for that writer, which gets 40001.

Promise: D560 ("first wait for the open writers, do not block later ones").

Cause (read): `as_writer_of` in context/src/activity/locks.rs leaves out a writer that waits for an advisory lock, whoever holds it. `keep_writers_out` then queues for the
table's lock again at once, with a `stay` that doubles without a bound.

It showed in every run. 3c6d0995 has it too.
Control: ON_POSTGRES=1. With CONTROL=1 the writer waits for a row, and the test holds.
"""
# Slow set: judges a time.
from rig import *

LOCK = "SELECT FROM seats FOR UPDATE" if os.environ.get("CONTROL") else "SELECT pg_advisory_xact_lock(1)"

with server(journals=1) as running:
    if not os.environ.get("ON_POSTGRES"):
        Session(running.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    migration, writer, holder, later = (Session(running.urls[place % 2]) for place in range(4))
    migration.must("CREATE TABLE orders (id serial PRIMARY KEY, v int); CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (1)")
    writer.must("BEGIN", "INSERT INTO orders (v) VALUES (1)")
    holder.must("BEGIN", LOCK)
    written, built = writer.waiting(f"{LOCK}; COMMIT"), migration.waiting("CREATE INDEX CONCURRENTLY ON orders (v)", 0)
    released, longest = holder.waiting("SELECT pg_sleep(13); COMMIT", 0), 0
    while not released.done():
        began = time.monotonic()
        assert later("INSERT INTO orders (v) VALUES (2)") == 1
        longest = max(longest, time.monotonic() - began)
        time.sleep(0.02)
    print(f"the longest insert took {longest:.2f} s")
    expect_all(("the build and the writer", (built.result(30), written.result(30)), (-1, -1)), ("an insert took over a second", longest > 1, False))
