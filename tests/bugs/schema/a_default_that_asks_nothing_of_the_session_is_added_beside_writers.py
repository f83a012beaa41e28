"""S5: Beside writers, adding a column with `DEFAULT concat('k', gen_random_uuid())` or `clock_timestamp() + interval '1 hour'` fails with 40001, though neither value depends on the session.

Promise: D278. Both work on 0.4.0, so this is a regression of 58f86a9f. Its journal page admits the cost; docs/sql/schema.md excuses only what "depends on the session".
Cause: `can_succeed` (crates/sql/ddl/src/rewrite.rs) refuses every stable step, whatever its arguments are.
Seen in 2 of 2 runs. Control: the default with `||` works; all do on PostgreSQL.
"""
# Slow set: depends on a race.
from rig import *

with server() as s:
    a, b, done = Session(s.url), Session(s.url), threading.Event()
    a.must("CREATE TABLE orders (id int PRIMARY KEY, n int)", "INSERT INTO orders SELECT generate_series(0, 9999), 0")

    def write():
        while not done.is_set():
            b(f"UPDATE orders SET n = n + 1 WHERE id = {random.randrange(10000)}")

    writer = meanwhile(write)
    columns = ["a text DEFAULT 'k' || gen_random_uuid()", "b text DEFAULT concat('k', gen_random_uuid())",
               "c timestamptz DEFAULT clock_timestamp() + interval '1 hour'"]
    cases = [(column, a(f"ALTER TABLE orders ADD {column}"), -1) for column in columns]
    done.set()
    writer.result()
    expect_all(*cases)
