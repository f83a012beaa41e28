"""S5: logical replication sends the rows of an `INSERT … SELECT` of over 8,192 rows, and those of any `CREATE TABLE AS`, in the order of their storage.

This describes commit 47efdbd. Such a load holds its rows back by bucket, in case they turn out to be too many for an ordinary write.
"""
from rig import *
from _stream import changes

with server() as c:
    s = Session(c.url)
    s.must("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int PRIMARY KEY)", "SELECT pg_create_logical_replication_slot('s', 'test_decoding')",
           "INSERT INTO t SELECT generate_series(1, 10000)", "TRUNCATE u; INSERT INTO u SELECT generate_series(10001, 19000)",
           "CREATE TABLE v AS SELECT generate_series(19001, 19100) AS id")
    ids = [int(line.split("id[integer]:")[1]) for line in changes(c.url, "s") if "INSERT" in line]
    assert len(ids) == 19100
    expect(sum(earlier > later for earlier, later in zip(ids, ids[1:])), 0, what="the rows that came before an earlier one")
