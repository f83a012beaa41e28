"""S4: while an import follows, a table's updates fail in the source if a REPEATABLE READ transaction drops a primary key that is newer than its snapshot. They work again once the importer has noticed.

Seen on a87005ed. The event trigger reads the catalog at that snapshot, where the table still has its earlier key.
"""
from _import import Import
from rig import Session, cluster, expect, postgres

with postgres() as p, cluster() as c:
    one, other = Session(p.url), Session(p.url)
    one.must("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    with Import(p.url, c.url):
        one.must("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT")
        other.must("ALTER TABLE orders DROP CONSTRAINT orders_pkey, ADD PRIMARY KEY (id)")
        one.must("ALTER TABLE orders DROP CONSTRAINT orders_pkey")
        expect(one("UPDATE orders SET id = 2"), 1, what="the migration's own update")
