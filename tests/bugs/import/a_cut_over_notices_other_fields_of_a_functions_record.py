"""S2: A cut-over goes ahead in silence with an old function that returns `record`, if the source's new one differs by its aliases, which name the record's fields.

The target then gives the net price as the gross one. Promises: D78 and D122. No fault. 0.4.0 has the bug too.
Cause: crates/operate/import/src/catalogs/reprint.rs (29a53444) keeps `resname` only in a tree that uses a whole row. Here the caller uses it.
Seen 3 of 3 on 2b2d79ac. It holds with CONTROL=1, where the same change swaps the columns and not the aliases.
"""
import os

from _import import Import
from rig import Session, cluster, expect, postgres

OFFER = "SELECT to_jsonb(offer())"


def define(outputs):
    source.must(f"CREATE OR REPLACE FUNCTION offer() RETURNS record BEGIN ATOMIC SELECT {outputs} FROM prices; END")


with postgres() as p, cluster(gateways=1) as c:
    source = Session(p.url)
    source.must("CREATE TABLE prices (id int PRIMARY KEY, a int, b int)", "INSERT INTO prices VALUES (1, 100, 119)")
    define("a AS gross, b AS net")
    with Import(p.url, c.url) as moving:
        assert moving.is_running(), moving.said()
        define("b AS gross, a AS net" if os.environ.get("CONTROL") else "a AS net, b AS gross")
        if moving.cut_over("--accept-schema-changes"):
            expect(Session(c.url)(OFFER), Session(p.url)(OFFER), what="the target's offer")
        else:
            assert "offer" in moving.answer.stderr
