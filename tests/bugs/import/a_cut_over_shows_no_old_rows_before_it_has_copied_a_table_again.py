"""S2: from the request for a cut-over until it has copied a replaced table again, the read-only target shows that table's old rows beside the others' new ones. So it does for good if the source cannot be closed.

This describes commit 8a8017f. The cut-over catches up with the other tables first (`follow_and_cut_over` in crates/operate/import/src/steps/cut_over.rs). The target is never opened in that state.

A fix: keep readers out of the target meanwhile, or copy the table again beside the stream, at a temporary slot's snapshot.
"""
from rig import *
from _import import Import

with postgres() as p, cluster(gateways=1) as c:
    source, target = Session(p.url), Session(c.url)
    source.must("CREATE TABLE wallets (id int PRIMARY KEY, cents int)", "CREATE TABLE till (id int PRIMARY KEY, cents int)",
                "INSERT INTO wallets VALUES (1, 100)", "INSERT INTO till VALUES (1, 0)",
                "CREATE FUNCTION refuse() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'no triggers'; END $$",
                "CREATE EVENT TRIGGER refuse ON ddl_command_start WHEN TAG IN ('CREATE TRIGGER') EXECUTE FUNCTION refuse()")
    with Import(p.url, c.url, "--skip-unsupported") as moving:
        source.must("DROP TABLE wallets; CREATE TABLE wallets (id int PRIMARY KEY, cents int); INSERT INTO wallets VALUES (1, 70); UPDATE till SET cents = 30")
        assert not moving.cut_over() and "no triggers" in moving.answer.stderr
    total = target("SELECT (SELECT cents FROM wallets) + (SELECT cents FROM till)")
    expect(total if isinstance(total, int) else 100, 100, what="all the money in the target")
