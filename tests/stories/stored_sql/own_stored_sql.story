=== own_stored_sql
\except postgres: it is about what differs from PostgreSQL
-- An index's entry is the same whoever computes it, and is computed again when its meaning changes.
CREATE FUNCTION day_of(timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT $1::date';
--> CREATE FUNCTION
CREATE TABLE closings (id int PRIMARY KEY, at timestamptz);
--> CREATE TABLE
CREATE UNIQUE INDEX ON closings (day_of(at));
--> CREATE INDEX
INSERT INTO closings VALUES (1, '2024-01-01 20:00+00'), (2, '2024-01-02 10:00+00');
--> INSERT 0 2
SET timezone = 'Asia/Tokyo';
--> SET
SELECT id FROM closings WHERE day_of(at) = '2024-01-02' ORDER BY id;
--> id:int4
--> 1
--> 2
DELETE FROM closings WHERE id = 1;
--> DELETE 1
RESET timezone;
--> RESET
INSERT INTO closings VALUES (3, '2024-01-02 11:00+00');
--> ERROR 23505
INSERT INTO closings VALUES (3, '2024-01-01 11:00+00');
--> INSERT 0 1
CREATE OR REPLACE FUNCTION day_of(timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS $$SELECT date_trunc('month', $1)::date$$;
--> ERROR 23505
CREATE OR REPLACE FUNCTION day_of(timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT $1::date + 1';
--> CREATE FUNCTION
SELECT id FROM closings WHERE day_of(at) = '2024-01-02';
--> id:int4
--> 3
CREATE TABLE forms (owner text);
--> CREATE TABLE
CREATE UNIQUE INDEX ON forms (owner) WHERE forms IS NOT NULL;
--> CREATE INDEX
INSERT INTO forms VALUES ('Ann');
--> INSERT 0 1
ALTER TABLE forms ADD signed date;
--> ALTER TABLE
INSERT INTO forms VALUES ('Ann', '2020-01-01');
--> INSERT 0 1
CREATE TYPE mood AS ENUM ('calm');
--> CREATE TYPE
CREATE FUNCTION label(mood) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT $1::text';
--> CREATE FUNCTION
CREATE TABLE moods (mood mood);
--> CREATE TABLE
CREATE UNIQUE INDEX ON moods (label(mood));
--> CREATE INDEX
INSERT INTO moods VALUES ('calm');
--> INSERT 0 1
ALTER TYPE mood RENAME VALUE 'calm' TO 'serene';
--> ALTER TYPE
INSERT INTO moods VALUES ('serene');
--> ERROR 23505
-- No change may leave an expression that cannot be bound.
CREATE FUNCTION inside(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1';
--> CREATE FUNCTION
CREATE FUNCTION outside(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT inside($1)';
--> CREATE FUNCTION
CREATE TABLE checked (n int CHECK (outside(n) > 0));
--> CREATE TABLE
-- As in a dump.
SET search_path = '';
--> SET
CREATE TABLE public.restored (n int CHECK (public.outside(n) > 0));
--> CREATE TABLE
RESET search_path;
--> RESET
CREATE VIEW listed AS SELECT outside FROM ROWS FROM (outside(1));
--> CREATE VIEW
ALTER FUNCTION outside RENAME TO wrapper;
--> ALTER FUNCTION
SELECT pg_get_viewdef('listed') LIKE '%) outside%' AS is_named;
--> is_named:bool
--> t
CREATE OR REPLACE FUNCTION inside(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN LOOP RETURN $1; END LOOP; END';
--> ERROR 0A000
ALTER FUNCTION inside RENAME TO another;
--> ALTER FUNCTION
INSERT INTO checked VALUES (1);
--> ERROR 42883
ALTER FUNCTION another RENAME TO inside;
--> ALTER FUNCTION
CREATE FUNCTION wide(numeric) RETURNS int LANGUAGE sql AS 'SELECT 1';
--> CREATE FUNCTION
CREATE VIEW widened AS SELECT wide(1);
--> CREATE VIEW
CREATE FUNCTION wide(int) RETURNS int LANGUAGE sql AS 'SELECT 2';
--> ERROR 0A000
CREATE DOMAIN pg_temp.positive AS int;
--> CREATE DOMAIN
CREATE TABLE lasting (n int CHECK (n::positive > 0));
--> ERROR 0A000
CREATE FUNCTION mine(text) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 = current_user';
--> CREATE FUNCTION
CREATE INDEX ON forms (owner) WHERE mine(owner) AND false;
--> ERROR 0A000
-- An index is filled again when a name in its function's body comes back with another meaning.
CREATE FUNCTION inner_key(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1';
--> CREATE FUNCTION
CREATE FUNCTION outer_key(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT inner_key($1)';
--> CREATE FUNCTION
CREATE TABLE keyed (n int);
--> CREATE TABLE
CREATE UNIQUE INDEX ON keyed (outer_key(n));
--> CREATE INDEX
INSERT INTO keyed VALUES (1), (2);
--> INSERT 0 2
DROP FUNCTION inner_key;
--> DROP FUNCTION
BEGIN;
--> BEGIN
DELETE FROM keyed;
--> DELETE 2
ROLLBACK;
--> ROLLBACK
CREATE FUNCTION inner_key(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 0';
--> ERROR 23505
CREATE FUNCTION inner_key(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 10';
--> CREATE FUNCTION
SELECT n FROM keyed WHERE outer_key(n) = 12;
--> n:int4
--> 2
INSERT INTO keyed VALUES (1);
--> ERROR 23505
-- PostgreSQL knows a field of a whole row only by its alias. The table's name for it means the same column for good.
CREATE TABLE pairs (a int, b int);
--> CREATE TABLE
INSERT INTO pairs VALUES (1, 2);
--> INSERT 0 1
CREATE VIEW first_of_pair AS SELECT a FROM (SELECT (z).a FROM pairs z (k)) firsts;
--> CREATE VIEW
ALTER TABLE pairs RENAME a TO c;
--> ALTER TABLE
SELECT a, pg_get_viewdef('first_of_pair') LIKE '%z.k AS a%' AS is_column FROM first_of_pair;
--> a:int4 | is_column:bool
--> 1 | t
-- A row whose entry cannot be computed gets no new one. PostgreSQL's session would go on without the domain's check.
CREATE DOMAIN small AS int;
--> CREATE DOMAIN
CREATE TABLE outgrown (id int PRIMARY KEY, n int);
--> CREATE TABLE
CREATE INDEX ON outgrown ((n::small));
--> CREATE INDEX
INSERT INTO outgrown VALUES (1, 500);
--> INSERT 0 1
ALTER DOMAIN small ADD CHECK (VALUE < 100);
--> ALTER DOMAIN
UPDATE outgrown SET n = 600;
--> ERROR 23514
UPDATE outgrown SET id = 2;
--> ERROR 23514
