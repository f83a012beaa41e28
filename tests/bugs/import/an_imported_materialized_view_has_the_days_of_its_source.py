"""S2: an import fills materialized views in UTC, so one that groups by day has other rows than the source's, and the import says that it is finished.

Here the source's server and the target's database are both set to New York's time. A refresh by any client gives the source's rows.

Promises: D78 (the target ends equal to the source), D375.
Cause: `Import::finish` in crates/operate/import/src/steps.rs refreshes on a connection with the importer's own `TimeZone = UTC`.
Seen 3 of 3. It holds with CONTROL=1, where both sides are in UTC.
"""
# Expected to fail until its bug is fixed.
from rig import *

ZONE = "UTC" if os.environ.get("CONTROL") else "America/New_York"

with postgres() as old, cluster() as new:
    Session(old.url).must(f"ALTER ROLE ALL SET timezone = '{ZONE}'")
    Session(new.url).must(f"ALTER DATABASE ledgerline SET timezone = '{ZONE}'")
    source = Session(old.url)
    source.must("CREATE TABLE orders (placed timestamptz PRIMARY KEY, total int)", "INSERT INTO orders VALUES ('2030-01-01 10:00', 5), ('2030-01-01 21:00', 7)",
                "CREATE MATERIALIZED VIEW daily AS SELECT placed::date AS day, sum(total) FROM orders GROUP BY 1")
    done = ledgerline("import", "--from", old.url, "--to", new.url)
    assert done.returncode == 0, done.stdout + done.stderr
    target, query = Session(new.url), "SELECT day::text, sum FROM daily ORDER BY 1"
    imported = target.rows(query)
    target.must("REFRESH MATERIALIZED VIEW daily")
    assert target.rows(query) == source.rows(query)
    expect(imported, source.rows(query), what="the view after the import")
