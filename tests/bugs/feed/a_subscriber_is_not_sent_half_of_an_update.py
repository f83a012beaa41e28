"""S2: a swap of primary keys in a table that is published afterwards comes as a delete and an insert, so a subscriber without inserts loses a row.

This describes commit eaac8eb. The statement or its commit may fail, or the stream may stop.
"""
from rig import *
from _stream import Stream

with cluster(gateways=1) as c:
    s, admin = Session(c.url), Session(c.url)
    for t in ("early", "late"):
        s.must(f"CREATE TABLE {t} (id int PRIMARY KEY, body text)", f"INSERT INTO {t} VALUES (1, ''), (2, '')",
               f"SELECT pg_create_logical_replication_slot('{t}', 'pgoutput')", "BEGIN")
        publish = f"CREATE PUBLICATION {t} FOR TABLE {t} WITH (publish = 'update, delete')"
        s(f"UPDATE {t} SET id = 3 - id")
        if t == "early":
            admin.must(publish)
        s("COMMIT")
        if t == "late":
            admin.must(publish)
        s.must(f"UPDATE {t} SET body = 'the end'")
        stream, message = Stream(c.url, t, options=f"(proto_version '1', publication_names '{t}')"), b""
        try:
            while b"the end" not in message:
                message = stream.next(60)[1] or b""
                expect(message[:1] == b"D", False, what=f"whether a row of {t} is deleted")
        except ConnectionError as error:
            expect(t == "late" and "did not exist" in str(error), True, what=f"whether the stream may end with: {error}")
