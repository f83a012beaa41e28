"""S1: A restored cluster and a promoted standby must have partitions, all kinds of index, policies, materialized views, exclusion constraints and sequences, and uphold them.

One schema is made before the backup begins, and so is in its snapshot. Its twin is made afterwards, and so is in the changes that follow.
"""
# Slow set: takes long.
import json

from _standby import pair
from rig import Cluster, Session, expect_all, ledgerline

SCHEMAS = ["early", "late"]
MAKE = """
CREATE TABLE orders (id bigserial, day int, fan text, total int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day)
CREATE TABLE january PARTITION OF orders FOR VALUES FROM (0) TO (31)
CREATE TABLE february PARTITION OF orders FOR VALUES FROM (31) TO (59) PARTITION BY HASH (id)
CREATE TABLE even PARTITION OF february FOR VALUES WITH (MODULUS 2, REMAINDER 0)
CREATE TABLE odd PARTITION OF february FOR VALUES WITH (MODULUS 2, REMAINDER 1)
CREATE TABLE march PARTITION OF orders FOR VALUES FROM (59) TO (90)
CREATE INDEX by_fan ON orders (fan, total DESC NULLS LAST) INCLUDE (day)
INSERT INTO orders (day, fan, total) SELECT n % 90, CASE WHEN n % 50 = 0 THEN 'clerk' ELSE 'fan' || n % 50 END, nullif(n % 997, 0) FROM generate_series(1, 20000) n
CREATE TABLE shows (id int GENERATED ALWAYS AS IDENTITY (CACHE 32) PRIMARY KEY, title text, tags int[], facts jsonb, starts timestamptz)
INSERT INTO shows (title, tags, facts, starts) SELECT 'show ' || md5(n::text), ARRAY[n % 7, n], jsonb_build_object('hall', n % 100), to_timestamp(n) FROM generate_series(1, 3000) n
CREATE INDEX ON shows USING gin (tags); CREATE INDEX ON shows USING gin (facts); CREATE INDEX ON shows (starts DESC) INCLUDE (title)
CREATE INDEX ON shows USING gin (title public.gin_trgm_ops)
CREATE INDEX ON shows USING gin (to_tsvector('english', title))
CREATE TABLE bookings (id serial PRIMARY KEY, hall int, hours int4range, EXCLUDE USING gist (hall WITH =, hours WITH &&))
INSERT INTO bookings (hall, hours) SELECT n % 10, int4range(n, n + 10) FROM generate_series(1, 500) n
CREATE MATERIALIZED VIEW takings AS SELECT fan, sum(total) AS total FROM orders GROUP BY fan; CREATE UNIQUE INDEX ON takings (fan)
CREATE MATERIALIZED VIEW unfilled AS SELECT count(*) FROM shows WITH NO DATA
ALTER TABLE orders ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON orders USING (fan = current_user); GRANT SELECT, INSERT ON orders TO clerk
CREATE SEQUENCE tickets START 100; SELECT nextval('tickets'); CREATE SEQUENCE spare OWNED BY bookings.hall; ALTER SEQUENCE tickets OWNER TO clerk
"""
CHANGE = """
UPDATE orders SET day = (day + 31) % 90 WHERE id % 11 = 0
ALTER TABLE orders DETACH PARTITION march
CREATE TABLE rest (total int, fan text, day int NOT NULL, id bigint NOT NULL); INSERT INTO rest VALUES (5, 'clerk', 200, -1)
ALTER TABLE orders ATTACH PARTITION rest DEFAULT
TRUNCATE odd
UPDATE shows SET title = 'encore ' || id, tags = tags || 9999, facts = '{"hall": 777}' WHERE id % 13 = 0; DELETE FROM shows WHERE id % 17 = 0
REINDEX TABLE shows
DELETE FROM bookings WHERE hall = 3
REFRESH MATERIALIZED VIEW takings
DELETE FROM orders WHERE fan = 'fan7'
REFRESH MATERIALIZED VIEW CONCURRENTLY takings
DELETE FROM orders WHERE fan = 'fan8'
CREATE POLICY small ON orders AS RESTRICTIVE USING (total < 500)
ALTER SEQUENCE tickets RESTART 5000; SELECT nextval('tickets')
SELECT setval('spare', 70)
"""
READ = """
SELECT tableoid::regclass::text, count(*), sum(id * total) FROM orders GROUP BY 1 ORDER BY 1
SELECT count(*) FROM march
SELECT total FROM orders WHERE fan = 'fan9' ORDER BY total DESC NULLS LAST LIMIT 30
SELECT id FROM shows WHERE tags @> '{9999}' ORDER BY 1
SELECT id FROM shows WHERE facts @> '{"hall": 5}' ORDER BY 1
SELECT id FROM shows WHERE title LIKE '%abc%' ORDER BY 1
SELECT id FROM shows WHERE to_tsvector('english', title) @@ to_tsquery('english', 'encore') ORDER BY 1
SELECT title FROM shows ORDER BY starts DESC LIMIT 30
SELECT * FROM takings ORDER BY fan
SELECT * FROM pg_indexes WHERE schemaname = current_schema AND tablename !~ '_restored' ORDER BY indexname
SELECT * FROM pg_policies WHERE schemaname = current_schema ORDER BY policyname
SELECT * FROM pg_matviews WHERE schemaname = current_schema ORDER BY matviewname
SELECT sequencename, sequenceowner, pg_get_serial_sequence('bookings', 'hall') FROM pg_sequences WHERE schemaname = current_schema ORDER BY 1
SELECT set_config('role', 'clerk', false)
SELECT count(*), max(total), max(fan) FROM orders
"""
UPHOLD = {
    "INSERT INTO bookings (hall, hours) VALUES (4, '[20,21)')": "23P01",
    "INSERT INTO bookings (hall, hours) VALUES (3, '[20,21)') RETURNING id > 500": True,
    "INSERT INTO orders (day) VALUES (70) RETURNING id > 20000 AND tableoid = 'rest'::regclass": True,
    "INSERT INTO shows (tags) VALUES ('{-5}') RETURNING id > 3000": True,
    "SELECT count(*) FROM shows WHERE tags @> '{-5}'": 1,
    "SELECT nextval('tickets') > 5000 AND nextval('spare') > 70": True,
    "SELECT * FROM unfilled": "55000",
    "DO $$ BEGIN REFRESH MATERIALIZED VIEW CONCURRENTLY takings; END $$": -1,
    "SELECT count(fan) FROM takings": 48,
    "SELECT set_config('role', 'clerk', false)": "clerk",
    "INSERT INTO orders VALUES (-2, 1, 'fan1', 1)": "42501",
    "INSERT INTO orders VALUES (-2, 1, 'clerk', 1)": 1,
}
TABLES = ["orders", "february", "march", "shows", "bookings", "takings"]


