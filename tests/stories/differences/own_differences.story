=== own_differences
\except ordinary: only a superuser may set statement_memory_limit
\except postgres: it is about what differs from PostgreSQL
-- What docs/sql.md says is different, and some of what it says is refused.
CREATE TABLE t (id int PRIMARY KEY);
--> CREATE TABLE
INSERT INTO t VALUES (1), (2);
--> INSERT 0 2
UPDATE t SET id = id + 1;
--> UPDATE 2
CREATE TYPE pg_temp.fleeting AS ENUM ('a'); CREATE TABLE lasting (kind fleeting);
--> ERROR 0A000
CREATE INDEX ON t USING gist (id);
--> ERROR 0A000
CREATE TABLE late (id int PRIMARY KEY DEFERRABLE);
--> ERROR 0A000
CREATE TRIGGER x INSTEAD OF INSERT ON t EXECUTE FUNCTION f();
--> ERROR 0A000
RESET timezone; LOCK TABLE t;
--> ERROR 0A000
--[rc-postgresql]> RESET
--[rc-postgresql]> LOCK TABLE
MERGE INTO t USING t s ON true WHEN MATCHED THEN DELETE RETURNING *;
--> ERROR 0A000
SELECT (SELECT t.id) FROM t GROUP BY ROLLUP (id);
--> ERROR 0A000
SELECT (SELECT max(t.id)) FROM t;
--> ERROR 0A000
SELECT * FROM t TABLESAMPLE system (1);
--> ERROR 0A000
SET DateStyle = German;
--> ERROR 0A000
PREPARE TRANSACTION 'x';
--> ERROR 0A000
SELECT xmax = 0 FROM t;
--> ERROR 0A000
SELECT regexp_match(repeat('a', 20000), '(a|a*b)*');
--> ERROR 0A000
SELECT 1.00000000000000000001 ^ 0.5;
--> ERROR 0A000
CREATE SEQUENCE named;
--> CREATE SEQUENCE
CREATE VIEW namer AS SELECT nextval('named');
--> CREATE VIEW
-- A cursor cannot wait past a write, and its side effects cannot be had early.
BEGIN;
--> BEGIN
DECLARE drawing CURSOR FOR SELECT nextval('named') FROM t;
--> DECLARE CURSOR
DELETE FROM t;
--> DELETE 2
FETCH drawing;
--> ERROR 0A000
ROLLBACK;
--> ROLLBACK
-- A cursor needs no memory for the rows that it has given, or has yet to.
SET statement_memory_limit = '1MB';
--> SET
BEGIN;
--> BEGIN
DECLARE long CURSOR FOR SELECT generate_series(1, 1000000000);
--> DECLARE CURSOR
MOVE 100000 long;
--> MOVE 100000
DELETE FROM t;
--> DELETE 2
FETCH long;
--> generate_series:int4
--> 100001
MOVE ALL long;
--> ERROR 53200
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DECLARE greedy CURSOR FOR SELECT * FROM t FOR UPDATE SKIP LOCKED;
--> ERROR 0A000
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DECLARE zoned CURSOR FOR SELECT now()::text FROM t;
--> DECLARE CURSOR
DELETE FROM t;
--> DELETE 2
SET timezone = 'Asia/Tokyo';
--> SET
FETCH zoned;
--> ERROR 0A000
ROLLBACK;
--> ROLLBACK
-- As an array, a vector would count from 0.
SELECT '1 2'::int2vector::int2[];
--> ERROR 0A000
-- A refusal cannot be caught, since the routine would then carry on as it never does in PostgreSQL.
DO 'BEGIN PERFORM NULL::money; EXCEPTION WHEN OTHERS THEN NULL; END';
--> ERROR 0A000
-- A statement's limits hold within its routines, whatever their handlers say.
SET statement_memory_limit = '4MB';
--> SET
DO 'DECLARE s text := ''x''; BEGIN LOOP BEGIN s := s || s; EXCEPTION WHEN OTHERS THEN NULL; END; END LOOP; END';
--> ERROR 53200
RESET statement_memory_limit;
--> RESET
-- The view would have to follow changes of the table.
CREATE TABLE calls (n int);
--> CREATE TABLE
CREATE FUNCTION all_calls() RETURNS SETOF calls LANGUAGE sql AS 'TABLE calls';
--> CREATE FUNCTION
CREATE VIEW called AS SELECT * FROM all_calls();
--> ERROR 0A000
-- What PostgreSQL has and we lack is refused. Only what it lacks too is unknown.
SELECT int4mul(2, 3);
--> ERROR 0A000
SELECT int4times(2, 3);
--> ERROR 42883
SET vacuum_cost_delay = 1;
--> ERROR 0A000
SET vacuum_cost_dally = 1;
--> ERROR 42704
SET enable_material = off;
--> SET
-- Where an answer could differ from PostgreSQL's, there is none.
CREATE DOMAIN positive AS int CHECK (value > 0);
--> CREATE DOMAIN
SELECT pg_typeof(array_agg(id::positive)) FROM t;
--> ERROR 0A000
CREATE TYPE couple AS (x int, y int);
--> CREATE TYPE
CREATE DOMAIN ordered_couple AS couple CHECK ((value).x < (value).y);
--> CREATE DOMAIN
SELECT json_populate_recordset(ROW(1, 2)::ordered_couple, '[{"y": 0}]');
--> ERROR 0A000
CREATE FUNCTION count_rows() RETURNS bigint LANGUAGE sql VOLATILE AS 'SELECT count(*) FROM t';
--> CREATE FUNCTION
SELECT * FROM t, ROWS FROM (count_rows(), generate_series(1, t.id));
--> ERROR 0A000
CREATE TABLE mixed (english text COLLATE "en-x-icu", bytewise text);
--> CREATE TABLE
SELECT * FROM mixed ORDER BY mixed;
--> ERROR 0A000
-- A volatile function is called when its cursor is declared, and so would miss a write before the fetch.
BEGIN;
--> BEGIN
DECLARE counting CURSOR FOR SELECT count_rows() FROM generate_series(1, 2);
--> DECLARE CURSOR
FETCH counting;
--> count_rows:int8
--> 2
DELETE FROM t;
--> DELETE 2
FETCH counting;
--> ERROR 0A000
ROLLBACK;
--> ROLLBACK
DO 'DECLARE r t; BEGIN PERFORM pg_typeof(r); END';
--> ERROR 0A000
-- PostgreSQL fails only if it comes to two fields that differ in type.
SELECT x = y FROM (SELECT ROW(0) x, ROW(date '2000-01-01') y OFFSET 0) s;
--> ERROR 0A000
SELECT ROW(0) INTERSECT SELECT ROW(date '2000-01-01');
--> ERROR 0A000
SELECT DISTINCT x FROM (VALUES (ROW(1, ROW(0))), (ROW(1, ROW(true)))) s (x);
--> ERROR 0A000
SELECT count(DISTINCT CASE WHEN n = 1 THEN ROW(0) ELSE ROW(false) END) FROM generate_series(1, 2) n;
--> ERROR 0A000
SELECT ARRAY[ROW(0)] = ARRAY[ROW(date '2000-01-01')];
--> ERROR 0A000
SELECT array_position(ARRAY[ROW(0)], ROW(date '2000-01-01'));
--> ERROR 0A000
