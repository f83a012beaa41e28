"""S1: a row is not sent if its own transaction goes on to drop its table, or to take that out of the publication.

The stream judged every change by the catalog that its epoch left.
"""
from rig import *
from _stream import Stream

with server() as c:
    s = Session(c.url)
    s.must(*(f"CREATE TABLE {name} (id int PRIMARY KEY)" for name in ["left_out", "dropped", "stays"]),
           "CREATE PUBLICATION p FOR TABLE left_out, dropped, stays", "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    s.must("INSERT INTO left_out VALUES (1); ALTER PUBLICATION p DROP TABLE left_out; INSERT INTO left_out VALUES (2)",
           "INSERT INTO dropped VALUES (3); DROP TABLE dropped", "INSERT INTO stays VALUES (9)")
    stream, ids = Stream(c.url, "s", options="(proto_version '1', publication_names 'p')"), b""
    while not ids.endswith(b"9"):
        message = stream.next(60)[1] or b""
        ids += message[-1:] * message.startswith(b"I")
    expect(ids, b"139", what="the rows that were sent")
