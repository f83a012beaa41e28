"""S5: after the source has renamed a partition, the cut-over is refused for a materialized view that is sound.

Promise D377. This describes commit c96dcb13. The rehearsal makes the partition anew, without its rows.
So it also overlooks a view that fails for one of those rows.
"""
from _import import Import
from rig import *

with postgres() as p, cluster(gateways=1) as c:
    source = Session(p.url)
    source.must("CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY RANGE (id)",
                "CREATE TABLE early PARTITION OF orders FOR VALUES FROM (0) TO (10)", "INSERT INTO orders VALUES (1)",
                "CREATE MATERIALIZED VIEW sound AS SELECT 100 / count(*) AS share FROM orders",
                "CREATE MATERIALIZED VIEW broken AS SELECT 1 / id AS inverse FROM orders", "INSERT INTO orders VALUES (0)")
    with Import(p.url, c.url) as moving:
        assert moving.is_running(), moving.said()
        source.must("ALTER TABLE early RENAME TO old")
        expect(moving.cut_over("--accept-schema-changes"), False, what="the first cut-over")
        expect([name for name in ("sound", "broken") if name in moving.answer.stderr], ["broken"], what="the views that it names")
        expect(moving.cut_over("--accept-schema-changes", "--skip-unsupported"), True, what="the second cut-over")
    expect(Session(c.url)("TABLE sound"), 50)
