"""S5: Beside a slot of `test_decoding`, a load of over 255 MiB fails with 54000 in any table.

Seen on 18dfe327. It breaks D35. At 95cb781 only published tables had that limit, but such a slot was sent a truncation that nobody had asked for.
"""
# Slow set: takes long, takes gigabytes.
from rig import *

with server(gateways=1, journals=1, checkers=1) as s:
    session = Session(s.url)
    session.must("CREATE TABLE t (id int PRIMARY KEY, filler text)", "INSERT INTO t VALUES (0, '')",
                 "SELECT pg_create_logical_replication_slot('watcher', 'test_decoding')")
    expect(session("INSERT INTO t SELECT n, repeat('x', 10000) FROM generate_series(1, 29000) n"), 29_000, what="the load")
