"""S2: After an import, a unique index on the day of a time goes by days in UTC, so it takes a duplicate that the source refuses, and refuses a row that the source takes.

Both databases are set to New York's time. The index's function only claims to be immutable, as is common. An index keeps its author's
zone for good, and its author here is the importer. Neither the check nor the comparison says anything.

Promises: D78, D142, D31.
Cause: the importer's connections set `TimeZone` to UTC (crates/operate/import/src/lib.rs), also while they create the schema.
Seen 3 of 3. Control: with CONTROL=1 the same schema is made in the target by a client.
"""
# Expected to fail until its bug is fixed.
from rig import *

SCHEMA = ("CREATE FUNCTION day_of(timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT $1::date'", "CREATE TABLE closings (id int PRIMARY KEY, at timestamptz)",
          "CREATE UNIQUE INDEX one_a_day ON closings (day_of(at))", "INSERT INTO closings VALUES (1, '2030-01-01 12:00'), (2, '2030-02-01 22:00')")
WRITES = {"the same day's evening": "INSERT INTO closings VALUES (3, '2030-01-01 22:00')", "the next day's noon": "INSERT INTO closings VALUES (4, '2030-02-02 12:00')"}

with postgres() as source, cluster(gateways=1) as target:
    Session(source.url).must("ALTER DATABASE postgres SET timezone = 'America/New_York'")
    Session(target.url).must("ALTER DATABASE ledgerline SET timezone = 'America/New_York'")
    Session(source.url).must(*SCHEMA)
    words = "import", "--from", source.url, "--to", target.url
    if "one_a_day" not in ledgerline(*words, "--check").stdout:
        Session(target.url).must(*SCHEMA) if os.environ.get("CONTROL") else ledgerline(*words).check_returncode()
        expect_all(*[(what, Session(target.url)(write), Session(source.url)(write)) for what, write in WRITES.items()])
