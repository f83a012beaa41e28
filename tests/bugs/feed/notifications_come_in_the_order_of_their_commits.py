"""S2: Two transactions that update the same row and notify are often heard in the reverse of the order in which they committed.

Each raises a counter, sets its stamp, and sends the stamp as the payload. Of two stamps the one that commits last stays (D150), so the
last payload that a listener hears must be the row's stamp. It often is not, so a listener that keeps the last payload stays wrong for good.
It takes no fault.

Promise: D33 (a listener hears notifications in commit order).
Cause: `Notification::key` in crates/commit/transaction/src/stream/notifications.rs sorts an epoch's notifications by transaction id,
while rows and slots go by the places in the journals. journal/notifications.md says that nobody can tell, but deltas of one row share an epoch.
It showed in 3 of 3 runs. Control: ON_POSTGRES=1 ends with 0, and so does CONTROL=1, in which `RETURNING n` makes the update no delta.
"""
# Expected to fail until its bug is fixed.
from rig import *

WRITERS, ROUNDS = 6, 100

with server() as s:
    listener, writers = Session(s.url), [Session(s.urls[n % 2]) for n in range(WRITERS)]
    listener.must("CREATE TABLE events (id int PRIMARY KEY, n int NOT NULL, last_sale timestamp)",
                  "INSERT INTO events VALUES (1, 0, '2000-01-01')", "LISTEN sales")
    heard, wrong = [], []
    listener.connection.add_notify_handler(lambda it: heard.append(it.payload))
    returning = "RETURNING n" * bool(os.environ.get("CONTROL"))

    def sell(writer, stamp):
        writer.must(f"BEGIN; UPDATE events SET n = n + 1, last_sale = '{stamp}' WHERE id = 1 {returning}; NOTIFY sales, '{stamp}'; COMMIT")

    for turn in range(ROUNDS):
        heard.clear()
        for sale in [meanwhile(sell, writer, f"{2030 + turn}-01-01 00:00:0{n}") for n, writer in enumerate(writers)]:
            sale.result(30)
        deadline = time.monotonic() + 10
        while len(heard) < WRITERS:
            assert time.monotonic() < deadline, heard
            listener("SELECT 1")
        stored = listener("SELECT last_sale::text FROM events")
        assert stored in heard, stored
        if stored != heard[-1]:
            wrong.append(f"the row has {stored}, and the last to be heard was {heard[-1]}")
    if wrong:
        raise Bug(f"in {len(wrong)} of {ROUNDS} rounds the last commit was not heard last: {wrong[0]}")
