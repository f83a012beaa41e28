"""S4: a table with `CHECK (ends > now())` passes the import's check, and its copy then fails for good at the first row that has expired.

This describes commit 4663694d. PostgreSQL tests a check only when a row is written, but the importer created it before the copy.
"""
from _import import Import
from rig import Session, cluster, expect, expect_all, postgres

SCHEMA = """CREATE FUNCTION is_ahead(timestamptz) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 > now()';
    CREATE TABLE holds (id int PRIMARY KEY, ends timestamptz CHECK (ends > now()) CHECK (is_ahead(ends)),
                        made timestamptz DEFAULT '2001-01-01' CONSTRAINT past CHECK (made <= now()));
    CREATE TABLE offers (id int PRIMARY KEY, ends timestamptz CHECK (ends > CURRENT_TIMESTAMP)) PARTITION BY LIST (id);
    CREATE TABLE early PARTITION OF offers FOR VALUES IN (1, 3); COMMENT ON CONSTRAINT past ON holds IS 'kept'"""
MIGRATION = "ALTER TABLE offers ADD CONSTRAINT near CHECK (ends < now() + '1 year')"


def expiring(key):
    return (f"INSERT INTO {table} VALUES ({key}, now() + '1 microsecond')" for table in ("holds", "offers"))


with postgres() as p, cluster(gateways=1) as c:
    source = Session(p.url)
    source.must(SCHEMA, *expiring(1))
    with Import(p.url, c.url) as moving:
        expect(moving.is_running(), True, what=f"whether the import follows, after {moving.said()}")
        Session(c.url).must("SET default_transaction_read_only = off", MIGRATION)
        source.must(MIGRATION, "CREATE TABLE late PARTITION OF offers FOR VALUES IN (2, 4)", *expiring(2))
        expect(moving.cut_over("--accept-schema-changes"), True, what="the cut-over")
        expect(moving.process.returncode, 0, what="the importer's exit code")
    target = Session(c.url)
    expect_all(("the rows", target("SELECT count(*) FROM holds JOIN offers USING (id)"), 2),
               ("a check that all rows pass is validated", target("SELECT convalidated FROM pg_constraint WHERE conname = 'past'"), True),
               *((f"the expired row {key} of {table}", target(f"INSERT INTO {table} VALUES ({key}, '2001-01-01')"), "23514")
                 for table in ("holds", "offers") for key in (3, 4)))
