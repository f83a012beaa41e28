"""S2: a very large write comes as its net effect if a publication is dropped before its commit and returns with its table, so an update of a key comes as a delete and an insert.

This describes commit 52085ce. A missing publication is looked for only at the table's first change (`decide` in crates/sql/executor/src/replication/trail.rs), and not by
`require_trail` at the commit. No row is lost, and PostgreSQL stops such a stream for good.

A fix: have a commit that has given up a table fail with 40001 if a slot's publication is missing, and require the names of the others.
"""
from rig import *
from _stream import Stream

with cluster(gateways=1) as c:
    writer, admin = Session(c.url), Session(c.url)
    admin.must("CREATE TABLE t (id int PRIMARY KEY, body text)", "INSERT INTO t VALUES (1, '')", "CREATE TABLE other (id int PRIMARY KEY)",
               "CREATE PUBLICATION p FOR TABLE other", "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    writer.must("BEGIN", *["UPDATE t SET body = repeat('x', 500000)"] * 20, "UPDATE t SET id = 2, body = ''")
    admin.must("DROP PUBLICATION p")
    assert writer("COMMIT") in (-1, "40001"), writer.complaint
    admin.must("CREATE PUBLICATION p FOR TABLE t, other", "UPDATE t SET body = 'last'")
    stream, tags = Stream(c.url, "s", options="(proto_version '1', publication_names 'p')"), set()
    while b"C" not in tags:
        tags.add((stream.next(60)[1] or b"")[:1])
    expect(tags & {b"I", b"U", b"D", b"T"}, {b"U"}, what="the kinds of change")
