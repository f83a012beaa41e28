"""S5: once a domain of the source has got a check that the target refuses, no cut-over is possible, even with `--skip-unsupported`.

Promises D374 and D378. This describes commit c96dcb13. It is new: 0.4.0 cuts over. `catalogs::read` folds a domain's checks into its
definition, so a new one counts as `outdated`, which no flag overrides, and not as `missing`. The target can neither add the check nor
drop a domain that a column has. Seen every time. With CONTROL=1 the check is the table's.
"""
from _import import Import
from rig import *

with postgres() as p, cluster(gateways=1) as c:
    source = Session(p.url)
    source.must("CREATE DOMAIN markup AS text", "CREATE TABLE pages (id int PRIMARY KEY, body markup)", "INSERT INTO pages VALUES (1, '<p/>')")
    with Import(p.url, c.url) as moving:
        assert moving.is_running(), moving.said()
        source.must("ALTER TABLE pages ADD CHECK (xml_is_well_formed(body))" if os.environ.get("CONTROL")
                    else "ALTER DOMAIN markup ADD CHECK (xml_is_well_formed(VALUE))")
        expect(moving.cut_over("--accept-schema-changes", "--skip-unsupported"), True, what="the cut-over")
    expect(Session(c.url)("SELECT body FROM pages"), "<p/>")
