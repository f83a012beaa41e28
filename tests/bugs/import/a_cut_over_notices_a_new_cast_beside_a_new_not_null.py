"""S2: A cut-over goes ahead with an old unique index if the source's new one differs only by a cast, and both sides have made its column NOT NULL.

The target then admits rows that the source's key forbids. The cut-over only remarks that the two sides print the index differently.
Promises D78, D122 and D377. No fault. 0.4.0 has the bug too.
Cause: `is_reprinted` (crates/operate/import/src/catalogs.rs) takes any change of the column on both sides for a change of its type.
Seen 3 of 3 on d07f1711. It holds with CONTROL=1, which leaves out the NOT NULL.
"""
import os

from _import import Import
from rig import Session, cluster, expect, postgres

with postgres() as p, cluster(gateways=1) as c:
    source, target = Session(p.url), Session(c.url)
    source.must("CREATE TABLE visits (id int PRIMARY KEY, seen timestamp)", "CREATE UNIQUE INDEX once ON visits (seen)",
                "INSERT INTO visits VALUES (1, '2030-01-01 10:00')")
    with Import(p.url, c.url) as moving:
        assert moving.is_running(), moving.said()
        if not os.environ.get("CONTROL"):
            for side in target, source:
                side.must("SET default_transaction_read_only = off", "ALTER TABLE visits ALTER seen SET NOT NULL")
        source.must("DROP INDEX once; CREATE UNIQUE INDEX once ON visits ((seen::date))")
        if moving.cut_over("--accept-schema-changes"):
            expect(Session(c.url)("INSERT INTO visits VALUES (2, '2030-01-01 11:00')"), "23505", what="a second visit on that day")
        else:
            assert '"once"' in moving.answer.stderr, moving.answer.stderr
