"""S5: beside a slot, the steps of an unpublished table must not make a transaction too large, nor keep those of a published one from its consumer.

This held at commit 18dfe32, which gave such steps up at 8 MiB. They are now kept until the commit finds that they do not fit.
"""
# Slow set: takes long, takes gigabytes.
from rig import *
from _stream import Stream

with cluster(gateways=1, journals=1, checkers=1) as c:
    s = Session(c.url)
    s.must("CREATE TABLE t (id int PRIMARY KEY, body text)", "CREATE TABLE other (id int PRIMARY KEY)", "INSERT INTO other VALUES (1)",
           "CREATE PUBLICATION p FOR TABLE other", "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    # The first trail does not fit beside its rows, and the second not even alone.
    for turn, rewrites in enumerate([24, 30], 2):
        s.must("TRUNCATE t", "BEGIN", "UPDATE other SET id = 0")
        for first in range(0, 300, 100):
            s.must(f"INSERT INTO t SELECT id, repeat('x', 100000) FROM generate_series({first}, {first + 99}) id")
        s.must(*["UPDATE t SET body = repeat('y', 100000) WHERE id < 100"] * rewrites, f"UPDATE other SET id = {turn}")
        expect(s("COMMIT"), -1, what="the commit")
    stream, tags = Stream(c.url, "s", options="(proto_version '1', publication_names 'p')"), b""
    while tags.count(b"C") < 2:
        tags += (stream.next(60)[1] or b"")[:1]
    expect(tags.replace(b"R", b""), b"BUUCBUUC", what="the messages")
