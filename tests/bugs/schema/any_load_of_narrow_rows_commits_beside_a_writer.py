"""S5: A load of more than 2.7 million narrow rows, though under 200 MiB, replaces its table and so gets 40001 if anybody else writes there. That is so with a foreign key, a publication or a logical slot, and for `INSERT … SELECT` under PostgreSQL's READ COMMITTED.

Seen on 31be433a. The documents of 95cb781 promised that such a load is an ordinary write, though it then ran out of memory.
Here both the rows and the memory are a quarter of the real ones. Halving what a write set keeps for each key has mended other loads,
with a few percent to spare. These also keep a parent, a step or a lock for each row. Not to count that against the statement's
memory would let any role pass its limit. Fix: a write set that packs a load's rows.
"""
# Slow set: takes long.
from rig import *

ROWS = 1_200_000
TABLE = "CREATE TABLE t (id int PRIMARY KEY)"
CASES = {
    "foreign_key": [TABLE, "CREATE TABLE parents (id int PRIMARY KEY)", f"INSERT INTO parents SELECT generate_series(-1, {ROWS})",
                    "ALTER TABLE t ADD FOREIGN KEY (id) REFERENCES parents"],
    "publication": [TABLE, "CREATE PUBLICATION shop FOR TABLE t"],
    "read_committed": [TABLE, "ALTER DATABASE read_committed SET ledgerline.read_committed = 'postgresql'"],
    "slot": [TABLE, "SELECT pg_create_logical_replication_slot('shop', 'pgoutput')"],
}


def outcome(url, name):
    Session(url).must(f"CREATE DATABASE {name}")
    Session(url, dbname=name).must(*CASES[name])
    loader, writer = Session(url, dbname=name), Session(url, dbname=name)
    loader.must("SELECT set_config('statement_memory_limit', '256MB', false) FROM pg_settings WHERE name = 'statement_memory_limit'", "BEGIN")
    loader.must(f"INSERT INTO t SELECT generate_series(1, {ROWS})")
    writer.must("INSERT INTO t VALUES (-1)")
    return loader("COMMIT")


with server(gateways=1, journals=1, checkers=1) as s:
    expect_all(*[(f"the load's COMMIT, with {name}", outcome(s.url, name), -1) for name in CASES])
