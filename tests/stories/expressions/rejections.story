=== rejections
-- What PostgreSQL rejects, though some meaning could be found for it, and the odd neighbours that it accepts.
SELECT '[1:2]={1,2,3}'::int[];
--> ERROR 22P02
SELECT '[x]={1}'::int[];
--> ERROR 22P02
SELECT '{1,{}}'::int[];
--> ERROR 22P02
SELECT '{{},{}}'::int[];
--> ERROR 22P02
--[postgres18]> int4:int4[]
--[postgres18]> {}
SELECT '[1:2][1]={{1},{2}}'::int[], ARRAY[NULL::int[], NULL], ARRAY(SELECT ARRAY[1] WHERE false);
--> int4:int4[] | array:int4[] | array:int4[]
--> {{1},{2}} | {} | {}
SELECT ARRAY(SELECT NULL::int[]);
--> ERROR 22004
SELECT ARRAY(SELECT '{}'::int[]);
--> ERROR 2202E
SELECT array_position(ARRAY[1], 1, NULL);
--> ERROR 22004
SELECT json_build_object('1'::json, 1);
--> ERROR 22023
SELECT jsonb_build_object(NULL, 1);
--> ERROR 22023
SELECT '[1, 2]'::jsonb #> '{" 1"}', avg('-0'::float8);
--> ?column?:jsonb | avg:float8
--> 2 | 0
SELECT decode('6 1', 'hex');
--> ERROR 22023
SELECT '10.0.0.1/+8'::inet;
--> ERROR 22P02
SELECT '::1/064'::inet;
--> ERROR 22P02
SELECT '::1.2.3.4'::inet, host('::2:3/100'), '::3'::inet, '::ffff:1.2.3.4'::inet;
--> inet:inet | host:text | inet:inet | inet:inet
--> ::1.2.3.4 | ::0.2.0.3 | ::3 | ::ffff:1.2.3.4
SELECT 1 COLLATE "C";
--> ERROR 42804
SELECT count();
--> ERROR 42809
SELECT to_regrole('no.ledgerline');
--> ERROR 42602
--[postgres18]> to_regrole:regrole
--[postgres18]> NULL
SELECT pg_try_advisory_xact_lock(1.5);
--> ERROR 42883
SELECT extract(hour FROM date 'infinity');
--> ERROR 0A000
CREATE TABLE t (a int, d date);
--> CREATE TABLE
SELECT sum(a) OVER (GROUPS 1 PRECEDING) FROM t;
--> ERROR 42P20
SELECT sum(a) OVER (ORDER BY a RANGE 1.5 PRECEDING) FROM t;
--> ERROR 0A000
SELECT sum(a) OVER (ORDER BY d RANGE 1 PRECEDING) FROM t;
--> ERROR 0A000
SELECT sum(a) OVER w FROM t WINDOW w AS (), w AS (ORDER BY a);
--> ERROR 42P20
UPDATE t SET a = n FROM generate_series(1, a) n;
--> ERROR 42P10
DELETE FROM t USING LATERAL (SELECT t.a) s;
--> ERROR 42P10
COPY t TO STDOUT (FORMAT csv, FORMAT text);
--> ERROR 42601
COPY t TO STDOUT (FORMAT binary, DELIMITER ',');
--> ERROR 42601
COPY t TO STDOUT (QUOTE '#');
--> ERROR 0A000
COPY t TO STDOUT (DELIMITER 'n');
--> ERROR 22023
COPY t TO STDOUT (FORMAT csv, NULL 'a,b');
--> ERROR 0A000
--[postgres18]> ERROR 22023
CREATE TABLE u (a int NULL NOT NULL);
--> ERROR 42601
CREATE TABLE u (xmin int);
--> ERROR 42701
ALTER TABLE t RENAME a TO ctid;
--> ERROR 42701
CREATE TABLE u (a serial NULL);
--> ERROR 42601
CREATE SEQUENCE s OWNED BY t;
--> ERROR 42601
CREATE SEQUENCE s CACHE 0;
--> ERROR 22023
CREATE TYPE e AS ENUM ('a label of sixty-four bytes, which is one more than a name holds');
--> ERROR 42602
CREATE SEQUENCE s;
--> CREATE SEQUENCE
SELECT nextval('s');
--> nextval:int8
--> 1
DROP SEQUENCE s;
--> DROP SEQUENCE
SELECT lastval();
--> ERROR 55000
BEGIN;
--> BEGIN
VACUUM t;
--> ERROR 25001
ROLLBACK;
--> ROLLBACK
CREATE TABLE tended (id int PRIMARY KEY, name text);
--> CREATE TABLE
CREATE INDEX tended_name ON tended (name);
--> CREATE INDEX
ANALYZE tended (nickname);
--> ERROR 42703
SET app."tenant-id" = 1;
--> ERROR 42602
REINDEX TABLE CONCURRENTLY tended;
--> REINDEX
BEGIN;
--> BEGIN
REINDEX TABLE CONCURRENTLY tended;
--> ERROR 25001
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DROP INDEX CONCURRENTLY tended_name;
--> ERROR 25001
ROLLBACK;
--> ROLLBACK

