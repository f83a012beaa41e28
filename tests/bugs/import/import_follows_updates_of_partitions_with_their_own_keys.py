"""S1: updates of a partitioned table whose partitions have their own primary keys are silently dropped by an import that follows.

The importer itself advises `ALTER TABLE … REPLICA IDENTITY FULL` for the root. But PostgreSQL logs old rows by the identity of the
partition, so an update arrives with no old row, under a relation that says "full". `Batch::replace` in
crates/operate/import/src/follow/batch.rs then takes the new row for the old, and counts it -1 and +1: nothing is applied.
`source::tables` checks each relation's identity alone. The cut-over reports success and the target takes writes; the difference
is told only afterwards.

A fix: demand FULL of every partition whose root has no key, and fail on an update of a keyless table that has no whole old row.
"""
# Expected to fail until its bug is fixed.
import re
from rig import *
from _import import Import

with postgres() as p, cluster() as c:
    source = Session(p.url)
    source.must("CREATE TABLE orders (id int NOT NULL, year int, status text) PARTITION BY LIST (year)",
                "CREATE TABLE orders_2026 PARTITION OF orders (PRIMARY KEY (id)) FOR VALUES IN (2026)",
                "INSERT INTO orders VALUES (1, 2026, 'open'), (2, 2026, 'open')")
    check = ledgerline("import", "--from", p.url, "--to", c.url, "--follow", "--check")
    source.must(*re.findall(r"Run: (.*)", check.stdout))
    with Import(p.url, c.url) as moving:
        source.must("UPDATE orders SET status = 'paid' WHERE id = 1")
        if moving.is_running() and moving.cut_over():
            expect(Session(c.url).rows("SELECT id, status FROM orders ORDER BY id"), [(1, "paid"), (2, "open")], what="orders after the cut-over")
