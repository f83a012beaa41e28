"""S5: the start of an import and the pause of its cut-over grow with the square of the number of partitions.

Seen on a87005ed. The importer alters each partition, and its event trigger then looked at all of them. With 2,000 it did not follow within a minute.
"""
from _import import Import
from rig import Session, cluster, expect, postgres

PARTITIONS = 200
LOOKUPS = "SELECT seq_scan + idx_scan FROM pg_stat_xact_sys_tables WHERE relname = 'pg_inherits'"

with postgres() as p, cluster() as c:
    source = Session(p.url)
    source.must("CREATE TABLE log (day int PRIMARY KEY) PARTITION BY LIST (day)",
                *(f"CREATE TABLE log_{day} PARTITION OF log FOR VALUES IN ({day})" for day in range(PARTITIONS)))
    with Import(p.url, c.url):
        for change in "ALTER TABLE log_1 SET (fillfactor = 90)", f"ALTER PUBLICATION {source('SELECT pubname FROM pg_publication')} DROP TABLE log_1":
            source.must("BEGIN")
            before = source(LOOKUPS)
            source.must(change)
            lookups = source(LOOKUPS) - before
            source.must("ROLLBACK")
            expect(lookups < PARTITIONS / 4, True, what=f"{lookups} lookups of partitions for {change}")
