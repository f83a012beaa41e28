"""S5: if the source gives a carried table its parent's check and attaches it, the target's copy lacks that check, and cannot simply be attached.

Promise: D377. 0.4.0 added the check as it attached the table, and so does not have this bug.
"""
from _import import Import
from rig import *

with postgres() as old, cluster() as new:
    source = Session(old.url)
    source.must("""CREATE TABLE orders (id int PRIMARY KEY, note text CONSTRAINT "it's said" CHECK (note <> '$$''')) PARTITION BY RANGE (id)""",
                "CREATE TABLE orders_1 PARTITION OF orders FOR VALUES FROM (0) TO (10)", """CREATE TABLE "Sta'ged" (id int PRIMARY KEY, note text)""",
                "INSERT INTO orders VALUES (1)", """INSERT INTO "Sta'ged" VALUES (11)""")
    with Import(old.url, new.url) as moving:
        assert moving.is_running(), moving.said()
        source.must("""ALTER TABLE "Sta'ged" ADD CONSTRAINT "it's said" CHECK (note <> '$$''')""",
                    """ALTER TABLE orders ATTACH PARTITION "Sta'ged" FOR VALUES FROM (10) TO (20)""")
        expect(moving.cut_over("--accept-schema-changes"), True, what="whether the cut-over succeeds")
    target = Session(new.url)
    expect_all(("the rows", target.rows("SELECT id FROM orders ORDER BY 1"), [(1,), (11,)]),
               ("a row that breaks the check", target("INSERT INTO orders VALUES (12, '$$''')"), "23514"))
