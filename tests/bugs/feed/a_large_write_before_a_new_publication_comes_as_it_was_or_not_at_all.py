"""S2: a consumer that asks for a new publication is sent a very large write from before that was made as its net effect, so an update of a key comes as a delete and an insert.

This describes commit 8a8017f. Nobody was being sent the table then, so its trail was given up. A name that means nothing at a point of the stream means what it does
at present (`adopt` in crates/sql/publisher/src/output/pgoutput.rs). No row is lost, and PostgreSQL stops such a stream for good.

A fix: let a trail spill to staged storage, as rows do, and keep it for every table beside any slot.
"""
from rig import *
from _stream import Stream

with cluster(gateways=1) as c:
    s = Session(c.url)
    s.must("CREATE TABLE t (id int PRIMARY KEY, body text)", "INSERT INTO t VALUES (1, '')", "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    s.must("BEGIN", *["UPDATE t SET body = repeat('x', 500000)"] * 20, "UPDATE t SET id = 2, body = ''", "COMMIT",
           "CREATE PUBLICATION p FOR TABLE t", "UPDATE t SET body = 'last'")
    stream, tags = Stream(c.url, "s", options="(proto_version '1', publication_names 'p')"), set()
    while b"C" not in tags:
        tags.add((stream.next(60)[1] or b"")[:1])
    expect(tags & {b"I", b"U", b"D", b"T"}, {b"U"}, what="the kinds of change")
