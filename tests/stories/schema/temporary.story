=== temporary
-- Temporary tables, as one session sees them.
CREATE TABLE seats (id serial PRIMARY KEY, kind text);
--> CREATE TABLE
INSERT INTO seats (kind) VALUES ('permanent');
--> INSERT 0 1
CREATE VIEW all_seats AS TABLE seats;
--> CREATE VIEW
PREPARE kinds AS SELECT kind FROM seats;
--> PREPARE
EXECUTE kinds;
--> kind:text
--> permanent
SELECT pg_my_temp_schema() = 0;
--> ?column?:bool
--> t
CREATE TEMPORARY TABLE seats (id serial PRIMARY KEY, kind text);
--> CREATE TABLE
INSERT INTO seats (kind) VALUES ('temporary'), ('temporary');
--> INSERT 0 2
INSERT INTO public.seats (kind) VALUES ('permanent');
--> INSERT 0 1
SELECT * FROM seats UNION ALL SELECT * FROM all_seats;
--> id:int4 | kind:text
--> 1 | permanent
--> 1 | temporary
--> 2 | permanent
--> 2 | temporary
EXECUTE kinds;
--> kind:text
--> temporary
--> temporary
SELECT relkind, relpersistence FROM pg_class WHERE relnamespace = pg_my_temp_schema();
--> relkind:char | relpersistence:char
--> S | t
--> i | t
--> r | t
SELECT table_type FROM information_schema.tables WHERE table_name = 'seats';
--> table_type:varchar
--> BASE TABLE
--> LOCAL TEMPORARY
SET search_path = public, pg_temp;
--> SET
SELECT DISTINCT kind FROM seats;
--> kind:text
--> permanent
RESET search_path;
--> RESET
CREATE VIEW some_seats AS TABLE pg_temp.seats;
--> CREATE VIEW
SELECT relpersistence FROM pg_class WHERE relname = 'some_seats';
--> relpersistence:char
--> t
CREATE VIEW public.other_seats AS TABLE seats;
--> ERROR 42P16
CREATE TEMPORARY TABLE public.misplaced ();
--> ERROR 42P16
CREATE TABLE holds (seat int REFERENCES seats);
--> ERROR 42P16
CREATE TEMPORARY TABLE holds (seat int REFERENCES public.seats);
--> ERROR 42P16
ALTER VIEW some_seats SET SCHEMA public;
--> ERROR 0A000
CREATE FUNCTION pg_temp.one() RETURNS int LANGUAGE sql AS 'SELECT 1';
--> CREATE FUNCTION
SELECT pg_temp.one();
--> one:int4
--> 1
SELECT one();
--> ERROR 42883
-- ON COMMIT.
CREATE TABLE wrong () ON COMMIT DROP;
--> ERROR 42P16
CREATE TEMPORARY TABLE basket (seat int PRIMARY KEY) ON COMMIT DELETE ROWS;
--> CREATE TABLE
BEGIN;
--> BEGIN
CREATE TEMPORARY TABLE picked ON COMMIT DROP AS SELECT id FROM seats;
--> SELECT 2
INSERT INTO basket TABLE picked;
--> INSERT 0 2
SELECT count(*) FROM basket;
--> count:int8
--> 2
COMMIT;
--> COMMIT
SELECT count(*) FROM basket;
--> count:int8
--> 0
SELECT count(*) FROM picked;
--> ERROR 42P01
CREATE FUNCTION tally() RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
  CREATE TEMPORARY TABLE counted (n int) ON COMMIT DROP;
  INSERT INTO counted VALUES (1), (2);
  RETURN (SELECT sum(n) FROM counted);
END $$;
--> CREATE FUNCTION
SELECT tally();
--> tally:int8
--> 3
SELECT tally();
--> tally:int8
--> 3
-- DISCARD can be rolled back.
BEGIN;
--> BEGIN
DISCARD TEMP;
--> DISCARD TEMP
SELECT DISTINCT kind FROM seats;
--> kind:text
--> permanent
ROLLBACK;
--> ROLLBACK
SELECT DISTINCT kind FROM seats;
--> kind:text
--> temporary
DISCARD TEMP;
--> DISCARD TEMP
SELECT DISTINCT kind FROM seats;
--> kind:text
--> permanent
BEGIN;
--> BEGIN
CREATE TEMPORARY TABLE seats AS SELECT 'undone' AS kind;
--> SELECT 1
ROLLBACK;
--> ROLLBACK
SELECT DISTINCT kind FROM seats;
--> kind:text
--> permanent
SELECT tally();
--> tally:int8
--> 3
CREATE TEMP TABLE last_of_all (n int);
--> CREATE TABLE
SELECT (current_schemas(true))[1] LIKE 'pg\_temp\_%', current_schema();
--> ?column?:bool | current_schema:name
--> t | public
SET search_path TO pg_temp, pg_catalog;
--> SET
SELECT current_schema() LIKE 'pg\_temp\_%', cardinality(current_schemas(true));
--> ?column?:bool | cardinality:int4
--> t | 2
