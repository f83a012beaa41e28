"""S2: a cut-over overlooks whatever its comparison does not list, such as a unique key that becomes the primary one, or a sequence's START.

Promises D78, D122 and D377. This describes commit 4663694d. Each change of two rounds must be named in a refusal while only the
source has it, and the cut-over must go ahead without a remark once the target has them all, however it prints them.
"""
# Slow set: takes long.
from _import import Import
from rig import Session, cluster, expect, expect_all, postgres

SCHEMA = """CREATE ROLE author; GRANT CREATE ON SCHEMA public TO author; REVOKE TEMPORARY ON DATABASE postgres FROM PUBLIC;
    CREATE EXTENSION btree_gist; CREATE EXTENSION pg_trgm; SET ROLE author; CREATE TYPE mood AS ENUM ('m1', 'm2');
    CREATE TABLE t (id int PRIMARY KEY, name varchar(20), code char(3), price numeric(8, 2), seen timestamptz, day date, tags text[], doc jsonb,
                    feel mood, span interval, big bigint, during tstzrange);
    CREATE TABLE keyed (id int NOT NULL CONSTRAINT promoted UNIQUE, n int CONSTRAINT name0 UNIQUE); ALTER TABLE keyed REPLICA IDENTITY FULL;
    CREATE SEQUENCE started; CREATE SEQUENCE cached; CREATE DOMAIN label AS varchar(9); CREATE DOMAIN humour AS mood;
    CREATE TABLE old_name (id int PRIMARY KEY, old_field varchar(5) CHECK (old_field IN ('a', 'b'))); CREATE INDEX ON old_name (lower(old_field));
    CREATE VIEW reader AS SELECT * FROM (SELECT old_field, name FROM old_name JOIN t USING (id)) s WHERE old_field IN ('a', 'b');
    CREATE TEXT SEARCH CONFIGURATION wording (COPY = english)"""
ON_BOTH = """ALTER TABLE old_name RENAME old_field TO new_field; ALTER TABLE old_name RENAME TO new_name;
    CREATE TABLE fresh (id int GENERATED ALWAYS AS IDENTITY (START 5), number serial, a varchar(5) DEFAULT 'x' CHECK (a <> ''),
    b text GENERATED ALWAYS AS (a || 'x') STORED, c text DEFAULT NULL, d varchar(5) DEFAULT NULL) PARTITION BY LIST (lower(a))"""


def changes(n):
    defaults = {"name": f"'n{n}'", "code": f"'c{n}'", "price": f"-{n}", "seen": f"now() + '{n} days'", "day": f"'2030-1-{n}'", "tags": f"'{{a, {n}}}'",
                "doc": f"""'{{"a":{n}}}'""", "feel": f"'m{n}'", "span": f"'{n} hour'", "big": f"{n} * 1000"}
    constraints = {"listed": f"CHECK (name IN ('a', 'b{n}') OR name LIKE 'x%')", "bounded": f"CHECK (price BETWEEN -5 AND {n} AND day > '2020-1-1')",
                   "apart": f"EXCLUDE USING gist (big WITH =, during WITH &&) WHERE (name <> 'x{n}')"}
    indexes = {"partial": f"(lower(name) DESC, id) INCLUDE (day) WITH (fillfactor = 70) WHERE feel = 'm{n}' AND name IN ('a', 'b')",
               "extracted": f"((doc ->> 'k{n}') text_pattern_ops, name COLLATE \"C\" NULLS FIRST)", "grams": f"USING gin ((name || '{n}') gin_trgm_ops)"}
    views = {"starred": f"WITH (security_invoker = on, security_barrier) AS SELECT * FROM t WHERE id > {n} WITH CHECK OPTION",
             "grouped": f"""AS WITH w AS (SELECT name, count(*), sum(price) s FROM t JOIN keyed USING (id) GROUP BY 1)
                            SELECT name, CASE WHEN s > {n} THEN 'x' END, rank() OVER (ORDER BY count) FROM w UNION ALL SELECT 'a', NULL, 1 ORDER BY 1"""}
    return {
        **{f'default "{name}"': f"ALTER TABLE t ALTER {name} SET DEFAULT {it}" for name, it in defaults.items()},
        **{name: f"ALTER TABLE t DROP CONSTRAINT IF EXISTS {name}; ALTER TABLE t ADD CONSTRAINT {name} {it}" for name, it in constraints.items()},
        **{name: f"DROP INDEX IF EXISTS {name}; CREATE INDEX {name} ON t {it}" for name, it in indexes.items()},
        **{name: f"CREATE OR REPLACE VIEW {name} {it}" for name, it in views.items()},
        "promoted": f"ALTER TABLE keyed DROP CONSTRAINT promoted; ALTER TABLE keyed ADD CONSTRAINT promoted {('PRIMARY KEY', 'UNIQUE')[n - 1]} (id)",
        f'"name{n}"': f"ALTER TABLE keyed RENAME CONSTRAINT name{n - 1} TO name{n}",
        "started": f"ALTER SEQUENCE started START {n}00",
        "cached": f"ALTER SEQUENCE cached CACHE {n}0",
        "short": f"ALTER DOMAIN label DROP CONSTRAINT IF EXISTS short; ALTER DOMAIN label ADD CONSTRAINT short CHECK (VALUE IN ('a', '{n}'))",
        "humour": f"ALTER DOMAIN humour SET DEFAULT 'm{n}'",
        "wording": f"ALTER TEXT SEARCH CONFIGURATION wording ALTER MAPPING FOR {('word', 'asciiword')[n - 1]} WITH simple",
        "inlined": f"CREATE OR REPLACE FUNCTION inlined(a varchar, b mood DEFAULT 'm1') RETURNS text COST 5 PARALLEL SAFE RETURN a || {n}",
        "atomic": f"CREATE OR REPLACE PROCEDURE atomic(a int) BEGIN ATOMIC UPDATE t SET price = {n} WHERE id = a; END",
        "configured": f"""CREATE OR REPLACE FUNCTION configured(a text = 'x', OUT b int, OUT c text) RETURNS SETOF record STABLE SECURITY DEFINER ROWS 5
                          SET search_path = public, "$user" SET timezone = 'UTC' SET lock_timeout = '{n}s' LANGUAGE plpgsql AS 'BEGIN END'""",
        "totals": f"DROP MATERIALIZED VIEW IF EXISTS totals; CREATE MATERIALIZED VIEW totals AS SELECT sum(price) + {n} AS s FROM t",
        f"sorting{n}": f"CREATE COLLATION sorting{n} (provider = icu, locale = 'de')",
        f"pair{n}": f"CREATE TYPE pair{n} AS (a int, b varchar(3))",
    }


with postgres() as p, cluster(gateways=1) as c:
    source, target = Session(p.url), Session(c.url)
    source.must(SCHEMA)
    with Import(p.url, c.url) as moving:
        assert moving.is_running(), moving.said()
        target.must("SET default_transaction_read_only = off", "SET ROLE author", ON_BOTH)
        source.must(ON_BOTH)
        for migration in changes(1), changes(2):
            source.must(*migration.values())
            expect(moving.cut_over("--accept-schema-changes"), False, what="a cut-over without the changes")
            expect_all(*((f"whether the refusal names {name}", name in moving.answer.stderr, True) for name in migration))
            target.must(*migration.values())
        expect(moving.cut_over("--accept-schema-changes"), True, what="the last cut-over")
        expect("not like the source" in moving.answer.stdout, False, what="whether it names a difference")
