"""S1: a row is not sent if its own transaction goes on to give the name of its publication to a new one without that table.

Seen on 877ea62. The stream looked for the earlier definition of a publication only by the oid of the new one.
"""
from rig import *
from _stream import Stream

with server() as c:
    s = Session(c.url)
    s.must(*(f"CREATE TABLE {name} (id int PRIMARY KEY)" for name in ["first", "second", "stays"]),
           "CREATE PUBLICATION p FOR TABLE first", "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    s.must("INSERT INTO first VALUES (1); DROP PUBLICATION p; CREATE PUBLICATION p FOR TABLE second; INSERT INTO first VALUES (2)",
           "INSERT INTO second VALUES (3); ALTER PUBLICATION p RENAME TO q; CREATE PUBLICATION p FOR TABLE stays; INSERT INTO second VALUES (4)",
           "INSERT INTO stays VALUES (9)")
    stream, ids = Stream(c.url, "s", options="(proto_version '1', publication_names 'p')"), b""
    while not ids.endswith(b"9"):
        message = stream.next(60)[1] or b""
        ids += message[-1:] * message.startswith(b"I")
    expect(ids, b"139", what="the rows that were sent")
