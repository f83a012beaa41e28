"""S5: An import passes its check and then fails in the copy with 23514, if a table's CHECK depends on the time zone.

Both databases are set to New York's time, where every row satisfies `at::date = day`. The importer tests the rows in UTC, which no option changes.

Promises: D78, D142.
Cause: the importer's connections set `TimeZone` to UTC (crates/operate/import/src/lib.rs), and checks are made before the copy.
Seen 3 of 3. Control: with CONTROL=1 both databases are in UTC.
"""
# Expected to fail until its bug is fixed.
from rig import *

ZONE = "UTC" if os.environ.get("CONTROL") else "America/New_York"

with postgres() as source, cluster(gateways=1) as target:
    Session(source.url).must(f"ALTER DATABASE postgres SET timezone = '{ZONE}'")
    Session(target.url).must(f"ALTER DATABASE ledgerline SET timezone = '{ZONE}'")
    Session(source.url).must("CREATE TABLE shows (id int PRIMARY KEY, at timestamptz, day date, CONSTRAINT on_its_day CHECK (at::date = day))",
                             "INSERT INTO shows VALUES (1, '2030-01-01 21:00', '2030-01-01')")
    words = "import", "--from", source.url, "--to", target.url
    if "on_its_day" not in ledgerline(*words, "--check").stdout:
        done = ledgerline(*words)
        expect((done.returncode, Session(target.url)("SELECT count(*) FROM shows")), (0, 1), what=f"the import and its rows ({done.stderr.strip()})")
