"""S5: An UPDATE that fits in memory now fails with 40001 at every try, while anybody writes another row of its table. On 0.4.0 it commits.

Promises: D35 and D306 (only an UPDATE that outgrows an ordinary write replaces its table). No fault. 0.4.0 does not have the bug.
Cause: `lacks_memory_to_write` (crates/sql/executor/src/write.rs, 2b517a51) counts two keys for each index that may change, also for a partial one
that has none of the rows, or one whose key keeps its value. The statement is then made a rewrite, which any other writer of the table fails.
Seen 3 of 3 on 4f3869f1. It holds with ON_POSTGRES=1, and with CONTROL=1, where RETURNING keeps the same update an ordinary write, and so shows that it fits.
"""
# Slow set: takes long.
from rig import *

UPDATE = "UPDATE seats SET price = price + 1 WHERE id > 0" + " RETURNING 1" * bool(os.environ.get("CONTROL"))

with server(gateways=1) as s:
    batch, other, done = Session(s.url), Session(s.url), threading.Event()
    batch.must("CREATE TABLE seats (id int PRIMARY KEY, event int, place int, price int)", "CREATE INDEX ON seats (event) WHERE price = 0",
               "INSERT INTO seats SELECT n, 1, n, 10 FROM generate_series(0, 70000) n")
    batch("SET statement_memory_limit = '64MB'")

    def write():
        while not done.wait(0.02):
            other("UPDATE seats SET place = place + 1 WHERE id = 0")

    writer = meanwhile(write)
    answers = [batch(UPDATE) for _ in range(3)]
    done.set()
    writer.result()
    expect([it for it in answers if isinstance(it, str)], [], what="the errors of three tries")
