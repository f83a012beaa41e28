"""S2: while a cut-over copies a replaced table again, and after such a cut-over is called off, the read-only target shows that table's old rows beside the others' new ones.

This describes commit f785ab8. The cut-over catches up with the other tables first (`follow_and_cut_over` in crates/operate/import/src/steps/cut_over.rs). The target is never opened in that state.

A fix: keep readers out of the target from then on, as a restore does.
"""
from rig import *
from _import import Import

with postgres() as p, cluster(gateways=1) as c:
    source, target = Session(p.url), Session(c.url)
    source.must("CREATE TABLE wallets (id int PRIMARY KEY, cents int)", "CREATE TABLE till (id int PRIMARY KEY, cents int)",
                "CREATE TABLE spoiled (id int PRIMARY KEY)", "INSERT INTO wallets VALUES (1, 100)", "INSERT INTO till VALUES (1, 0)")
    with Import(p.url, c.url) as moving:
        target.must("INSERT INTO spoiled VALUES (1)")
        source.must("DROP TABLE wallets; CREATE TABLE wallets (id int PRIMARY KEY, cents int); INSERT INTO wallets VALUES (1, 70); UPDATE till SET cents = 30")
        assert not moving.cut_over()
    total = target("SELECT (SELECT cents FROM wallets) + (SELECT cents FROM till)")
    expect(total if isinstance(total, int) else 100, 100, what="all the money in the target")
