"""S2: a transaction that stops publishing deletes, purges rows and publishes deletes again has its purge sent, so a subscriber loses rows that it was to keep.

Seen on 877ea62. The same goes for a table that leaves the publication and comes back. `PgOutput::wants` in crates/sql/publisher/src/output/pgoutput.rs
sends a change if the publication had it either then or at the commit. A fix: where the trail has the definition of that moment, go by that alone.
"""
from rig import *
from _stream import Stream

with server() as c:
    s = Session(c.url)
    s.must("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1), (2)", "CREATE PUBLICATION p FOR TABLE t",
           "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    s.must("ALTER PUBLICATION p SET (publish = 'insert'); DELETE FROM t WHERE id = 1; ALTER PUBLICATION p SET (publish = 'insert, delete')",
           "ALTER PUBLICATION p DROP TABLE t; DELETE FROM t WHERE id = 2; ALTER PUBLICATION p ADD TABLE t", "INSERT INTO t VALUES (9)")
    stream, ids = Stream(c.url, "s", options="(proto_version '1', publication_names 'p')"), b""
    while not ids.endswith(b"9"):
        message = stream.next(60)[1] or b""
        ids += message[-1:] * message.startswith((b"I", b"D"))
    expect(ids, b"9", what="the rows whose changes were sent")
