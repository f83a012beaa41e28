"""S2: of a table that is in no publication, `test_decoding` gets a TRUNCATE and all rows if a large write gives the table new storage.

This describes commit ca84a6f. The write's rows leave the transaction, so its trail is given up, and `replaced_by` in crates/sql/publisher/src/decoder.rs cannot tell them from the old ones.
Publish the table to avoid it.

A fix: treat every table as published while a slot of `test_decoding` exists.
"""
from rig import *
from _stream import changes

with server() as c:
    s = Session(c.url)
    s.must("CREATE TABLE t (id int, body text)", "SELECT pg_create_logical_replication_slot('s', 'test_decoding')")
    s.must("BEGIN", "INSERT INTO t SELECT i, repeat('x', 100) FROM generate_series(1, 20000) i", "ALTER TABLE t ADD PRIMARY KEY (id)", "UPDATE t SET body = '' WHERE id = 1", "COMMIT")
    expect([line for line in changes(c.url, "s") if "TRUNCATE" in line], [])
