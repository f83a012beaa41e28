"""S2: until the cut-over, an import's read-only target shows the old values of a table that the source has rewritten, beside the new rows of the others.

This describes commit 8a8017f. PostgreSQL's stream does not carry a rewrite, and the importer goes on following. The cut-over copies the table again, so the target is never opened in that state.

A fix: stand still, as for a table that has been replaced. That would also suspend following after every VACUUM FULL.
"""
from rig import *
from _import import Import

with postgres() as p, cluster(gateways=1) as c:
    source, target = Session(p.url), Session(c.url)
    source.must("CREATE TABLE wallets (id int PRIMARY KEY, cents int)", "CREATE TABLE till (id int PRIMARY KEY, cents int)",
                "INSERT INTO wallets VALUES (1, 100)", "INSERT INTO till VALUES (1, 0)")
    with Import(p.url, c.url) as moving:
        source.must("ALTER TABLE wallets ALTER cents TYPE int USING cents - 30; UPDATE till SET cents = 30")
        while target("SELECT cents FROM till") != 30 and "suspended" not in moving.said():
            assert moving.is_running(), moving.said()
            time.sleep(0.05)
        expect(target("SELECT (SELECT cents FROM wallets) + (SELECT cents FROM till)"), 100, what="all the money in the target")
