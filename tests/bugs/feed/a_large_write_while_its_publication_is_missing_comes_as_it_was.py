"""S2: a very large write between the drop of a publication and its return is sent as its net effect, so an update of a key comes as a delete and an insert.

This describes commit f785ab8. The table is in no publication at the commit, so its trail may be given up (`require_trail` in crates/sql/executor/src/replication/trail.rs).
The stream later sends what was committed meanwhile, which PostgreSQL does not. No row is lost. A huge write comes as a TRUNCATE and all rows.

A fix: keep in each slot the names that its consumer last asked for, and watch every table while one of them is missing.
"""
from rig import *
from _stream import Stream

with cluster(gateways=1) as c:
    s = Session(c.url)
    s.must("CREATE TABLE t (id int PRIMARY KEY, body text)", "INSERT INTO t VALUES (1, '')", "CREATE PUBLICATION p FOR TABLE t",
           "SELECT pg_create_logical_replication_slot('s', 'pgoutput')", "DROP PUBLICATION p")
    s.must("BEGIN", *["UPDATE t SET body = repeat('x', 500000)"] * 20, "UPDATE t SET id = 2, body = ''", "COMMIT", "CREATE PUBLICATION p FOR TABLE t")
    stream, tags = Stream(c.url, "s", options="(proto_version '1', publication_names 'p')"), set()
    while b"C" not in tags:
        tags.add((stream.next(60)[1] or b"")[:1])
    expect(tags & {b"I", b"U", b"D", b"T"}, {b"U"}, what="the kinds of change")
