"""S4: a materialized view that fails only on the rows is found after the source is closed, and then keeps the other views from being filled."""
from _import import Import
from rig import *

with postgres() as old, cluster(gateways=1) as new:
    source = Session(old.url)
    source.must("CREATE TABLE rules (pattern text PRIMARY KEY)", "INSERT INTO rules VALUES ('^(?!test)')",
                "CREATE MATERIALIZED VIEW matches AS SELECT 'ann' ~ pattern FROM rules", "CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM rules")
    with Import(old.url, new.url) as moving:
        assert moving.is_running(), moving.said()
        expect((moving.cut_over(), "matches" in moving.answer.stderr, source("SELECT 1")), (False, True, 1), what="the cut-over, its reason and the source")
        moving.process.kill()
        expect((moving.cut_over("--skip-unsupported"), "matches" in moving.answer.stdout), (True, True), what="a cut-over without the view")
    expect(Session(new.url)("TABLE totals"), 1, what="the other view")
