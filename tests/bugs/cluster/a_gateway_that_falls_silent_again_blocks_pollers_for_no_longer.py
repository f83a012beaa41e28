"""S5: If a gateway has been absent, comes back and falls silent again, pollers and `DROP DATABASE` get 40001 for far longer than 30 s. By the code it is until five minutes after its return.

Promises: the changelog ("A gateway that stays silent for 30 s no longer blocks `pg_locks` and `DROP DATABASE`"), runbook.md and sql/schema.md. None names this exception.

Cause (read): `list_absent_gateways` in placement/src/groups.rs waits ten times as long after a return. That is meant for a cut link, but it holds for a gateway that nobody hears too.

It showed in every run. In 3c6d0995 no gateway ever counts as absent.
Control: with CONTROL=1 the first pause is left out, and the test holds.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from rig import *


def poll_during_pause():
    send(signal.SIGSTOP, gateway)
    try:
        began = time.monotonic()
        while (writers := poller("SELECT count(*) FROM pg_locks WHERE relation = 'outbox'::regclass")) == "40001" and time.monotonic() < began + 60:
            time.sleep(0.5)
        return writers
    finally:
        send(signal.SIGCONT, gateway)


with cluster(journals=1) as running:
    poller = Session(running.urls[0])
    poller.must("CREATE TABLE outbox (id bigserial PRIMARY KEY)")
    gateway = next(it["pid"] for it in running.processes("gateway") if it["url"] == running.urls[1])
    assert os.environ.get("CONTROL") or poll_during_pause() == 0
    assert running.healthy() and Session(running.urls[1])("INSERT INTO outbox DEFAULT VALUES") == 1
    expect(poll_during_pause(), 0, what="the writers, after 60 s of silence")
