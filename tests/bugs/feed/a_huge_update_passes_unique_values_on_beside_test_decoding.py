"""S5: beside a slot of `test_decoding`, a huge update fails with 54000 if one row takes over a unique value from another.

This describes commit 47efdbd. It must commit, as it does without the slot, and a consumer must be able to apply each change in turn.
"""
# Slow set: takes long, takes gigabytes.
from rig import *
from _stream import changes

ROWS = 36_000
with cluster(gateways=1, journals=1, checkers=1) as c:
    s = Session(c.url)
    s.must("CREATE TABLE t (id int PRIMARY KEY, born int, filler text)",
           f"INSERT INTO t SELECT n, n, repeat('x', 10000) FROM generate_series(1, {ROWS}) n",
           "SELECT pg_create_logical_replication_slot('s', 'test_decoding')")
    expect(s("UPDATE t SET id = id + 1"), ROWS, what="the update")
    copy = {n: n for n in range(1, ROWS + 1)}
    for line in changes(c.url, "s"):
        ids, born = ([int(part.split()[0]) for part in line.split(f" {name}[integer]:")[1:]] for name in ("id", "born"))
        if "INSERT" not in line:
            expect(copy.pop(ids[0], None) is not None, True, what=f"whether the consumer has row {ids[0]}")
        if "DELETE" not in line:
            expect(ids[-1] in copy, False, what=f"whether key {ids[-1]} is still taken")
            copy[ids[-1]] = born[-1]
    expect(copy == {n + 1: n for n in range(1, ROWS + 1)} == dict(s.rows("SELECT id, born FROM t")), True, what="whether both sides are right")
