"""S2: At PostgreSQL's READ COMMITTED, a `MERGE` that has waited acts on matched rows for which it had no action, and so brings back one that its rival deleted.

Rows 2 and 3 match, but no `WHEN MATCHED AND …` holds for them, so PostgreSQL does nothing to them. Here they are judged
again as the rival left them: the deleted one is inserted, and the changed one is overwritten.
The outcome is that of running after the rival.

Promise: D116 ("a statement that has waited keeps to the rows that it found") and D240 (it sees "all other rows as at first").
Cause: not traced. Every matched row seems to be locked and read again before the conditions of WHEN are tested.
Shows every time. 0.4.0 has it too.
Control: holds with ON_POSTGRES=1, and with CONTROL=1, where the rival rolls back.
"""
import os
import time

from rig import Session, expect_all, meanwhile, server

MERGE = """MERGE INTO prices p USING feed f ON p.id = f.id
           WHEN MATCHED AND p.price <> f.price THEN UPDATE SET price = f.price
           WHEN NOT MATCHED THEN INSERT VALUES (f.id, f.price)"""
CONTROL = os.environ.get("CONTROL")

with server() as running:
    if not os.environ.get("ON_POSTGRES"):
        Session(running.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    rival, waiter, watcher = (Session(running.url) for _ in range(3))
    rival.must("CREATE TABLE prices (id int PRIMARY KEY, price int)", "CREATE TABLE feed (id int PRIMARY KEY, price int)",
               "INSERT INTO feed VALUES (1, 11), (2, 20), (3, 30)")
    pid, seen = waiter("SELECT pg_backend_pid()"), []
    for changed in ("1, 3", "3"):
        rival.must("DELETE FROM prices", "INSERT INTO prices VALUES (1, 10), (2, 20), (3, 30)", "BEGIN",
                   "DELETE FROM prices WHERE id = 2", f"UPDATE prices SET price = 99 WHERE id IN ({changed})")
        answer = meanwhile(waiter, MERGE)
        while not answer.done() and not watcher(f"SELECT pg_blocking_pids({pid})"):
            time.sleep(0.02)
        rival.must("ROLLBACK" if CONTROL else "COMMIT")
        seen.append((f"the count beside a change of {changed}", answer.result(30), 1))
        seen.append((f"the rows beside a change of {changed}", rival.rows("SELECT * FROM prices ORDER BY id"),
                     [(1, 11), (2, 20), (3, 30)] if CONTROL else [(1, 11), (3, 99)]))
    expect_all(*seen)
