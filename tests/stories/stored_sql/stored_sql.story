=== stored_sql
-- Stored SQL is bound once. No rename, newcomer or setting changes what it means.
CREATE TYPE place AS (zip int, code int);
--> CREATE TYPE
CREATE TABLE report ("2024" int, zip int, year int, address place CHECK ((address).zip > 0), age int GENERATED ALWAYS AS (year - 2024) STORED);
--> CREATE TABLE
ALTER TABLE report RENAME "2024" TO sales;
--> ALTER TABLE
ALTER TABLE report RENAME zip TO code;
--> ALTER TABLE
ALTER TABLE report RENAME year TO "Year";
--> ALTER TABLE
INSERT INTO report VALUES (500, 0, 2030, (1, -1)) RETURNING age;
--> age:int4
--> 6
INSERT INTO report VALUES (500, 0, 2030, (-1, 1));
--> ERROR 23514
CREATE TABLE report_copy (first int, LIKE report INCLUDING ALL);
--> CREATE TABLE
INSERT INTO report_copy VALUES (0, 500, 0, 2031, (1, -1)) RETURNING age;
--> age:int4
--> 7
-- The whole row.
CREATE TABLE address (city text, street text DEFAULT 'High', gone int DEFAULT 1, CHECK (address IS NOT NULL));
--> CREATE TABLE
ALTER TABLE address RENAME street TO address;
--> ALTER TABLE
ALTER TABLE address DROP gone;
--> ALTER TABLE
ALTER TABLE address RENAME TO site;
--> ALTER TABLE
INSERT INTO site DEFAULT VALUES;
--> ERROR 23514
INSERT INTO site VALUES ('Rome');
--> INSERT 0 1
-- Functions.
CREATE SCHEMA archive;
--> CREATE SCHEMA
CREATE TABLE fans (name varchar, small text GENERATED ALWAYS AS (lower(name)) STORED);
--> CREATE TABLE
CREATE UNIQUE INDEX ON fans (upper(name));
--> CREATE INDEX
CREATE VIEW loud AS SELECT upper(name) FROM fans;
--> CREATE VIEW
INSERT INTO fans VALUES ('Ann');
--> INSERT 0 1
CREATE FUNCTION upper(varchar) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT 'planted'$$;
--> CREATE FUNCTION
CREATE FUNCTION archive.lower(varchar) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT 'planted'$$;
--> CREATE FUNCTION
ALTER TABLE fans SET SCHEMA archive;
--> ALTER TABLE
INSERT INTO archive.fans VALUES ('ANN');
--> ERROR 23505
INSERT INTO archive.fans VALUES ('Bob') RETURNING small;
--> small:text
--> bob
TABLE loud;
--> upper:text
--> ANN
--> BOB
SELECT pg_get_indexdef('archive.fans_upper_idx'::regclass) LIKE '%pg_catalog.upper(%' OR pg_get_indexdef('archive.fans_upper_idx'::regclass) LIKE '%::text%' AS is_exact;
--> is_exact:bool
--> t
-- Labels.
CREATE TYPE state AS ENUM ('open', 'won''t fix');
--> CREATE TYPE
CREATE TABLE tickets (title text, state state DEFAULT 'won''t fix');
--> CREATE TABLE
CREATE UNIQUE INDEX ON tickets (title) WHERE state = ANY ('{"won''t fix"}');
--> CREATE INDEX
INSERT INTO tickets VALUES ('a');
--> INSERT 0 1
ALTER TYPE state RENAME VALUE 'won''t fix' TO 'rejected';
--> ALTER TYPE
ALTER TYPE state ADD VALUE 'won''t fix';
--> ALTER TYPE
INSERT INTO tickets VALUES ('a');
--> ERROR 23505
INSERT INTO tickets VALUES ('b') RETURNING state;
--> state:enum
--> rejected
SELECT column_default::text FROM information_schema.columns WHERE table_name = 'tickets';
--> column_default:text
--> 'rejected'::state
--> NULL
-- Times within other values.
CREATE TYPE visit AS (at timestamptz);
--> CREATE TYPE
CREATE TABLE sales (at timestamptz CHECK (at <@ '[2024-01-01,2025-01-01)'::tstzrange), visit visit DEFAULT '(2024-01-01)', day date CHECK (day > '1/2/2020'));
--> CREATE TABLE
SET timezone = 'Asia/Tokyo';
--> SET
SET datestyle = 'ISO, DMY';
--> SET
CREATE TABLE unrelated ();
--> CREATE TABLE
INSERT INTO sales VALUES ('2023-12-31 20:00+00');
--> ERROR 23514
INSERT INTO sales (at, day) VALUES ('2024-12-31 20:00+00', '2020-01-15') RETURNING visit;
--> visit:record
--> ("2024-01-01 09:00:00+09")
RESET timezone;
--> RESET
RESET datestyle;
--> RESET
-- A default is shown so that it can follow DEFAULT.
CREATE TABLE orders (made timestamp DEFAULT (now() AT TIME ZONE 'utc'), flag bool DEFAULT (1 IS NULL), word text DEFAULT ('a' COLLATE "C"), n int DEFAULT 1 + 2);
--> CREATE TABLE
SELECT column_name::text, column_default LIKE '(%)' AS is_enclosed FROM information_schema.columns WHERE table_name = 'orders';
--> column_name:text | is_enclosed:bool
--> flag | t
--> made | t
--> n | t
--> word | t
-- A cascade takes no more than it must, and never rows.
CREATE FUNCTION doubled(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * 2';
--> CREATE FUNCTION
CREATE DOMAIN small AS int CHECK (doubled(VALUE) < 10);
--> CREATE DOMAIN
CREATE TABLE events (n small, code int GENERATED ALWAYS AS (doubled(n)) STORED PRIMARY KEY);
--> CREATE TABLE
CREATE TABLE seats (n int CHECK (doubled(n) > 0), event int REFERENCES events);
--> CREATE TABLE
INSERT INTO events VALUES (1), (2);
--> INSERT 0 2
INSERT INTO seats VALUES (1, 2);
--> INSERT 0 1
DROP FUNCTION doubled;
--> ERROR 2BP01
DROP FUNCTION doubled CASCADE;
--> DROP FUNCTION
INSERT INTO events VALUES (50);
--> INSERT 0 1
INSERT INTO seats VALUES (-1, 7);
--> INSERT 0 1
TABLE events;
--> n:int4
--> 1
--> 2
--> 50
CREATE TYPE kind AS ENUM ('a', 'b');
--> CREATE TYPE
CREATE TABLE kinds (kind kind PRIMARY KEY, n int CHECK (n > 0 OR 'a'::kind IS NULL));
--> CREATE TABLE
INSERT INTO kinds VALUES ('a', 1), ('b', 2);
--> INSERT 0 2
DROP TYPE kind CASCADE;
--> DROP TYPE
INSERT INTO kinds VALUES (-1);
--> INSERT 0 1
TABLE kinds;
--> n:int4
--> -1
--> 1
--> 2
CREATE SEQUENCE named;
--> CREATE SEQUENCE
CREATE VIEW namer AS SELECT nextval('named');
--> CREATE VIEW
DROP SEQUENCE named;
--> ERROR 2BP01
DROP SEQUENCE named CASCADE;
--> DROP SEQUENCE
TABLE namer;
--> ERROR 42P01
-- An index follows its function.
CREATE FUNCTION tidy(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT trim($1)';
--> CREATE FUNCTION
CREATE TABLE emails (email text);
--> CREATE TABLE
CREATE UNIQUE INDEX ON emails (tidy(email));
--> CREATE INDEX
INSERT INTO emails VALUES ('Ann');
--> INSERT 0 1
CREATE OR REPLACE FUNCTION tidy(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(trim($1))';
--> CREATE FUNCTION
REINDEX TABLE emails;
--> REINDEX
REINDEX TABLE emails;
--> REINDEX
INSERT INTO emails VALUES ('ANN');
--> ERROR 23505
SELECT email FROM emails WHERE tidy(email) = 'ann';
--> email:text
--> Ann
-- Views.
CREATE TABLE staff (legacy int, name text, password text);
--> CREATE TABLE
INSERT INTO staff VALUES (1, 'Ann', 'secret');
--> INSERT 0 1
CREATE VIEW names AS SELECT s.shown FROM staff AS s (unused, shown);
--> CREATE VIEW
CREATE VIEW documents AS SELECT to_jsonb(staff) FROM staff;
--> CREATE VIEW
CREATE VIEW inner_star AS SELECT name FROM (SELECT * FROM staff) s;
--> CREATE VIEW
ALTER TABLE staff DROP legacy;
--> ERROR 2BP01
DROP VIEW inner_star;
--> DROP VIEW
ALTER TABLE staff DROP legacy;
--> ALTER TABLE
TABLE names;
--> shown:text
--> Ann
SELECT (TABLE documents) AS to_jsonb FROM (SELECT 1 AS staff) s;
--> to_jsonb:jsonb
--> {"name": "Ann", "password": "secret"}
CREATE TABLE shows (id int PRIMARY KEY, name text);
--> CREATE TABLE
CREATE VIEW by_key AS SELECT id, name FROM shows GROUP BY id;
--> CREATE VIEW
ALTER TABLE shows DROP CONSTRAINT shows_pkey;
--> ERROR 2BP01
SELECT count(*) FROM pg_depend WHERE classid = 'pg_rewrite'::regclass AND refclassid = 'pg_constraint'::regclass AND refobjid IN (SELECT oid FROM pg_constraint WHERE conname = 'shows_pkey');
--> count:int8
--> 1
-- What a view is shown as makes the same view.
CREATE TABLE bills (id int, paid bool);
--> CREATE TABLE
INSERT INTO bills VALUES (1, true), (2, false);
--> INSERT 0 2
CREATE VIEW revenue AS WITH bills AS (SELECT * FROM bills WHERE paid) SELECT * FROM bills;
--> CREATE VIEW
CREATE VIEW numbers (number) AS SELECT id FROM bills ORDER BY id;
--> CREATE VIEW
ALTER TABLE bills ADD note text;
--> ALTER TABLE
ALTER TABLE bills RENAME id TO serial;
--> ALTER TABLE
DO $$ BEGIN EXECUTE 'CREATE VIEW revenue_again AS ' || pg_get_viewdef('revenue'); EXECUTE 'CREATE VIEW numbers_again AS ' || pg_get_viewdef('numbers'); END $$;
--> DO
TABLE revenue_again;
--> id:int4 | paid:bool
--> 1 | t
INSERT INTO numbers_again VALUES (3) RETURNING number;
--> number:int4
--> 3
-- Two tables of one name.
CREATE TABLE archive.bills (serial int);
--> CREATE TABLE
INSERT INTO archive.bills VALUES (2);
--> INSERT 0 1
CREATE VIEW pairs AS SELECT public.bills.serial, archive.bills.serial AS other, archive.bills.* IS NULL AS is_null FROM public.bills, archive.bills;
--> CREATE VIEW
CREATE VIEW archived AS SELECT serial FROM bills WHERE EXISTS (SELECT * FROM archive.bills WHERE bills.serial = public.bills.serial);
--> CREATE VIEW
ALTER SCHEMA archive RENAME TO attic;
--> ALTER SCHEMA
ALTER TABLE bills RENAME TO invoices;
--> ALTER TABLE
DO $$ BEGIN EXECUTE 'CREATE VIEW pairs_again AS ' || pg_get_viewdef('pairs'); END $$;
--> DO
TABLE pairs_again;
--> serial:int4 | other:int4 | is_null:bool
--> 1 | 2 | f
--> 2 | 2 | f
--> 3 | 2 | f
TABLE archived;
--> serial:int4
--> 2
-- The fields of a record are spread out too.
CREATE TABLE shapes (x int, y int);
--> CREATE TABLE
INSERT INTO shapes VALUES (1, 2);
--> INSERT 0 1
CREATE VIEW fields AS SELECT (shapes).*, 3 AS three FROM shapes;
--> CREATE VIEW
CREATE VIEW populated AS SELECT (json_populate_record(NULL::shapes, (SELECT to_json(s) FROM (SELECT * FROM shapes) s))).*;
--> CREATE VIEW
ALTER TABLE shapes ADD z int;
--> ALTER TABLE
TABLE fields;
--> x:int4 | y:int4 | three:int4
--> 1 | 2 | 3
TABLE populated;
--> x:int4 | y:int4
--> 1 | 2
-- A user's function does not stand in for one that draws a number or takes a lock.
CREATE TABLE numbered (id serial);
--> CREATE TABLE
CREATE FUNCTION nextval(regclass) RETURNS bigint LANGUAGE sql AS 'SELECT -1';
--> CREATE FUNCTION
CREATE FUNCTION pg_try_advisory_lock(bigint) RETURNS bool LANGUAGE sql AS 'SELECT false';
--> CREATE FUNCTION
ALTER TABLE numbered ALTER id TYPE bigint;
--> ALTER TABLE
INSERT INTO numbered DEFAULT VALUES RETURNING id;
--> id:int8
--> 1
SELECT nextval('numbered_id_seq'), public.nextval('numbered_id_seq'), pg_try_advisory_lock(1);
--> nextval:int8 | nextval:int8 | pg_try_advisory_lock:bool
--> 2 | -1 | t
-- One literal may be read as two types.
CREATE TABLE spans (first date, last timestamptz);
--> CREATE TABLE
INSERT INTO spans VALUES ('2020-01-02', '2020-01-01 16:00+00');
--> INSERT 0 1
SET timezone = 'Asia/Tokyo';
--> SET
CREATE VIEW current_spans AS SELECT first FROM spans WHERE '2020-01-02' BETWEEN first AND last;
--> CREATE VIEW
RESET timezone;
--> RESET
TABLE current_spans;
--> first:date
--> 2020-01-02
-- A default is shown alike with and without the cast that a dump gives it.
CREATE TABLE shown (a varchar(9) DEFAULT 'x', b varchar(9) DEFAULT 'x'::character varying, c timestamp DEFAULT '2020-01-01'::timestamp);
--> CREATE TABLE
SELECT column_name::text, column_default::text FROM information_schema.columns WHERE table_name = 'shown';
--> column_name:text | column_default:text
--> a | 'x'::character varying
--> b | 'x'::character varying
--> c | '2020-01-01 00:00:00'::timestamp without time zone
