"""S5: A transaction that loads 3 million narrow rows into one empty published table, and then 150 MB into another, gets 54000.

Seen on 739804b6, and committed before it. The narrow load used to be staged, which lost to any other writer of its table. Now it is an ordinary write,
and takes its part of the 255 MiB that a transaction may write to published tables. Nobody knows at its end whether a writer will come, or a second load.
Fix: stage a load into an empty published table, however small, once the commit has no room for it.
"""
# Slow set: takes long, takes gigabytes.
from rig import *

NARROW, WIDE = 3_000_000, 150_000

with server(gateways=1, journals=1, checkers=1) as s:
    loader = Session(s.url)
    loader.must("CREATE TABLE narrow (id int PRIMARY KEY, n int)", "CREATE TABLE wide (id int PRIMARY KEY, body text)",
                "CREATE PUBLICATION shop FOR TABLE narrow, wide", "BEGIN")
    loader.must(f"INSERT INTO narrow SELECT n, n FROM generate_series(1, {NARROW}) n")
    loaded = loader(f"INSERT INTO wide SELECT n, repeat('x', 1000) FROM generate_series(1, {WIDE}) n")
    expect([loaded, loader("COMMIT")], [WIDE, -1], what="the second load and the COMMIT")
