"""S2: until the cut-over, an import's target shows the old rows of a table that can no longer be followed, as after a rename, beside the new rows of the others.

Observed at 776396c. The importer says so, and copies the table again at the cut-over, but a reader of the target sees half of a transaction.

Fix: copy everything again at once, or keep the table from being read.
"""
from rig import *
from _import import Import

with postgres() as p, cluster() as c:
    source, target = Session(p.url), Session(c.url)
    source.must("CREATE TABLE wallets (id int PRIMARY KEY, cents int)", "CREATE TABLE till (id int PRIMARY KEY, cents int)",
                "INSERT INTO wallets VALUES (1, 100)", "INSERT INTO till VALUES (1, 0)")
    with Import(p.url, c.url) as moving:
        source.must("ALTER TABLE wallets RENAME TO purses", "UPDATE purses SET cents = 70; UPDATE till SET cents = 30")
        deadline = time.time() + 30
        while target("SELECT cents FROM till") != 30 and moving.is_running() and time.time() < deadline:
            time.sleep(0.05)
        total = target("SELECT (SELECT cents FROM wallets) + (SELECT cents FROM till)")
        expect(total if isinstance(total, int) else 100, 100, what="all the money in the target")
