"""S2: A poller skips a committed row, if its writer reserved ids by `setval` and its gateway was paused for over 30 s.

The writer sends one query, which takes id 2, reserves ten more by `setval(…, nextval(…) + 9)`, and is slow. Its gateway is paused, and counts as absent. Another writer commits
a higher id. `pg_locks` shows no writer, so the poller takes the gap for final. The gateway comes back, retries the query, and commits the row with id 2.

Promises: runbook.md (a writer is shown "from before its first draw until its commit is visible, or can no longer happen"; "the transactions that were open there get 40001"), D407, D627.

Cause (read): `require_membership` in transaction/src/commit/pending.rs fails the first try with `Error::Conflict`, so the gateway retries. The retry is a new transaction, but
`Effects::earlier_draw` gives it the first try's numbers, since that try has set the sequence.

It showed in every run. It is new: in 3c6d0995 the poller gets 40001 for as long as the pause lasts.
Control: with CONTROL=1 there is no `setval`, the retry draws a new id, and the test holds.
"""
# Slow set: takes long.
from rig import *

WRITERS = "SELECT count(*) FROM pg_locks WHERE relation IN ('outbox'::regclass, 'outbox_id_seq'::regclass)"
RESERVE = "" if os.environ.get("CONTROL") else "SELECT setval('outbox_id_seq', nextval('outbox_id_seq') + 9);"

with cluster(journals=1) as running:
    poller = Session(running.urls[0])
    poller.must("CREATE TABLE outbox (id bigserial PRIMARY KEY, v text)", "INSERT INTO outbox (v) VALUES ('first')")
    gateway = next(it["pid"] for it in running.processes("gateway") if it["url"] == running.urls[1])
    written = Session(running.urls[1]).waiting(f"INSERT INTO outbox (v) VALUES ('slow'); {RESERVE} SELECT pg_sleep(3)", 1)
    assert poller(WRITERS) > 0
    send(signal.SIGSTOP, gateway)
    try:
        began = time.monotonic()
        while poller("INSERT INTO outbox (v) VALUES ('later')") != 1:
            assert time.monotonic() < began + 20
        highest = poller("SELECT max(id) FROM outbox")
        while (writers := poller(WRITERS)) == "40001" and time.monotonic() < began + 50:
            time.sleep(0.5)
        delivered = poller.rows(f"SELECT * FROM outbox WHERE id <= {highest} ORDER BY id")
    finally:
        send(signal.SIGCONT, gateway)
    print(f"the poller saw {writers} writers, and the writer got {written.result(60)!r}")
    if writers == 0:
        expect(poller.rows(f"SELECT * FROM outbox WHERE id <= {highest} ORDER BY id"), delivered, what="the rows up to the id that the poller took for final")
