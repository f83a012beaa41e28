"""S5: a single DELETE of a parent without children fails with 40001 while others insert children of another parent, if the foreign key has no index.

So does a SERIALIZABLE transaction that is sent as one query, reads a busy row and writes another. There is no fault and no overload.
Promise: D36 (neither ever needs a retry by the client). docs/read-committed.md names the first conflict, but only for that level.
Cause: a read that is checked at COMMIT has no place in any queue, so each try loses as the last did, and `back_off`
(crates/sql/context/src/services.rs) gives up after 64.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1, and with CONTROL=1, which has the index and REPEATABLE READ.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, depends on a race.
from _crowd import *

CONTROL = bool(os.environ.get("CONTROL"))
CHECKOUT = "INSERT INTO orders (event) VALUES (1); UPDATE events SET remaining = remaining - 1 WHERE id = 1"


def failures_of(job):
    answers = repeat(s, [job] + [sending(CHECKOUT)] * 8, 6)[0]
    print(f"  {dict(answers)}")
    return answers["40001"]


with server() as s:
    Session(s.url).must(
        "CREATE TABLE events (id int PRIMARY KEY, remaining int)",
        "CREATE TABLE orders (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), event int REFERENCES events)",
        "CREATE TABLE reports (remaining int)",
        "INSERT INTO events SELECT id, 100000000 FROM generate_series(1, 5000) id",
        *["CREATE INDEX ON orders (event)"] * CONTROL,
    )
    level = "REPEATABLE READ" if CONTROL else "SERIALIZABLE"
    expect_all(
        ("failures of the DELETE", failures_of(lambda a: a(f"DELETE FROM events WHERE id = {random.randint(2, 5000)}")), 0),
        ("failures of the report", failures_of(sending(f"SET TRANSACTION ISOLATION LEVEL {level}; INSERT INTO reports SELECT remaining FROM events WHERE id = 1")), 0),
    )
