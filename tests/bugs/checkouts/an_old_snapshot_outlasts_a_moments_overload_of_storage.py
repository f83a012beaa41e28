"""S5: Once a snapshot is five minutes old, a moment's overload of storage fails its reader with 40001 "snapshot too old", although every store still holds that snapshot.

The same scan at a younger snapshot only waits, and after ROLLBACK TO the old one reads on. A dump, a backup or a report has no such savepoint, so it loses all its work.
It first showed with no fault, in two of twelve readers of 40,000 rows on busy cores. This script gets the overload from stalls of under 3 s in all, far below the readers' limit of 8 s.

Promise: D40 (a snapshot can be read for as long as its transaction is open, up to a day), and D204 (a patient read waits up to 8 s for storage).

Cause (read; `storage_reads_too_old_total` rose by over a thousand at each store): `Reader::refuse` (crates/commit/storage/src/reader.rs) is also what answers a read that has stood in `ready` or
`disk_queue` for 500 ms, or finds a queue full. It says `TooOld` whenever the snapshot is older than `retention`, with no look at the holds. When all replicas have said that
of one lookup, `Reads::send` (crates/commit/transaction/src/read/lookups.rs) gives up at once.
Fix: say `TooOld` only if `store.at(snapshot)` is `None`, and `Elsewhere` for every other refusal.

Seen 3 of 3. One run of 0.4.1 held. It holds with CONTROL=1, which does not wait the five minutes.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, depends on a race.
from rig import *

TABLES, ROWS, READERS = 4, 100_000, 8
SCAN = "SELECT count(*) FROM orders{} WHERE note NOT LIKE '%zz%'"


def reader(c):
    session = Session(c.url)
    session.must("SET ledgerline.patient_reads = on", "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT FROM orders0 WHERE id = 1", "SAVEPOINT s")
    return session


def scan_beside_stalls(sessions, scan, stores, gateway, moment):
    send(signal.SIGSTOP, *stores)
    try:
        answers = [meanwhile(session, scan) for session in sessions]
        # The gateway asks every replica. Then it stalls too, so that it gets their refusals together.
        time.sleep(1.2)
        send(signal.SIGSTOP, gateway)
        for _ in range(2):
            send(signal.SIGCONT, *stores)
            time.sleep(moment)
            send(signal.SIGSTOP, *stores)
            time.sleep(0.6)
        send(signal.SIGCONT, *stores)
        time.sleep(0.2)
    finally:
        send(signal.SIGCONT, *stores, gateway)
    return [answer.result(60) for answer in answers]


with cluster(gateways=1, journals=1, checkers=1, storage_memory=64) as c:
    writer, stores, gateway = Session(c.url), c.pids("storage"), c.pids("gateway")[0]
    for n in range(TABLES):
        writer.must(f"CREATE TABLE orders{n} (id int PRIMARY KEY, note text)", f"INSERT INTO orders{n} SELECT n, repeat(md5(n::text), 8) FROM generate_series(1, {ROWS}) n")
    old = [reader(c) for _ in range(READERS)]
    writer.must("UPDATE orders0 SET note = 'changed' WHERE id = 1")
    time.sleep(0 if os.environ.get("CONTROL") else 303)

    for n, moment in enumerate([0.001, 0.003, 0.0003, 0.01] * 3):
        scan = SCAN.format(n % TABLES)
        answers = scan_beside_stalls(old, scan, stores, gateway, moment)
        print(f"try {n + 1}: {answers}", flush=True)
        for session in [session for session, answer in zip(old, answers) if answer != ROWS]:
            complaint = session.complaint
            session.must("ROLLBACK TO s")
            if "too old" in complaint:
                raise Bug(f"{complaint!r} in try {n + 1}, though the same transaction then counts {session(scan)} of {ROWS} rows")
        time.sleep(0.5)
