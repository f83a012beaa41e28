"""S5: Beside a slot of `test_decoding`, a load or a transaction of over 255 MiB fails with 54000 in any table.

Seen on 18dfe327. It breaks D35. At 95cb781 only published tables had that limit, but such a slot was sent a truncation that nobody had asked for.
Fix: keep a trail of the changes that are committed in pieces. That needs a new form of the row log, and has not been tried. Without it, new rows lie in one
storage with copies of the old, and a consumer would be sent both. The write is refused whole, so no consumer lacks anything.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, takes gigabytes.
from rig import *

with server(gateways=1, journals=1, checkers=1) as s:
    session = Session(s.url)
    session.must("CREATE TABLE t (id int PRIMARY KEY, filler text)", "INSERT INTO t VALUES (0, '')",
                 "SELECT pg_create_logical_replication_slot('watcher', 'test_decoding')")
    expect(session("INSERT INTO t SELECT n, repeat('x', 10000) FROM generate_series(1, 29000) n"), 29_000, what="the load")
