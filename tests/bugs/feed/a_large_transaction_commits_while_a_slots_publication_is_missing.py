"""S5: while a slot's publication is missing, a transaction of many statements fails with 54000 beyond 255 MiB, also in a table that was never published.

This describes commit 52085ce. The publication may come back with any table, so all are watched (`has_slot_for_all_tables` in crates/sql/executor/src/replication.rs),
and a trail travels in one entry. A slot that nobody has read yet counts every publication that there was when it was made. That narrows promise D35.

A fix: let a trail spill to staged storage, as rows do.
"""
# Slow set: takes long, takes gigabytes.
from rig import *

with server(gateways=1, journals=1, checkers=1) as c:
    s = Session(c.url)
    s.must("CREATE TABLE t (id int PRIMARY KEY, body text)", "INSERT INTO t VALUES (0, '')", "CREATE TABLE other (id int PRIMARY KEY)",
           "CREATE PUBLICATION p FOR TABLE other", "SELECT pg_create_logical_replication_slot('s', 'pgoutput')", "DROP PUBLICATION p", "BEGIN")
    for first in range(1, 2900, 100):
        expect(s(f"INSERT INTO t SELECT id, repeat('x', 100000) FROM generate_series({first}, {first + 99}) id"), 100, what=f"the insertion from row {first} on")
    expect(s("COMMIT"), -1, what="the commit")
    expect(s("SELECT count(*) FROM t"), 2901, what="the number of rows")
