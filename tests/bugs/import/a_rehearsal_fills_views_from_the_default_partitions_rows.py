"""S5: after the source has got a new, empty partition, the cut-over is refused for a materialized view that is sound.

Promise D377. This describes commit c96dcb13. The refusal is new: 0.4.0 cuts over, but leaves the view unfilled.
`Rearrangement::try_out` truncates the default partition,
and `rehearse` then fills the views from what is left. One that divides by a count fails with 22012.
Seen every time. With CONTROL=1 no partition is added.
"""
from _import import Import
from rig import *

with postgres() as p, cluster(gateways=1) as c:
    source = Session(p.url)
    source.must("CREATE TABLE orders (id int PRIMARY KEY, is_paid bool) PARTITION BY RANGE (id)",
                "CREATE TABLE rest PARTITION OF orders DEFAULT", "INSERT INTO orders VALUES (1, true), (2, false)",
                "CREATE MATERIALIZED VIEW paid AS SELECT 100 * count(*) FILTER (WHERE is_paid) / count(*) AS percent FROM orders")
    with Import(p.url, c.url) as moving:
        assert moving.is_running(), moving.said()
        if not os.environ.get("CONTROL"):
            source.must("CREATE TABLE later PARTITION OF orders FOR VALUES FROM (100) TO (200)")
        expect(moving.cut_over("--accept-schema-changes"), True, what="the cut-over")
    expect(Session(c.url)("TABLE paid"), 50)
