"""S5: a cut-over without `--skip-unsupported` opens a target that lacks a partition's new unique index and check, and which then takes duplicates.

Promises D122 and D377. docs/import.md: it refuses "if the target lacks a new object … unless you say --skip-unsupported".
This describes commit c96dcb13. 0.4.0 has the bug too. `catalogs::compare` exempts all that `is_of_partition`, "which the importer
sees to", but nothing alters a partition that stays. Both objects are listed, by the same command that closes the source.
Seen every time. With CONTROL=1 the table is no partition, and the cut-over is refused.
"""
from _import import Import
from rig import *

with postgres() as p, cluster(gateways=1) as c:
    source = Session(p.url)
    source.must("CREATE TABLE orders (id int PRIMARY KEY, seat int) PARTITION BY RANGE (id)",
                "CREATE TABLE early " + ("(LIKE orders INCLUDING ALL)" if os.environ.get("CONTROL") else "PARTITION OF orders FOR VALUES FROM (0) TO (10)"),
                "INSERT INTO early VALUES (1, 1)")
    with Import(p.url, c.url) as moving:
        assert moving.is_running(), moving.said()
        source.must("CREATE UNIQUE INDEX ON early (seat)", "ALTER TABLE early ADD CHECK (seat > 0)")
        if moving.cut_over("--accept-schema-changes"):
            target = Session(c.url)
            expect_all(("a seat that is sold twice", target("INSERT INTO early VALUES (2, 1)"), "23505"),
                       ("a negative seat", target("INSERT INTO early VALUES (3, -1)"), "23514"))
