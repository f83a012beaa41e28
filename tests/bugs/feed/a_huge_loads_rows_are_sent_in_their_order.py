"""S5: logical replication sends the rows of a huge load in the order in which they are stored, and not in that in which the statement made them. After a `TRUNCATE` in the same transaction, a few megabytes count as huge. None is lost, and the statements keep their order.

This describes commit 9dae398. A load is committed in pieces that leave no trail, and the row log has each piece by key.
A fix would have to store each row's place in its load, and sort the whole load before sending any of it.
"""
from rig import *
from _stream import changes

ROWS = 30000
with server() as c:
    s = Session(c.url)
    s.must("CREATE TABLE t (id int PRIMARY KEY, note text)", "SELECT pg_create_logical_replication_slot('s', 'test_decoding')",
           f"TRUNCATE t; INSERT INTO t SELECT i, repeat('x', 100) FROM generate_series(1, {ROWS}) i")
    ids = [int(line.split("id[integer]:")[1].split()[0]) for line in changes(c.url, "s") if "INSERT" in line]
    assert len(ids) == ROWS
    expect(sum(earlier > later for earlier, later in zip(ids, ids[1:])), 0, what="the rows that came before an earlier one")
