"""S5: While one gateway was silent, a poller's query of `pg_locks` got 40001, and so did DROP DATABASE, until an operator removed that gateway.

Promise: one machine's failure needs no operator. And once a poller has been told of no writer, none may fill a gap.
Cause: nothing kept a silent gateway from committing later, so nobody could go on without its answer.
Seen: in every run of 0.5.0.
"""
# Slow set: takes long.
from rig import *

WRITERS = "SELECT count(*) FROM pg_locks WHERE relation = 'outbox'::regclass AND mode = 'RowExclusiveLock'"
INSERT = "INSERT INTO outbox DEFAULT VALUES"

with cluster(journals=1) as c:
    poller, writer = Session(c.urls[0]), Session(c.urls[1])
    poller.must("CREATE TABLE outbox (id bigserial PRIMARY KEY)", "CREATE DATABASE unused")
    writer.must("BEGIN", INSERT)
    poller.must(INSERT)
    gateway = next(one["pid"] for one in c.processes("gateway") if one["url"] == c.urls[1])
    send(signal.SIGSTOP, gateway)
    try:
        began = time.monotonic()
        while (writers := poller(WRITERS)) == "40001" and time.monotonic() < began + 90:
            time.sleep(0.2)
        print(f"pg_locks gave {writers} after {time.monotonic() - began:.0f} s")
        delivered, dropped = poller.rows("SELECT id FROM outbox"), poller("DROP DATABASE unused")
    finally:
        send(signal.SIGCONT, gateway)
    if not c.healthy():
        raise Bug("the gateway has not come back")
    expect_all(("the writers", writers, 0), ("the answer to the DROP", dropped, -1), ("the old transaction's COMMIT", writer("COMMIT"), "40001"),
               ("the ids", poller.rows("SELECT id FROM outbox"), delivered), ("a new insert at that gateway", writer(INSERT), 1))
    writer.must("BEGIN", INSERT)
    expect(poller(WRITERS), 1, what="the writers, once the gateway is back")
