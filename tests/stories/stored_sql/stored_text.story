=== stored_text
-- Defaults, checks and views must go on meaning what they meant.
CREATE TABLE moments (at timestamptz DEFAULT '2020-01-01', same text DEFAULT '2020-01-01', word text DEFAULT 'today', day date DEFAULT 'today');
--> CREATE TABLE
SET timezone = 'Asia/Tokyo';
--> SET
INSERT INTO moments DEFAULT VALUES RETURNING at, same, word;
--> at:timestamptz | same:text | word:text
--> 2020-01-01 09:00:00+09 | 2020-01-01 | today
RESET timezone;
--> RESET
CREATE SCHEMA one;
--> CREATE SCHEMA
CREATE SCHEMA two;
--> CREATE SCHEMA
CREATE SEQUENCE one.counter START 100;
--> CREATE SEQUENCE
CREATE SEQUENCE two.counter START 200;
--> CREATE SEQUENCE
CREATE TYPE one.size AS ENUM ('small', 'large');
--> CREATE TYPE
CREATE TYPE two.size AS ENUM ('large', 'small');
--> CREATE TYPE
SET search_path = one;
--> SET
CREATE TABLE two.t (n int DEFAULT nextval('counter'), is_less bool DEFAULT ('small'::size < 'large'::size));
--> CREATE TABLE
CREATE VIEW two.v AS SELECT nextval('counter'), 'small'::size < 'large'::size AS is_less;
--> CREATE VIEW
RESET search_path;
--> RESET
INSERT INTO two.t DEFAULT VALUES RETURNING *;
--> n:int4 | is_less:bool
--> 100 | t
TABLE two.v;
--> nextval:int8 | is_less:bool
--> 101 | t
ALTER TYPE one.size RENAME TO former;
--> ALTER TYPE
ALTER SEQUENCE one.counter RENAME TO tally;
--> ALTER SEQUENCE
ALTER SCHEMA one RENAME TO uno;
--> ALTER SCHEMA
TABLE two.v;
--> nextval:int8 | is_less:bool
--> 102 | t
CREATE SEQUENCE shared START 300;
--> CREATE SEQUENCE
CREATE TABLE two.u (n int DEFAULT nextval('shared'));
--> CREATE TABLE
CREATE SEQUENCE two.shared START 400;
--> CREATE SEQUENCE
INSERT INTO two.u DEFAULT VALUES RETURNING n;
--> n:int4
--> 300
CREATE TABLE grows (a int, b int);
--> CREATE TABLE
INSERT INTO grows VALUES (1, 2);
--> INSERT 0 1
CREATE VIEW whole AS SELECT to_json(grows), grows.* FROM grows;
--> CREATE VIEW
ALTER TABLE grows ADD c int DEFAULT 3;
--> ALTER TABLE
TABLE whole;
--> to_json:json | a:int4 | b:int4
--> {"a":1,"b":2,"c":3} | 1 | 2
CREATE TABLE retyped (day date DEFAULT '2020-01-01 10:00', n int DEFAULT '07', word text DEFAULT '1', gone int);
--> CREATE TABLE
ALTER TABLE retyped ALTER day TYPE timestamp, ALTER n TYPE text;
--> ALTER TABLE
ALTER TABLE retyped ALTER word TYPE int USING word::int;
--> ERROR 42804
ALTER TABLE retyped ALTER word TYPE int USING word::int, ALTER word DROP DEFAULT, ADD gone text, DROP gone;
--> ALTER TABLE
INSERT INTO retyped DEFAULT VALUES RETURNING *;
--> day:timestamp | n:text | word:int4 | gone:text
--> 2020-01-01 00:00:00 | 7 | NULL | NULL
