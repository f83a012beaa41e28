"""S5: `REINDEX DATABASE` and `REINDEX SCHEMA`, alone and outside a transaction, fail with 40001 for as long as anybody writes a
partitioned table that has an index with an expression or a predicate. Nothing is rebuilt, in that table or in any other.

So the upgrade's last step cannot be taken during a sale once such a table exists. `REINDEX TABLE` of one partition works.

Promise: D133 (a `REINDEX` that runs alone works beside writers) and D381.
Cause, by reading: `reindex` in crates/sql/ddl/src/reindex.rs gives the partitioned table's own index a stand-in too. The partitions
inherit that as a new index, which is filled within the transaction.
Seen: 3 of 3.
Control: it holds on PostgreSQL, and with CONTROL=1, where the table has no partitions.
"""
# Expected to fail until its bug is fixed.
import itertools
import os

from rig import Session, expect, meanwhile, server

PARTITIONS = "" if os.environ.get("CONTROL") else "PARTITION BY RANGE (id); CREATE TABLE all_orders PARTITION OF orders DEFAULT"

with server() as s:
    operator, writer = Session(s.url), Session(s.urls[1])
    operator.must(f"CREATE TABLE orders (id int PRIMARY KEY, fan text) {PARTITIONS}", "CREATE INDEX ON orders (lower(fan))",
                  "INSERT INTO orders SELECT -n, 'Fan ' || n FROM generate_series(1, 20000) n")
    outcome = meanwhile(operator, f"REINDEX DATABASE {operator('SELECT current_database()')}")
    for order in itertools.takewhile(lambda _: not outcome.done(), itertools.count()):
        writer(f"INSERT INTO orders VALUES ({order}, 'Ann')")
    expect(outcome.result(), -1, what=f"the REINDEX ({operator.complaint})")
