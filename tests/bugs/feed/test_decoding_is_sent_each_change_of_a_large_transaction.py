"""S2: of a table that is in no publication, `test_decoding` gets only the net effect of a transaction that changes some 100,000 rows or overwrites 8 MiB of its own.

This describes commit ca84a6f. Such a table's trail is given up at `MOST_OPTIONAL_BYTES` in crates/commit/transaction/src/state/trail.rs, so that large writes still fit. Publish the table to avoid it.

A fix: let a trail spill to staged storage, as rows do.
"""
from rig import *
from _stream import changes

with server() as c:
    s = Session(c.url)
    s.must("CREATE TABLE t (id int PRIMARY KEY, body text)", "SELECT pg_create_logical_replication_slot('s', 'test_decoding')")
    s.must("INSERT INTO t VALUES (1, '');" + "UPDATE t SET body = repeat('x', 500000);" * 20)
    expect(len(changes(c.url, "s")), 21, what="changes")
