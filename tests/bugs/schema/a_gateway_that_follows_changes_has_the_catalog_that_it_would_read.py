"""S2: a gateway that reads only the announced rows of the catalog could miss a change, and go on with a table, a default or a right that is gone.

A guard, which has never been seen to fail. Three gateways change schemas at random and at once, while each keeps its catalog current.
Every few changes, a gateway is restarted. What it then reads afresh must be what the others show. SEED chooses the statements.

Promises: D51, D82.
"""
# Slow set: takes long, depends on a race.
from collections import Counter

from rig import *

SEED, ROUNDS = int(os.environ.get("SEED", random.SystemRandom().randrange(10**6))), int(os.environ.get("ROUNDS", 40))
CHANGES = [
    *["CREATE TABLE {t} (id serial PRIMARY KEY, a int, b text DEFAULT 'x')"] * 4, "CREATE TABLE {t} (id int, a int, b text) PARTITION BY RANGE (id)",
    "CREATE TABLE {t} PARTITION OF {u} FOR VALUES FROM ({n}) TO ({n} + 1)", "ALTER TABLE {u} DETACH PARTITION {t}", "CREATE TABLE {t} AS TABLE {u}",
    "DROP TABLE {t} CASCADE", "ALTER TABLE {t} RENAME TO {u}", "TRUNCATE {t} CASCADE", "INSERT INTO {t} (id, a) VALUES ({n}, {n})",
    "ALTER TABLE {t} ADD c{n} int DEFAULT {n}", "ALTER TABLE {t} ADD c{n} float8 DEFAULT random()", "ALTER TABLE {t} DROP c{n}", "ALTER TABLE {t} ALTER a TYPE bigint",
    "ALTER TABLE {t} ALTER a SET NOT NULL", "ALTER TABLE {t} ADD CHECK (a < {n})", "ALTER TABLE {t} ADD FOREIGN KEY (a) REFERENCES {u}", "ALTER TABLE {t} OWNER TO {r}",
    "CREATE INDEX i{n} ON {t} (a)", "CREATE UNIQUE INDEX i{n} ON {t} (b)", "CREATE INDEX CONCURRENTLY i{n} ON {t} (a)", "DROP INDEX i{n}", "REINDEX TABLE {t}", "ANALYZE {t}",
    "CREATE OR REPLACE VIEW v{n} AS SELECT id FROM {t}", "DROP VIEW v{n}", "CREATE MATERIALIZED VIEW m{n} AS SELECT id FROM {t}", "REFRESH MATERIALIZED VIEW m{n}",
    "CREATE ROLE {r}", "CREATE ROLE {r}", "DROP OWNED BY {r}; DROP ROLE {r}", "GRANT {r} TO r{n}", "REVOKE {r} FROM r{n}", "ALTER ROLE {r} SET work_mem = '{n}1MB'",
    "GRANT SELECT ON {t} TO {r}", "GRANT UPDATE (a) ON {t} TO {r}", "REVOKE ALL ON {t} FROM {r}", "GRANT ALL ON ALL TABLES IN SCHEMA public TO {r}",
    "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO {r}", "REASSIGN OWNED BY {r} TO r{n}", "COMMENT ON TABLE {t} IS '{n}'",
    "ALTER TABLE {t} ENABLE ROW LEVEL SECURITY", "CREATE POLICY p{n} ON {t} USING (a = {n})", "DROP POLICY p{n} ON {t}",
    "CREATE OR REPLACE FUNCTION f{n}() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN /* {t} */ RETURN NEW; END'", "DROP FUNCTION f{n} CASCADE",
    "CREATE TRIGGER g{n} BEFORE INSERT ON {t} FOR EACH ROW EXECUTE FUNCTION f{n}()", "CREATE SEQUENCE s{n}", "ALTER SEQUENCE s{n} INCREMENT 3 RESTART", "DROP SEQUENCE s{n}",
    "CREATE TYPE e{n} AS ENUM ('a')", "ALTER TYPE e{n} ADD VALUE '{t}'", "CREATE SCHEMA h{n}", "ALTER TABLE {t} SET SCHEMA h{n}", "DROP SCHEMA h{n} CASCADE",
    "CREATE DATABASE d{n}", "DROP DATABASE d{n}", "CREATE PUBLICATION b{n} FOR TABLE {t}", "DROP PUBLICATION b{n}", "CREATE TEMP TABLE w{n} (id serial)", "DISCARD TEMP",
]
FRAMES = ["{0}"] * 6 + ["BEGIN; {0}; {1}; COMMIT", "BEGIN; {0}; ROLLBACK", "BEGIN; SAVEPOINT s; {0}; ROLLBACK TO s; {1}; COMMIT", "BEGIN; {0}; SAVEPOINT s; {1}; ROLLBACK TO s; COMMIT"]
LASTING = "(SELECT oid FROM pg_class WHERE relpersistence <> 't' AND oid >= 16384)"
VIEWS = [f"SELECT oid, relname, relnamespace, relowner, relfilenode, relacl, relrowsecurity, relispartition FROM pg_class WHERE oid IN {LASTING}",
         *(f"SELECT * FROM {name} WHERE {column} IN {LASTING}" for name, column in dict(
             pg_attribute="attrelid", pg_index="indrelid", pg_constraint="conrelid", pg_attrdef="adrelid", pg_sequence="seqrelid", pg_description="objoid").items()),
         "SELECT oid, proname, prosrc, proacl FROM pg_proc WHERE proname ~ '^f[0-9]'", "SELECT * FROM pg_namespace WHERE nspname !~ 'temp'",
         *(f"TABLE pg_{name}" for name in "roles auth_members policy trigger enum inherits database default_acl publication_rel db_role_setting views".split())]


def change(session, dice):
    def statement():
        return dice.choice(CHANGES).format(t=f"t{dice.randrange(5)}", u=f"t{dice.randrange(5)}", r=f"r{dice.randrange(3)}", n=dice.randrange(3))

    for _ in range(dice.randint(1, 5)):
        outcomes[not isinstance(session(dice.choice(FRAMES).format(statement(), statement())), str)] += 1
        session("ROLLBACK")
        session("SELECT count(*) FROM pg_class")


def catalog(session):
    found = [session.rows(view) for view in VIEWS]
    assert not any(isinstance(rows, str) for rows in found), session.complaint
    return {repr((view[:40], row)) for view, rows in zip(VIEWS, found) for row in rows}


def afresh():
    send(signal.SIGKILL, next(it["pid"] for it in c.processes("gateway") if it["url"] == c.urls[-1]))
    while True:
        time.sleep(0.1)
        with contextlib.suppress(psycopg.OperationalError):
            return catalog(Session(c.urls[-1]))


print("SEED", SEED)
outcomes = Counter()
with cluster(gateways=4, gateway_threads=1) as c:
    sessions = [Session(url) for url in c.urls[:3]]
    for number in range(ROUNDS):
        for job in [meanwhile(change, session, random.Random(f"{SEED} {number} {place}")) for place, session in enumerate(sessions)]:
            job.result(120)
        followed, read = list(map(catalog, sessions)), afresh()
        expect_all(*((f"what gateway {place} has otherwise after round {number}", sorted(it ^ read)[:4], []) for place, it in enumerate(followed)))
print({"changes that succeeded": outcomes[True], "that were refused": outcomes[False]})
