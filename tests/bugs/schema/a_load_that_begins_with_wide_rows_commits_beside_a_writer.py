"""S5: An `INSERT … SELECT` of 20 MB into a table with a foreign key replaces the table if its first rows are wide, and so another writer gets 40001.

Seen on fd00f39a, and not on 4f9b8974. `Room::of` takes all rows to be as wide as the first ones.
"""
from rig import *

ROWS = 20_000

with server(gateways=1, journals=1, checkers=1) as s:
    loader, writer = Session(s.url), Session(s.url)
    loader.must("CREATE TABLE parents (id int PRIMARY KEY)", "INSERT INTO parents SELECT generate_series(0, 99)",
                "CREATE TABLE t (id int PRIMARY KEY, parent int REFERENCES parents, body text)", "INSERT INTO t VALUES (0, 0, '')")
    writer.must("BEGIN", "INSERT INTO t VALUES (-1, 1, '')")
    loader.must(f"INSERT INTO t SELECT n, n % 100, repeat('x', CASE WHEN n <= 200 THEN 100000 ELSE 1 END) FROM generate_series(1, {ROWS}) n")
    expect(writer("COMMIT"), -1, what="the writer's COMMIT")
    expect(writer("SELECT count(*) FROM t"), ROWS + 2)
