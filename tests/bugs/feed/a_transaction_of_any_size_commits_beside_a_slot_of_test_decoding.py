"""S5: Beside a slot of `test_decoding`, a transaction that writes over 255 MiB other than by a load fails with 54000 in any table.

Seen on 18dfe327. It breaks D35. At 95cb781 only published tables had that limit, but such a slot was sent a truncation that nobody had asked for.
A load is sent from where its rows were staged. That does not carry over to other writes: staged storage has only their net effect, in no order.
To commit them and stop the stream would trade a refusal, after which no consumer lacks anything, for a slot that has lost changes.
Fix: stage the trail in pieces too. That needs a new form of the row log, and has not been tried.
"""
# Slow set: takes long, takes gigabytes.
from rig import *

with server(gateways=1, journals=1, checkers=1) as s:
    session = Session(s.url)
    session.must("CREATE TABLE t (id int PRIMARY KEY, filler text)", "INSERT INTO t VALUES (0, '')",
                 "SELECT pg_create_logical_replication_slot('watcher', 'test_decoding')", "BEGIN")
    for first in range(1, 29_000, 1000):
        expect(session(f"INSERT INTO t SELECT n, repeat('x', 10000) FROM generate_series({first}, {first + 999}) n"), 1000, what="a part of the transaction")
    session.must("COMMIT")
