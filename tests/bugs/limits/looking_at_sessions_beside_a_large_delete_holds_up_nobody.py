"""S4: While a DELETE holds half a million rows, two or three clients that poll `pg_stat_activity` or `pg_blocking_pids` stop every session of its thread for up to 30 s at a time, and the DELETE does not end until they stop.

This has the signs of the untraced shortfall "a DELETE of 513,000 rows held other sessions of its gateway for 14 s": one thread, for as long as the
DELETE runs. The recorder's clients poll `pg_blocking_pids` every 30 ms (`see_waiting` in tests/promises/clients.py), and the aimed tries had no such client.
There is no fault, the processors need not be busy, and the pollers may be at another gateway. The DELETE takes 3.5 s alone.

Promise: B6 (a read waits at most 2 s), D425 (such a DELETE is an ordinary write), D436 (a read of few rows never waits for long work).

Cause, in two parts:
1. Each such look copies every lock of every session, on that session's thread and with no checkpoint, only to throw the granted ones away: `Listed::locks` in
   `awaited_lock`, `answer_about_waits` and `answer_with_relations` (crates/sql/context/src/activity/locks.rs). That takes 20 to 110 ms here. Shown: `perf` has 69% of
   the whole cluster's samples in `Transaction::row_locks`. `as_waiter` in watch.rs skips such sessions for this very reason.
2. `Worker::serve_clients` (crates/sql/gateway/src/worker.rs) empties its inbox before it runs any session. With two pollers, the next question has always arrived by
   the time that one is answered, so the loop ends only with Tokio's budget of 128 messages. 128 times 110 ms is 14 s. Read, and it fits: one poller holds nobody up.
Fix: keep a transaction's awaited keys apart, and look up only the named keys for `GrantedLocks`. Stop copying at the most that is reported. Take only a
millisecond's worth of commands between two batches of sessions.

Seen 4 of 4, with either view. 0.4.1 has it too (1 of 1). It holds with ON_POSTGRES=1, and with CONTROL=1, where nobody looks: 0.1 s at most.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, judges a time.
from rig import *

ROWS, SECONDS = 500_000, 30
LOOKS = [] if os.environ.get("CONTROL") else ["SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'"] * 2 + ["SELECT pg_blocking_pids(pg_backend_pid())"]
has_ended = threading.Event()


def repeat(session, statement, pause, waits):
    """Appends the time and the answer of each run."""
    while not has_ended.wait(pause):
        began = time.monotonic()
        answer = session(statement)
        waits.append((time.monotonic() - began, answer))


with server(gateway_threads=1) as c:
    purger = Session(c.url)
    purger.must("CREATE TABLE seats (id int PRIMARY KEY, price int)", "INSERT INTO seats VALUES (1, 10)",
                "CREATE TABLE visits (id bigint PRIMARY KEY, account bigint NOT NULL)", "CREATE INDEX ON visits (account)",
                f"INSERT INTO visits SELECT n, n FROM generate_series(1, {ROWS}) n")
    reads, looks = [], []
    clients = [meanwhile(repeat, Session(c.url), "SELECT price FROM seats WHERE id = 1", 0.05, reads)]
    clients += [meanwhile(repeat, Session(c.urls[1]), look, 0.03, looks) for look in LOOKS]
    time.sleep(1)
    began = time.monotonic()
    delete = meanwhile(purger, "DELETE FROM visits WHERE id > 1000")
    with contextlib.suppress(TimeoutError):
        delete.result(SECONDS)
    outcome = delete.result() if delete.done() else "no answer"
    has_ended.set()
    for client in clients:
        client.result(60)
    print(f"the DELETE ends with {delete.result(120)} after {time.monotonic() - began:.1f} s. Nobody looked after {SECONDS} s")
    print(f"{len(looks)} looks and {len(reads)} reads. The slowest reads took {sorted(round(it[0], 1) for it in reads)[-3:]} s")
    assert reads and not any(isinstance(answer, str) and answer != "{}" for _, answer in looks), "the clients could not work"
    expect_all(("each read of one row of another table ended within 2.5 s", max(it[0] for it in reads) < 2.5, True),
               (f"the DELETE, after {SECONDS} s", outcome, ROWS - 1000))
