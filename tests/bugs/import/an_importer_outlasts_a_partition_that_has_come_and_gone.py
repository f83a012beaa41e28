"""S4: the importer ends with 23514 if a new partition is dropped after it has read that one's first row, and before it has applied it.

A lock in the target holds the importer between the two.
"""
from _import import Import
from _scenes import until
from rig import *

with postgres() as old, cluster(gateways=1) as new:
    Session(new.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    source, target = Session(old.url), Session(new.url)
    source.must("CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY LIST (id)", "CREATE TABLE orders_1 PARTITION OF orders FOR VALUES IN (1)",
                "CREATE TABLE accounts (id int PRIMARY KEY)")
    with Import(old.url, new.url) as moving:
        target.must("BEGIN READ WRITE", "LOCK TABLE accounts")
        source.must("CREATE TABLE orders_2 PARTITION OF orders FOR VALUES IN (2); INSERT INTO orders VALUES (2); INSERT INTO accounts VALUES (1)")
        watcher = Session(new.url)
        assert until(lambda: watcher("SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'COPY %accounts%'"), 1, 30) == 1, moving.said()
        source.must("DROP TABLE orders_2")
        target.must("ROLLBACK")
        expect(until(lambda: watcher("SELECT count(*) FROM accounts"), 1, 20), 1, what=f"the other table's rows ({moving.said()})")
        assert moving.cut_over()
