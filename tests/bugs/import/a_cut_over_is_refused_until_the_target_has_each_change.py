"""S2: a cut-over overlooks some changes of the source, and refuses others even once the target has them.

Promises D78, D122 and D377. This describes commit c96dcb13. Each change must be named in a refusal, and none after it is repeated.
"""
from _import import Import
from rig import *

SCHEMA = """CREATE TABLE t (id int PRIMARY KEY, name text, seat int CONSTRAINT one UNIQUE, due int CONSTRAINT owed CHECK (due > 0),
        state varchar(9) DEFAULT 'a' CHECK (state IN ('a', 'b')), price numeric CONSTRAINT whole CHECK (price::int > 0));
    CREATE INDEX ON t (id) WHERE state <> 'a'; CREATE DOMAIN code AS int; CREATE DOMAIN size AS int;
    CREATE FUNCTION tax(rate int DEFAULT 19) RETURNS int LANGUAGE sql AS 'SELECT rate';
    CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 1.5';
    CREATE TABLE pairs (id int PRIMARY KEY, a int, b int); CREATE VIEW firsts AS SELECT a FROM pairs;
    CREATE TABLE orders (id int PRIMARY KEY, shop int, till int) PARTITION BY RANGE (id); CREATE TABLE rest PARTITION OF orders DEFAULT"""
CHANGES = {
    "tax": "CREATE OR REPLACE FUNCTION tax(rate int DEFAULT 21) RETURNS int LANGUAGE sql AS 'SELECT rate'",
    "fee": "DROP FUNCTION fee; CREATE FUNCTION fee() RETURNS numeric LANGUAGE sql AS 'SELECT 1.5'",
    "name": 'ALTER TABLE t ALTER name TYPE text COLLATE "en-x-icu"',
    "one": "ALTER TABLE t DROP CONSTRAINT one, ADD CONSTRAINT one UNIQUE (seat) INITIALLY DEFERRED",
    "owed": "ALTER TABLE t DROP CONSTRAINT owed, ADD CONSTRAINT owed CHECK (due > 5)",
    "whole": "ALTER TABLE t DROP CONSTRAINT whole, ADD CONSTRAINT whole CHECK (price > 0)",
    "small": "ALTER DOMAIN code ADD CONSTRAINT small CHECK (VALUE < 9)",
    "size": "DROP DOMAIN size; CREATE DOMAIN size AS bigint",
    "firsts": "ALTER TABLE pairs RENAME a TO c; ALTER TABLE pairs RENAME b TO a; ALTER TABLE pairs RENAME c TO b",
    "shop": "ALTER TABLE rest ALTER shop SET NOT NULL",
    "till": "ALTER TABLE rest ALTER till SET DEFAULT 7",
}
NEW_TYPES = "ALTER TABLE t ALTER due TYPE numeric, ALTER state TYPE text"

with postgres() as p, cluster(gateways=1) as c:
    source, target = Session(p.url), Session(c.url)
    source.must(SCHEMA)
    with Import(p.url, c.url) as moving:
        assert moving.is_running(), moving.said()
        target.must("SET default_transaction_read_only = off", NEW_TYPES)
        source.must(NEW_TYPES, *CHANGES.values())
        expect(moving.cut_over("--accept-schema-changes"), False, what="the first cut-over")
        expect_all(*((f"whether the refusal names {name}", f'"{name}"' in moving.answer.stderr, True) for name in CHANGES))
        target.must(*CHANGES.values())
        expect(moving.cut_over("--accept-schema-changes"), True, what="the second cut-over")
