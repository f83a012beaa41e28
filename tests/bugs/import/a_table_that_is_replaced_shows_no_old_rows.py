"""S2: until the cut-over, an import's target shows the old rows of a table that the source has replaced, beside the new rows of the others.

This describes commit 5f342bb. The new table is not published, so the stream lacks its part of each transaction, and the importer does not notice.
"""
from rig import *
from _import import Import

TOTAL = "SELECT (SELECT cents FROM wallets) + (SELECT cents FROM till)"

with postgres() as p, cluster(gateways=1) as c:
    source, target = Session(p.url), Session(c.url)
    source.must("CREATE TABLE wallets (id int PRIMARY KEY, cents int)", "CREATE TABLE till (id int PRIMARY KEY, cents int)",
                "INSERT INTO wallets VALUES (1, 100)", "INSERT INTO till VALUES (1, 0)")
    with Import(p.url, c.url) as moving:
        source.must("DROP TABLE wallets; CREATE TABLE wallets (id int PRIMARY KEY, cents int); INSERT INTO wallets VALUES (1, 100)",
                    "UPDATE wallets SET cents = 70; UPDATE till SET cents = 30")
        while target("SELECT cents FROM till") != 30 and "suspended" not in moving.said():
            assert moving.is_running(), moving.said()
            time.sleep(0.05)
        expect(target(TOTAL), 100, what="all the money in the target")
        assert moving.cut_over()
        expect((target("SELECT cents FROM till"), target(TOTAL)), (30, 100), what="the till and all the money after the cut-over")
