"""S2: A cut-over goes ahead in silence with an old view or function, if the source's new one differs by a subquery's aliases, which are the keys of its JSON.

The target then gives the net price as the gross one. Promises: D78 and D122. No fault. 0.4.0 has the bug too.
Cause: `SPELLING` (crates/operate/import/src/catalogs/reprint.rs, 6fac9c38) strikes every alias and `resname` from the trees, as meaning nothing.
They do mean something where a whole row is used, as in `json_agg(s)` or `to_jsonb(s)`.
Seen 3 of 3 on 4f3869f1. It holds with CONTROL=1, where the same change swaps the columns and not the aliases.
"""
import os

from _import import Import
from rig import Session, cluster, expect_all, postgres


def define(outputs):
    query = f"SELECT jsonb_agg(s) AS doc FROM (SELECT {outputs} FROM prices) s"
    source.must(f"CREATE OR REPLACE VIEW offers AS {query}", f"CREATE OR REPLACE FUNCTION offer() RETURNS jsonb RETURN ({query})")


with postgres() as p, cluster(gateways=1) as c:
    source = Session(p.url)
    source.must("CREATE TABLE prices (id int PRIMARY KEY, a int, b int)", "INSERT INTO prices VALUES (1, 100, 119)")
    define("a AS gross, b AS net")
    with Import(p.url, c.url) as moving:
        assert moving.is_running(), moving.said()
        define("b AS gross, a AS net" if os.environ.get("CONTROL") else "a AS net, b AS gross")
        if moving.cut_over("--accept-schema-changes"):
            expect_all(*((it, Session(c.url)(it), Session(p.url)(it)) for it in ("TABLE offers", "SELECT offer()")))
        else:
            assert "offers" in moving.answer.stderr
