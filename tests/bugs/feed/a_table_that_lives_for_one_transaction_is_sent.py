"""S5: the rows of a published table that one transaction creates, fills and drops are not sent to a slot, as they are by PostgreSQL.

Seen on 877ea62. `Retracing::new` in crates/sql/publisher/src/decoder/retrace.rs leaves out a table that is in the catalog neither before
nor after its epoch, since it cannot tell that from a table of another database. A fix: name the database in the trail.
"""
from rig import *
from _stream import Stream

with server() as c:
    s = Session(c.url)
    s.must("CREATE TABLE stays (id int PRIMARY KEY)", "CREATE PUBLICATION p FOR ALL TABLES", "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    s.must("CREATE TABLE brief (id int PRIMARY KEY); INSERT INTO brief VALUES (1); DROP TABLE brief", "INSERT INTO stays VALUES (9)")
    stream, ids = Stream(c.url, "s", options="(proto_version '1', publication_names 'p')"), b""
    while not ids.endswith(b"9"):
        message = stream.next(60)[1] or b""
        ids += message[-1:] * message.startswith(b"I")
    expect(ids, b"19", what="the rows that were sent")
