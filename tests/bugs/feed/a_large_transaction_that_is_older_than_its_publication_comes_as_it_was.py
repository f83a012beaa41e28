"""S2: a large transaction that wrote a table before the table was published, and commits afterwards, is sent as its net effect, so an update of a key comes as a delete and an insert.

This describes commit ca84a6f. Whether a trail may be given up is decided at the transaction's first change of the table (`follows` in crates/sql/executor/src/replication/trail.rs),
and neither the publication nor the slot waits for the transaction. PostgreSQL's slot does, and its first copy then has those changes.

A fix: fail the commit of a transaction that has given up a table which is published by then.
"""
from rig import *
from _stream import changes

with cluster() as c:
    writer, admin = Session(c.url), Session(c.url)
    writer.must("CREATE TABLE t (id int PRIMARY KEY, body text)", "INSERT INTO t VALUES (1, '')")
    writer.must("BEGIN", *["UPDATE t SET body = repeat('x', 500000)"] * 20, "UPDATE t SET id = 2, body = ''")
    admin.must("CREATE PUBLICATION p FOR TABLE t", "SELECT pg_create_logical_replication_slot('s', 'test_decoding')")
    writer("COMMIT")
    expect({line.split(": ")[1] for line in changes(c.url, "s")}, {"UPDATE"}, set(), what="the kinds of change")
