"""S5: beside a slot of `test_decoding`, a transaction fails with 54000 if the versions that it overwrites take over 255 MiB, and a huge update of keys fails too.

This describes commit 47efdbd. The slot of another database must pass over both.
"""
# Slow set: takes long, takes gigabytes.
from rig import *
from _stream import changes

ROWS, VERSIONS = 36_000, 300
with cluster(gateways=1, journals=1, checkers=1) as c:
    s, other = Session(c.url), c.url.removesuffix("ledgerline") + "other"
    s.must("CREATE DATABASE other", "CREATE TABLE t (id int PRIMARY KEY, filler text); CREATE TABLE hot (id int PRIMARY KEY, filler text)",
           f"INSERT INTO t SELECT n, repeat('x', 10000) FROM generate_series(1, {ROWS}) n", "INSERT INTO hot VALUES (0, repeat('y', 1000000))",
           "SELECT pg_create_logical_replication_slot('s', 'test_decoding')")
    Session(other).must("SELECT pg_create_logical_replication_slot('other', 'test_decoding')")
    s.must("BEGIN", *["UPDATE hot SET filler = filler || 'z'"] * VERSIONS)
    expect(s("COMMIT"), -1, what="the commit of many versions")
    expect(s("UPDATE t SET id = -id"), ROWS, what="the update of keys")
    sent = changes(c.url, "s")
    expect([line.count("z") for line in sent[:VERSIONS]], list(range(1, VERSIONS + 1)), what="the versions")
    moves = sorted(tuple(int(part.split()[0]) for part in line.split("id[integer]:")[1:]) for line in sent[VERSIONS:])
    expect(moves == [(n, -n) for n in range(1, ROWS + 1)], True, what=f"whether the {len(moves)} moves are right")
    expect(changes(other, "other"), [], what="the other database's changes")
