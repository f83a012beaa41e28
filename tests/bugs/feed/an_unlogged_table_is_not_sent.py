"""S5: `FOR ALL TABLES` sends the rows of an unlogged table, which PostgreSQL does not. Those that were written while it was logged must still be sent.

Seen on 4f9b8974.
"""
from rig import *
from _stream import Stream

with server() as c:
    s = Session(c.url)
    s.must("CREATE TABLE loud (id int PRIMARY KEY)", "CREATE UNLOGGED TABLE quiet (id int PRIMARY KEY)",
           "CREATE PUBLICATION p FOR ALL TABLES", "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    s.must("INSERT INTO quiet VALUES (1)", "ALTER TABLE quiet SET LOGGED", "INSERT INTO quiet VALUES (2)",
           "INSERT INTO quiet VALUES (3); ALTER TABLE quiet SET UNLOGGED", "INSERT INTO quiet VALUES (4)",
           "ALTER TABLE quiet SET LOGGED; INSERT INTO quiet VALUES (5)", "INSERT INTO loud VALUES (9)")
    stream = Stream(c.url, "s", options="(proto_version '1', publication_names 'p')")
    messages = iter(lambda: stream.next(60)[1] or b"", None)
    digits = (message[-1:] for message in messages if message.startswith(b"I"))
    expect(b"".join(iter(digits.__next__, b"9")), b"235", what="the rows that were sent before the last")
