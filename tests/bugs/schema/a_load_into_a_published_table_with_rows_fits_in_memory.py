"""S5: An `INSERT … SELECT` far below 255 MiB into a published table that has rows can get 53200: at about 1.1 million narrow rows with a second unique key, or 3.2 million that each have their own parent.

Seen on fd00f39a, and the first case on 4f9b8974 too. Here both the rows and the memory are a sixteenth of the real ones. Such a load cannot be staged.
With the unique key a slightly larger one commits, so `Room` seems to reckon too little for an ordinary write.
"""
# Slow set: takes long.
from rig import *


def load(name, constraint, rows):
    loader.must(f"CREATE TABLE {name} (id int PRIMARY KEY, v int {constraint})", f"INSERT INTO {name} VALUES (0, 0)",
                f"CREATE PUBLICATION {name} FOR TABLE {name}")
    return f"the load with {constraint}", loader(f"INSERT INTO {name} SELECT n, n FROM generate_series(1, {rows}) n"), rows


with server(gateways=1, journals=1, checkers=1) as s:
    loader = Session(s.url)
    loader.must("CREATE TABLE parents (id int PRIMARY KEY)", "INSERT INTO parents SELECT generate_series(0, 200000)",
                "SELECT set_config('statement_memory_limit', '64MB', false) FROM pg_settings WHERE name = 'statement_memory_limit'")
    expect_all(load("keyed", "UNIQUE", 70_000), load("children", "REFERENCES parents", 200_000))
