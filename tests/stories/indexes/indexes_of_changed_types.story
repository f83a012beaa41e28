=== indexes_of_changed_types
-- A deleted row leaves an index whose function goes by a type that has changed.
CREATE TYPE tier AS ENUM ('bronze', 'gold');
--> CREATE TYPE
CREATE TYPE shape AS (total numeric, tier tier);
--> CREATE TYPE
CREATE FUNCTION is_best(tier) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT $1 = enum_last($1)';
--> CREATE FUNCTION
CREATE FUNCTION shown(jsonb) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT to_jsonb(jsonb_populate_record(NULL::public.shape, $1))::text';
--> CREATE FUNCTION
CREATE FUNCTION has_begun(timestamptz) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT $1 <= now()';
--> CREATE FUNCTION
CREATE TABLE prices (id int PRIMARY KEY, tier tier, body jsonb, since timestamptz DEFAULT now());
--> CREATE TABLE
CREATE UNIQUE INDEX ON prices (is_best(tier));
--> CREATE INDEX
CREATE UNIQUE INDEX ON prices (shown(body));
--> CREATE INDEX
CREATE INDEX ON prices (tier) WHERE has_begun(since);
--> CREATE INDEX
INSERT INTO prices VALUES (1, 'gold', '{"total": 1}');
--> INSERT 0 1
SELECT id FROM prices WHERE tier = 'gold' AND has_begun(since);
--> id:int4
--> 1
ALTER TYPE tier ADD VALUE 'platinum';
--> ALTER TYPE
ALTER TYPE shape ADD ATTRIBUTE tax int;
--> ALTER TYPE
DELETE FROM prices;
--> DELETE 1
ALTER TYPE shape DROP ATTRIBUTE tax;
--> ALTER TYPE
SELECT id FROM prices WHERE is_best(tier) = true;
--> id:int4
INSERT INTO prices VALUES (2, 'platinum', '{"total": 1}');
--> INSERT 0 1
CREATE FUNCTION paired(tier) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT ROW($1, 1)::text';
--> CREATE FUNCTION
CREATE TABLE seats AS SELECT 'gold'::tier AS tier;
--> SELECT 1
CREATE UNIQUE INDEX ON seats (paired(tier));
--> CREATE INDEX
ALTER TYPE tier RENAME VALUE 'gold' TO 'golden';
--> ALTER TYPE
DELETE FROM seats;
--> DELETE 1
ALTER TYPE tier RENAME VALUE 'golden' TO 'gold';
--> ALTER TYPE
INSERT INTO seats VALUES ('gold');
--> INSERT 0 1
