"""S4: While a slot needs a change of a very long row, a store that has lost its disk stays "catching up", and its attempts fill the link.

The row log's copier gave each page a fixed second, and one page has both versions of such a row. It needs `unshare`, `ip` and `tc`.
"""
# Slow set: takes long.
import os
import time

from _machines import THREE, fleet, in_a_network_of_its_own, limit_network
from rig import Session, expect

in_a_network_of_its_own()
with fleet(*THREE) as f:
    session = Session(f[0].url)
    session.must("CREATE TABLE files (id int PRIMARY KEY, body bytea); INSERT INTO files VALUES (1, '')", "CREATE PUBLICATION watched FOR TABLE files",
                 "SELECT pg_create_logical_replication_slot('watcher', 'pgoutput')")
    for _ in range(2):
        assert session("UPDATE files SET body = %b", (os.urandom(25 << 20),)) == 1
    # Until the journals are trimmed, an empty store would replay them.
    while any(it["metrics"]["journal_log_bytes"] > 1 << 20 for it in f.processes("journal")):
        time.sleep(1)
    limit_network(megabits=250)
    f[2].wipe()
    f[2].start()
    expect(f.healthy(60), True, what="whether the new store has caught up")