-- Names that must not be taken for others.
CREATE SCHEMA live;
--> CREATE SCHEMA
CREATE SCHEMA gone;
--> CREATE SCHEMA
CREATE TABLE live.seats (n int);
--> CREATE TABLE
CREATE TABLE gone.seats (n int);
--> CREATE TABLE
MERGE INTO live.seats USING gone.seats ON true WHEN MATCHED THEN DELETE;
--> ERROR 42712
MERGE INTO live.seats USING gone.seats other ON true WHEN MATCHED THEN DELETE;
--> MERGE 0
CREATE TABLE live.prices (n int CHECK (gone.prices.n > 0));
--> ERROR 42P01
CREATE TABLE live.prices (n int CHECK (live.prices.n > 0), twice int GENERATED ALWAYS AS (2 * live.prices.n) STORED);
--> CREATE TABLE
CREATE INDEX ON live.prices (n) WHERE gone.prices.n > 0;
--> ERROR 42P01
CREATE INDEX ON live.prices (n) WHERE live.prices.n > 0;
--> CREATE INDEX
ALTER TABLE live.prices SET SCHEMA gone;
--> ALTER TABLE
INSERT INTO gone.prices VALUES (0);
--> ERROR 23514
CREATE TABLE live.copied (LIKE gone.prices INCLUDING ALL);
--> CREATE TABLE
CREATE TEMP TABLE passing (n int CHECK (pg_temp.passing.n > 0));
--> CREATE TABLE

-- Records of different shapes, and text of two collations.
CREATE FUNCTION any_row(n int) RETURNS record LANGUAGE plpgsql AS $$ BEGIN IF n = 0 THEN RETURN ROW(0); END IF; RETURN ROW(date '2000-01-01'); END $$;
--> CREATE FUNCTION
SELECT any_row(0) = any_row(1);
--> ERROR 42804
SELECT any_row(0) IS DISTINCT FROM any_row(1);
--> ERROR 42804
SELECT any_row(0) = any_row(0);
--> ?column?:bool
--> t
SELECT x = y FROM (SELECT ROW(1, 2) x, ROW(1, 2) y OFFSET 0) s;
--> ?column?:bool
--> t
SELECT count(*) FROM (SELECT ROW(0) UNION ALL SELECT ROW(date '2000-01-01')) s;
--> count:int8
--> 2
CREATE TABLE two_collations AS SELECT x || y FROM (SELECT 'a' COLLATE "C" x, 'b' COLLATE "en-x-icu" y) s;
--> ERROR 42P22
CREATE VIEW two_collations AS SELECT x || y FROM (SELECT 'a' COLLATE "C" x, 'b' COLLATE "en-x-icu" y) s;
--> ERROR 42P22
CREATE VIEW two_collations AS SELECT (x || y) COLLATE "C" AS z, length(x || y) FROM (SELECT 'a' COLLATE "C" x, 'b' COLLATE "en-x-icu" y) s;
--> CREATE VIEW