def within(cluster, schema):
    session = Session(cluster.url)
    session.must(f"SET search_path = {schema}")
    return session


def lines(script):
    return script.strip().splitlines()


def differences(name, copy, source):
    for schema in SCHEMAS:
        old, new = within(source, schema), within(copy, schema)
        yield from [(f"{name}, {schema}: {query}", new.rows(query), list(old.connection.execute(query))) for query in lines(READ)]
        new = within(copy, schema)
        yield from [(f"{name}, {schema}: {statement}", new(statement), answer) for statement, answer in UPHOLD.items()]
    yield f"{name}: verify", copy.do("verify").returncode, 0


with pair() as p:
    Session(p.primary.url).must("CREATE EXTENSION pg_trgm; CREATE EXTENSION btree_gist; CREATE ROLE clerk",
                                *[f"CREATE SCHEMA {schema}; GRANT USAGE ON SCHEMA {schema} TO clerk" for schema in SCHEMAS])
    within(p.primary, "early").must(*lines(MAKE))
    p.start("backup")
    p.start("restore")
    p.await_standby()
    within(p.primary, "late").must(*lines(MAKE))
    for schema in SCHEMAS:
        within(p.primary, schema).must(*lines(CHANGE))
    p.primary.do("export", "--to", p.folder / "export").check_returncode()
    p.primary.do("demote", "--to", p.archive).check_returncode()
    p.promote().check_returncode()
    cases = list(differences("the standby", p.standby, p.primary))
    ledgerline("restore", "--dir", p.folder / "restored", "--from", p.archive).check_returncode()
    with Cluster(p.folder / "restored", gateways=None, journals=None, subscribers=None, checkers=None) as restored:
        for table in [f"{schema}.{table}" for schema in SCHEMAS for table in TABLES]:
            said = restored.do("restore", "--from", p.archive, "--table", table).stderr
            unmatched = f"SELECT count(*) FROM ((TABLE {table} EXCEPT ALL TABLE {table}_restored) UNION ALL (TABLE {table}_restored EXCEPT ALL TABLE {table})) AS rows"
            cases.append((f"{table} alone ({said})", Session(restored.url)(unmatched), 0))
        cases += differences("the restored cluster", restored, p.primary)
    exported = json.loads((p.folder / "export" / "export.json").read_text())["rows"]
    for table in ["january", "even", "odd", "march", "rest", "shows", "bookings", "takings"]:
        cases.append((f"the exported rows of {table}", exported.get(f"late/{table}"), within(p.primary, "late")(f"SELECT count(*) FROM {table}")))
    expect_all(*cases, ("restoring a view that was never filled", p.standby.do("restore", "--from", p.archive, "--table", "late.unfilled").returncode, 1))
