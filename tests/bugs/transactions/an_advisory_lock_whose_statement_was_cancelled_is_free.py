"""S2: if a timeout or a cancel ends `pg_advisory_lock` while it is taking a free lock, nobody holds the lock, and yet it is refused to everybody for 15 s.

`pg_try_advisory_lock` says false and `pg_advisory_lock` waits, although `pg_locks` shows no holder and the cancelled session has gone.
Promise: D30 (a free lock is granted), D114 and D50.
Cause: the cancel drops `Locks::take` (crates/sql/context/src/services/advisory.rs) while its commit is under way. `give_up` then reads the
row before that commit has landed, finds none, and forgets the entry, so the row stays until its heartbeat lapses.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1, and with CONTROL=1, which sets no timeout.
"""
# Expected to fail until its bug is fixed.
# Slow set: depends on a race.
from rig import *

with server() as s:
    client, other, cancelled = Session(s.url), Session(s.urls[1]), 0
    for lock in range(200):
        client(f"SET statement_timeout = {0 if os.environ.get('CONTROL') else 1 + lock % 12}")
        cancelled += client(f"SELECT pg_advisory_lock({lock})") == "57014"
    while client("SET statement_timeout = 0") == "57014":
        pass
    client.must("SELECT pg_advisory_unlock_all()")
    client.connection.close()
    time.sleep(2)
    assert other("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'") == 0
    refused = [lock for lock in range(200) if other(f"SELECT pg_try_advisory_xact_lock({lock})") is False]
    expect(len(refused), 0, what=f"the free locks that are refused, after {cancelled} cancelled statements")
