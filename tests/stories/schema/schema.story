=== schema
CREATE TABLE fans (name text, age int);
--> CREATE TABLE
CREATE TABLE fans (name text);
--> ERROR 42P07
CREATE TABLE IF NOT EXISTS fans (name text);
--> CREATE TABLE
CREATE TABLE wrong (a int, a int);
--> ERROR 42701
CREATE TABLE wrong (a int PRIMARY KEY, b int PRIMARY KEY);
--> ERROR 42P16
CREATE TABLE wrong (a int DEFAULT 'x');
--> ERROR 22P02
CREATE TABLE wrong (a int CHECK (b > 0));
--> ERROR 42703
INSERT INTO fans VALUES ('Ada', 36);
--> INSERT 0 1
INSERT INTO fans VALUES ('Bo', NULL);
--> INSERT 0 1
-- Columns.
ALTER TABLE fans ADD COLUMN points int NOT NULL DEFAULT 10, ADD note text;
--> ALTER TABLE
ALTER TABLE fans ALTER points DROP DEFAULT;
--> ALTER TABLE
UPDATE fans SET points = points + 1 WHERE name = 'Bo';
--> UPDATE 1
SELECT * FROM fans WHERE points >= 10;
--> name:text | age:int4 | points:int4 | note:text
--> Ada | 36 | 10 | NULL
--> Bo | NULL | 11 | NULL
ALTER TABLE fans ADD COLUMN email text NOT NULL;
--> ERROR 23502
ALTER TABLE fans ADD COLUMN IF NOT EXISTS note text;
--> ALTER TABLE
ALTER TABLE fans ALTER age SET NOT NULL;
--> ERROR 23502
ALTER TABLE fans ADD COLUMN id bigserial PRIMARY KEY;
--> ALTER TABLE
INSERT INTO fans (name, points) VALUES ('Cy', 0) RETURNING id;
--> id:int8
--> 3
ALTER TABLE fans ALTER name TYPE varchar(2);
--> ERROR 22001
ALTER TABLE fans ALTER name TYPE varchar(3), ALTER age TYPE text USING age || ' years', ALTER points TYPE numeric(5, 1);
--> ALTER TABLE
ALTER TABLE fans ALTER age TYPE int;
--> ERROR 42804
ALTER TABLE fans DROP COLUMN note, ADD COLUMN doubled numeric GENERATED ALWAYS AS (points * 2) STORED;
--> ALTER TABLE
UPDATE fans SET points = points + 1;
--> UPDATE 3
UPDATE fans SET doubled = 1;
--> ERROR 428C9
SELECT * FROM fans;
--> name:varchar | age:text | points:numeric | id:int8 | doubled:numeric
--> Ada | 36 years | 11.0 | 1 | 22.0
--> Bo | NULL | 12.0 | 2 | 24.0
--> Cy | NULL | 1.0 | 3 | 2.0
-- Constraints.
ALTER TABLE fans ADD CHECK (points > 5);
--> ERROR 23514
ALTER TABLE fans ADD CHECK (points > 0), ADD UNIQUE (name);
--> ALTER TABLE
ALTER TABLE fans RENAME points TO score;
--> ALTER TABLE
UPDATE fans SET score = 0;
--> ERROR 23514
INSERT INTO fans (name, score) VALUES ('Cy', 1);
--> ERROR 23505
ALTER TABLE fans DROP CONSTRAINT fans_points_check, DROP CONSTRAINT fans_name_key, DROP CONSTRAINT IF EXISTS nothing;
--> ALTER TABLE
ALTER TABLE fans DROP CONSTRAINT fans_pkey;
--> ALTER TABLE
INSERT INTO fans (id, name, score) VALUES (1, 'Cy', 0);
--> INSERT 0 1
ALTER TABLE fans ADD PRIMARY KEY (id);
--> ERROR 23505
ALTER TABLE fans ADD PRIMARY KEY (id, name);
--> ALTER TABLE
DROP INDEX fans_pkey;
--> ERROR 2BP01
ALTER TABLE fans DROP COLUMN id;
--> ALTER TABLE
SELECT * FROM fans;
--> name:varchar | age:text | score:numeric | doubled:numeric
--> Ada | 36 years | 11.0 | 22.0
--> Bo | NULL | 12.0 | 24.0
--> Cy | NULL | 0.0 | 0.0
--> Cy | NULL | 1.0 | 2.0
SELECT nextval('fans_id_seq');
--> ERROR 42P01
-- A change of schema is part of its transaction.
BEGIN;
--> BEGIN
CREATE TABLE drafts (id int PRIMARY KEY);
--> CREATE TABLE
INSERT INTO drafts VALUES (1);
--> INSERT 0 1
CREATE INDEX ON drafts ((id + 1));
--> CREATE INDEX
SAVEPOINT kept;
--> SAVEPOINT
DROP TABLE drafts, fans;
--> DROP TABLE
ROLLBACK TO kept;
--> ROLLBACK
SELECT id FROM drafts WHERE id + 1 = 2;
--> id:int4
--> 1
TRUNCATE fans;
--> TRUNCATE TABLE
ROLLBACK;
--> ROLLBACK
SELECT * FROM drafts;
--> ERROR 42P01
SELECT count(*) FROM fans;
--> count:int8
--> 4
CREATE TABLE adults (who) AS SELECT name, score FROM fans WHERE score > 5;
--> SELECT 2
SELECT * FROM adults;
--> who:varchar | score:numeric
--> Ada | 11.0
--> Bo | 12.0
-- Sequences.
CREATE SEQUENCE countdown INCREMENT -2 MINVALUE 1 MAXVALUE 5 CYCLE;
--> CREATE SEQUENCE
SELECT currval('countdown');
--> ERROR 55000
SELECT nextval('countdown') FROM generate_series(1, 5);
--> nextval:int8
--> 1
--> 3
--> 3
--> 5
--> 5
SELECT setval('countdown', 4, false), nextval('countdown'), lastval();
--> setval:int8 | nextval:int8 | lastval:int8
--> 4 | 4 | 4
SELECT last_value, is_called FROM countdown;
--> last_value:int8 | is_called:bool
--> 4 | t
ALTER SEQUENCE countdown RESTART WITH 2 NO CYCLE;
--> ALTER SEQUENCE
SELECT nextval('countdown') FROM generate_series(1, 2);
--> ERROR 2200H
CREATE TABLE tickets (id int GENERATED ALWAYS AS IDENTITY (START WITH 100), spare serial);
--> CREATE TABLE
INSERT INTO tickets (spare) SELECT 0 FROM generate_series(1, 1000);
--> INSERT 0 1000
INSERT INTO tickets (id) VALUES (1);
--> ERROR 428C9
INSERT INTO tickets (id) OVERRIDING SYSTEM VALUE VALUES (1);
--> INSERT 0 1
ALTER SEQUENCE tickets_spare_seq RENAME TO spares;
--> ALTER SEQUENCE
INSERT INTO tickets DEFAULT VALUES RETURNING *;
--> id:int4 | spare:int4
--> 1100 | 2
DROP SEQUENCE spares;
--> ERROR 2BP01
TRUNCATE tickets RESTART IDENTITY;
--> TRUNCATE TABLE
INSERT INTO tickets DEFAULT VALUES RETURNING *;
--> id:int4 | spare:int4
--> 100 | 1
-- Schemas and enums.
CREATE SCHEMA shop;
--> CREATE SCHEMA
CREATE TYPE shop.state AS ENUM ('held', 'sold');
--> CREATE TYPE
CREATE TABLE shop.fans (id serial, state shop.state DEFAULT 'held', past shop.state[]);
--> CREATE TABLE
ALTER TYPE shop.state ADD VALUE 'paid' BEFORE 'sold';
--> ALTER TYPE
SET search_path = shop, public;
--> SET
INSERT INTO fans (state, past) VALUES ('sold', '{held,paid}'), ('paid', NULL), (DEFAULT, NULL);
--> INSERT 0 3
INSERT INTO fans (state) VALUES ('lost');
--> ERROR 22P02
SELECT * FROM fans WHERE state > 'held' ORDER BY state;
--> id:int4 | state:enum | past:enum[]
--> 2 | paid | NULL
--> 1 | sold | {held,paid}
RESET search_path;
--> RESET
ALTER TABLE adults SET SCHEMA shop;
--> ALTER TABLE
DROP TYPE shop.state;
--> ERROR 2BP01
DROP SCHEMA shop;
--> ERROR 2BP01
DROP SCHEMA shop CASCADE;
--> DROP SCHEMA
SELECT * FROM shop.adults;
--> ERROR 42P01
DROP VIEW fans;
--> ERROR 42809
DROP TABLE IF EXISTS nothing, shop.nothing;
--> DROP TABLE
COMMENT ON COLUMN fans.name IS 'as on the ticket';
--> COMMENT
-- Stored text keeps its meaning in other sessions, and when a column is renamed.
SET TIME ZONE 'Asia/Tokyo';
--> SET
CREATE TABLE moments (at timestamptz DEFAULT '2027-01-01 12:00' CHECK (at < '2027-01-01 13:00'), date date, year int, CHECK (date > date '2000-01-01' AND moments.year = extract(year FROM date::date)));
--> CREATE TABLE
CREATE VIEW early AS SELECT at FROM moments WHERE at < '2027-01-01 11:00';
--> CREATE VIEW
RESET timezone;
--> RESET
ALTER TABLE moments RENAME date TO day;
--> ALTER TABLE
ALTER TABLE moments RENAME year TO season;
--> ALTER TABLE
INSERT INTO moments (day, season) VALUES ('2027-02-02', 2027) RETURNING at;
--> at:timestamptz
--> 2027-01-01 03:00:00+00
INSERT INTO moments (day, season) VALUES ('2027-02-02', 2028);
--> ERROR 23514
INSERT INTO moments (at) VALUES ('2027-01-01 05:00');
--> ERROR 23514
SELECT * FROM early;
--> at:timestamptz

=== a_serial_column_is_added_after_an_update_of_a_counter
CREATE TABLE wallets (id int PRIMARY KEY, balance int); INSERT INTO wallets VALUES (1, 10);
--> CREATE TABLE
--> INSERT 0 1
BEGIN; UPDATE wallets SET balance = balance + 1 WHERE id = 1;
--> BEGIN
--> UPDATE 1
ALTER TABLE wallets ADD number serial;
--> ALTER TABLE
COMMIT;
--> COMMIT
SELECT * FROM wallets;
--> id:int4 | balance:int4 | number:int4
--> 1 | 11 | 1
