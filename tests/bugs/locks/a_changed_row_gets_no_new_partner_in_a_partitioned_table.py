"""S2: At PostgreSQL's READ COMMITTED, a row that changed during a wait gets a new partner in a join with a partitioned table.

So an `UPDATE … FROM` changes, a `DELETE … USING` deletes, and a locking query returns a row that PostgreSQL leaves out.
The outcome is that of running after the rival, so no update is lost.

Promise: D240 ("a changed row gets no new partner in a join"), and D116.
Cause: not traced. The second test of a row seems not to be held to the partner that was found in a partition.
Shows every time. 0.4.0 has it too.
Control: holds with ON_POSTGRES=1, and with CONTROL=1, where the partners' table has no partitions.
"""
import os
import time

from rig import Session, expect_all, meanwhile, server

CASES = [
    ("SELECT e.id FROM orders o JOIN events e ON e.id = o.event FOR UPDATE OF o", []),
    ("SELECT e.id FROM orders o LEFT JOIN events e ON e.id = o.event FOR UPDATE OF o", [(None,)] * 9),
    ("UPDATE orders o SET price = e.price FROM events e WHERE e.id = o.event RETURNING e.id", []),
    ("DELETE FROM orders o USING events e WHERE e.id = o.event RETURNING e.id", []),
]

with server() as running:
    if not os.environ.get("ON_POSTGRES"):
        Session(running.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    rival, waiter, watcher = (Session(running.url) for _ in range(3))
    if os.environ.get("CONTROL"):
        rival.must("CREATE TABLE events (id int PRIMARY KEY, price int)")
    else:
        rival.must("CREATE TABLE events (id int PRIMARY KEY, price int) PARTITION BY RANGE (id)",
                   "CREATE TABLE early PARTITION OF events FOR VALUES FROM (0) TO (6)",
                   "CREATE TABLE late PARTITION OF events DEFAULT")
    rival.must("CREATE TABLE orders (id int PRIMARY KEY, event int, price int)",
               "INSERT INTO events SELECT i, i * 10 FROM generate_series(1, 9) i")
    pid, seen = waiter("SELECT pg_backend_pid()"), []
    for statement, wanted in CASES:
        rival.must("DELETE FROM orders", "INSERT INTO orders SELECT i, 5 + i % 2 * 2, 0 FROM generate_series(1, 9) i",
                   "BEGIN", "UPDATE orders SET event = event + 1")
        answer = meanwhile(waiter.rows, statement)
        while not answer.done() and not watcher(f"SELECT pg_blocking_pids({pid})"):
            time.sleep(0.02)
        rival.must("COMMIT")
        seen.append((statement, answer.result(30), wanted))
    expect_all(*seen)
