"""S5: Of several loads of narrow rows that end together, some fail with 53200, though they could be staged.

Seen on 739804b6. Each saw that the gateway had room for its write set, before any had taken it. The rows and both limits are a quarter of the usual ones.
"""
# Slow set: takes long.
from rig import *

ROWS = 900_000


def load(url, table):
    loader = Session(url)
    loader.must("SET statement_memory_limit = '256MB'")
    return loader(f"INSERT INTO {table} SELECT n, n % 1000 FROM generate_series(1, {ROWS}) n")


with server(gateways=1, journals=1, checkers=1, gateway_memory=1024) as s:
    tables = [f"t{number}" for number in range(4)]
    Session(s.url).must("CREATE TABLE parents (id int PRIMARY KEY)", "INSERT INTO parents SELECT generate_series(0, 999)",
                        *[f"CREATE TABLE {table} (id int PRIMARY KEY, parent int REFERENCES parents)" for table in tables])
    loads = [meanwhile(load, s.url, table) for table in tables]
    expect([it.result() for it in loads], [ROWS] * len(tables), what="the loads' answers")
