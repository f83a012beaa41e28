"""S5: A cut-over is now refused for "another definition" of a view that is the same on both sides, if it uses a whole row and its table was renamed on both.

A renamed column does the same. Promise: D78. No fault. 0.4.0 does not have the bug.
Cause: crates/operate/import/src/catalogs/reprint.rs (29a53444) keeps all aliases of such a tree, also those by which the target follows a renaming.
Seen 3 of 3 on 2b2d79ac. It holds with CONTROL=1, whose view gathers one column.
"""
import os

from _import import Import
from rig import Session, cluster, expect, postgres

MIGRATION = "ALTER TABLE prices RENAME TO tariffs"

with postgres() as p, cluster(gateways=1) as c:
    source = Session(p.url)
    source.must("CREATE TABLE prices (id int PRIMARY KEY, net int)", "INSERT INTO prices VALUES (1, 100)",
                f"CREATE VIEW offers AS SELECT jsonb_agg({'net' if os.environ.get('CONTROL') else 's'}) FROM (SELECT id, net FROM prices) s")
    with Import(p.url, c.url) as moving:
        assert moving.is_running(), moving.said()
        Session(c.url).must("SET default_transaction_read_only = off", MIGRATION)
        source.must(MIGRATION)
        assert Session(c.url)("TABLE offers") == source("TABLE offers")
        expect(moving.cut_over("--accept-schema-changes"), True, what="the cut-over")
