"""S5: An `INSERT … SELECT` of about 2.2 to 2.7 million narrow rows into a table with a foreign key or a publication gets 53200, though a smaller and a larger one commit.

Seen on 4f9b8974 and e8530635. Here both the rows and the memory are a quarter of the real ones. `Room::of` takes it that any write fits in 384 bytes for each key.
But this one is made in one piece, so it also keeps each row's values and the read of its parent.
Fix: count those in `few_rows`, so that such a load is written as the larger ones are.
"""
# Slow set: takes long.
from rig import *

SIZES = [450_000, 550_000, 690_000, 750_000]


def load(url, rows):
    loader = Session(url)
    loader.must(f"CREATE TABLE t{rows} (id int PRIMARY KEY, parent int REFERENCES parents)",
                "SELECT set_config('statement_memory_limit', '256MB', false) FROM pg_settings WHERE name = 'statement_memory_limit'")
    return loader(f"INSERT INTO t{rows} SELECT n, n % 1000 FROM generate_series(1, {rows}) n")


with server(gateways=1, journals=1, checkers=1) as s:
    Session(s.url).must("CREATE TABLE parents (id int PRIMARY KEY)", "INSERT INTO parents SELECT generate_series(0, 999)")
    expect([load(s.url, rows) for rows in SIZES], SIZES, what="the loads' answers")
