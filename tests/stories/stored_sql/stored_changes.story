=== stored_changes
-- Stored SQL knows the fields of a table's row type by their places.
CREATE TABLE t (a int, b text);
--> CREATE TABLE
CREATE TABLE u (b int, a int);
--> CREATE TABLE
INSERT INTO t VALUES (1, 'x');
--> INSERT 0 1
INSERT INTO u VALUES (2, 3);
--> INSERT 0 1
CREATE VIEW literal AS SELECT ('(1,x)'::t).a, '(1,x)'::t::text AS whole, ('{"(5,y)"}'::t[])[1].b;
--> CREATE VIEW
CREATE VIEW made AS SELECT (ROW(1, 'x')::t).b, (1, 'x')::t::text AS whole, ROW(1, 2)::text AS plain;
--> CREATE VIEW
CREATE VIEW alike AS SELECT (ROW(1, 'x')::t).a AS first, (ROW(2, 3)::u).a AS second;
--> CREATE VIEW
CREATE VIEW whole AS SELECT (z).a, (z.*).b, (y).a AS other FROM t z LEFT JOIN u y ON true ORDER BY a;
--> CREATE VIEW
CREATE VIEW passed AS SELECT (s.r).a, (s.r).b FROM (SELECT z AS r FROM t z) s;
--> CREATE VIEW
CREATE VIEW chosen AS SELECT (CASE WHEN (y).a > 0 THEN z END).a, (coalesce(NULL, z, ROW(7, 'y')::t)).b, (SELECT q FROM t q).a AS inner_a FROM t z, u y;
--> CREATE VIEW
CREATE VIEW spread AS SELECT (jsonb_populate_record(NULL::t, '{"a": 4, "z": 4}')).*;
--> CREATE VIEW
CREATE TABLE checked (n int CHECK ((ROW(n, 'x')::t).a > 0), m int DEFAULT ('(8,x)'::t).a, CHECK ((checked).m < 9));
--> CREATE TABLE
ALTER TABLE t RENAME a TO z;
--> ALTER TABLE
ALTER TABLE t RENAME b TO a;
--> ALTER TABLE
ALTER TABLE t ADD b date;
--> ALTER TABLE
ALTER TABLE checked RENAME m TO k;
--> ALTER TABLE
TABLE literal;
--> a:int4 | whole:text | b:text
--> 1 | (1,x,) | y
TABLE made;
--> b:text | whole:text | plain:text
--> x | (1,x,) | (1,2)
TABLE alike;
--> first:int4 | second:int4
--> 1 | 3
TABLE whole;
--> a:int4 | b:text | other:int4
--> 1 | x | 3
TABLE passed;
--> a:int4 | b:text
--> 1 | x
TABLE chosen;
--> a:int4 | b:text | inner_a:int4
--> 1 | x | 1
TABLE spread;
--> a:int4 | b:text
--> 4 | 4
INSERT INTO checked VALUES (1) RETURNING *;
--> n:int4 | k:int4
--> 1 | 8
INSERT INTO checked VALUES (0);
--> ERROR 23514
INSERT INTO checked VALUES (1, 9);
--> ERROR 23514
-- What is shown means the same.
DO $$
DECLARE shown text;
BEGIN
  FOREACH shown IN ARRAY ARRAY['literal', 'made', 'alike', 'whole', 'passed', 'chosen', 'spread'] LOOP
    EXECUTE format('CREATE VIEW %I AS %s', shown || '_again', pg_get_viewdef(shown));
  END LOOP;
END $$;
--> DO
TABLE literal_again;
--> a:int4 | whole:text | b:text
--> 1 | (1,x,) | y
TABLE made_again;
--> b:text | whole:text | plain:text
--> x | (1,x,) | (1,2)
TABLE alike_again;
--> first:int4 | second:int4
--> 1 | 3
TABLE whole_again;
--> a:int4 | b:text | other:int4
--> 1 | x | 3
TABLE passed_again;
--> a:int4 | b:text
--> 1 | x
TABLE chosen_again;
--> a:int4 | b:text | inner_a:int4
--> 1 | x | 1
TABLE spread_again;
--> a:int4 | b:text
--> 4 | 4
CREATE TABLE w (a int, b int);
--> CREATE TABLE
CREATE VIEW of_field AS SELECT (NULL::w).b;
--> CREATE VIEW
CREATE VIEW of_literal AS SELECT '(1,2)'::w::text AS whole;
--> CREATE VIEW
ALTER TABLE w DROP b;
--> ERROR 2BP01
ALTER TABLE w DROP a;
--> ALTER TABLE
TABLE of_field;
--> b:int4
--> NULL
ALTER TABLE w DROP b CASCADE;
--> ALTER TABLE
TABLE of_field;
--> ERROR 42P01
-- So does a call in FROM, and so does a star in a row.
CREATE TABLE pair (a int, b int, c int);
--> CREATE TABLE
CREATE VIEW called AS SELECT b, c FROM unnest(ARRAY['(1,2,3)'::pair]);
--> CREATE VIEW
CREATE VIEW aliased AS SELECT y, n FROM unnest(ARRAY['(1,2,3)'::pair]) WITH ORDINALITY r (x, y, z, n);
--> CREATE VIEW
CREATE VIEW shortened AS SELECT (1, 2, 3)::pair::text AS whole;
--> CREATE VIEW
CREATE TABLE single (a int);
--> CREATE TABLE
CREATE VIEW starred AS SELECT ROW(0, (NULL::single).*)::text AS whole;
--> CREATE VIEW
ALTER TABLE single ADD b int;
--> ALTER TABLE
ALTER TABLE pair DROP a;
--> ALTER TABLE
ALTER TABLE pair RENAME b TO a;
--> ALTER TABLE
ALTER TABLE pair RENAME c TO b;
--> ALTER TABLE
ALTER TABLE pair RENAME a TO c;
--> ALTER TABLE
ALTER TABLE pair ADD d int;
--> ALTER TABLE
TABLE called;
--> b:int4 | c:int4
--> 2 | 3
TABLE aliased;
--> y:int4 | n:int8
--> 2 | 1
TABLE shortened;
--> whole:text
--> (2,3,)
TABLE starred;
--> whole:text
--> (0,)
DO $$ BEGIN EXECUTE 'CREATE VIEW called_again AS ' || pg_get_viewdef('called'); END $$;
--> DO
TABLE called_again;
--> b:int4 | c:int4
--> 2 | 3
DO $$ BEGIN EXECUTE 'CREATE VIEW shortened_again AS ' || pg_get_viewdef('shortened'); END $$;
--> DO
TABLE shortened_again;
--> whole:text
--> (2,3,)
-- One literal may be read as several types.
SET timezone = 'UTC';
--> SET
CREATE TYPE mood AS ENUM ('calm', 'wild');
--> CREATE TYPE
CREATE TABLE notes (day date, at timestamptz, label text, mood mood);
--> CREATE TABLE
INSERT INTO notes VALUES ('2020-01-01', '2020-01-02 05:00', '2020-01-03', 'calm');
--> INSERT 0 1
CREATE VIEW found AS SELECT '2020-01-01' IN (day, label) AS a, '2020-01-02 05:00' IN (at, label) AS b, 'calm' NOT IN (label, mood, 'x') AS c,
  '2020-01-02' BETWEEN day AND label AS d, ('2020-01-03', 1) IN ((day, 1), (label, 1)) AS e, 'calm' IN (mood, coalesce(label, 'y')) IS TRUE AS f FROM notes;
--> CREATE VIEW
SET timezone = 'Asia/Tokyo';
--> SET
ALTER TYPE mood RENAME VALUE 'calm' TO 'still';
--> ALTER TYPE
TABLE found;
--> a:bool | b:bool | c:bool | d:bool | e:bool | f:bool
--> t | t | f | t | t | t
DO $$ BEGIN EXECUTE 'CREATE VIEW found_again AS ' || pg_get_viewdef('found'); END $$;
--> DO
TABLE found_again;
--> a:bool | b:bool | c:bool | d:bool | e:bool | f:bool
--> t | t | f | t | t | t
RESET timezone;
--> RESET
-- A name in the body of a function may go, and writes fail until it is back.
CREATE FUNCTION inside(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1';
--> CREATE FUNCTION
CREATE FUNCTION outside(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT inside($1)';
--> CREATE FUNCTION
CREATE DOMAIN positive AS int CHECK (outside(VALUE) > 0);
--> CREATE DOMAIN
CREATE TABLE seats (n int CHECK (outside(n) > 0), p positive);
--> CREATE TABLE
CREATE UNIQUE INDEX ON seats (outside(n));
--> CREATE INDEX
--[postgres18]> ERROR 42883
INSERT INTO seats VALUES (1, 1);
--> INSERT 0 1
DROP FUNCTION inside;
--> DROP FUNCTION
INSERT INTO seats VALUES (2, 1);
--> ERROR 42883
SELECT n FROM seats;
--> n:int4
--> 1
ALTER TABLE seats ADD note text;
--> ALTER TABLE
CREATE FUNCTION inside(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1';
--> CREATE FUNCTION
INSERT INTO seats VALUES (1, 1);
--> ERROR 23505
--[postgres18]> INSERT 0 1
INSERT INTO seats VALUES (2, 1);
--> INSERT 0 1
ALTER FUNCTION inside RENAME TO elsewhere;
--> ALTER FUNCTION
ALTER FUNCTION elsewhere RENAME TO inside;
--> ALTER FUNCTION
SELECT n FROM seats WHERE outside(n) = 2;
--> n:int4
--> 2
-- A type hides no relation, and a sequence or an index no type.
CREATE SCHEMA shop;
--> CREATE SCHEMA
CREATE TABLE shop.status (n int);
--> CREATE TABLE
CREATE TYPE status AS ENUM ('open');
--> CREATE TYPE
CREATE SEQUENCE size;
--> CREATE SEQUENCE
CREATE TYPE shop.size AS ENUM ('small');
--> CREATE TYPE
SET search_path = public, shop;
--> SET
INSERT INTO status VALUES (1);
--> INSERT 0 1
CREATE VIEW statuses AS SELECT n, 'open'::status AS now, 'small'::size AS size, nextval('size') AS next FROM status;
--> CREATE VIEW
TABLE statuses;
--> n:int4 | now:enum | size:enum | next:int8
--> 1 | open | small | 1
SELECT 'status'::regclass::text AS relation, 'size'::regtype::text AS type, pg_table_is_visible('shop.status'::regclass) AS visible;
--> relation:text | type:text | visible:bool
--> status | size | t
CREATE INDEX ON status (n);
--> CREATE INDEX
DROP TABLE status CASCADE;
--> DROP TABLE
DROP TABLE status;
--> ERROR 42P01
DROP TYPE size;
--> DROP TYPE
DROP TYPE size;
--> ERROR 42704
RESET search_path;
--> RESET
-- A write needs the right only to the functions that it calls.
CREATE ROLE stored_clerk;
--> CREATE ROLE
GRANT stored_clerk TO CURRENT_USER;
--> GRANT ROLE
CREATE FUNCTION fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * 2';
--> CREATE FUNCTION
REVOKE EXECUTE ON FUNCTION fee FROM PUBLIC;
--> REVOKE
CREATE TABLE orders (id int PRIMARY KEY, fee int DEFAULT fee(1));
--> CREATE TABLE
CREATE TABLE prices (price int, note text, fee int GENERATED ALWAYS AS (fee(price)) STORED);
--> CREATE TABLE
INSERT INTO prices VALUES (1);
--> INSERT 0 1
GRANT ALL ON orders, prices TO stored_clerk;
--> GRANT
SET ROLE stored_clerk;
--> SET
INSERT INTO orders VALUES (1, 5), (2, 5);
--> INSERT 0 2
INSERT INTO orders SELECT 3, 5;
--> INSERT 0 1
INSERT INTO orders VALUES (4, 5), (5, DEFAULT);
--> ERROR 42501
INSERT INTO orders SELECT 4;
--> ERROR 42501
MERGE INTO orders USING (SELECT 4 AS id) s ON s.id = orders.id WHEN NOT MATCHED THEN INSERT VALUES (s.id, 5);
--> MERGE 1
MERGE INTO prices USING (SELECT) s ON true WHEN MATCHED THEN UPDATE SET price = 2;
--> ERROR 42501
INSERT INTO prices VALUES (2);
--> ERROR 42501
DELETE FROM prices;
--> DELETE 1
RESET ROLE;
--> RESET
DROP TABLE orders, prices;
--> DROP TABLE
DROP ROLE stored_clerk;
--> DROP ROLE
-- A view depends on the columns that it takes from a call in FROM, and on no others.
CREATE TABLE parcels (a int, b int, c int, d int);
--> CREATE TABLE
CREATE VIEW by_alias AS SELECT n, a FROM ROWS FROM (generate_series(7, 7), jsonb_populate_record(NULL::parcels, '{"a": 1, "b": 2}')) p (n, b, a);
--> CREATE VIEW
CREATE VIEW by_name AS SELECT d FROM jsonb_populate_record(NULL::parcels, '{"d": 4}');
--> CREATE VIEW
ALTER TABLE parcels DROP a;
--> ALTER TABLE
ALTER TABLE parcels DROP b;
--> ERROR 2BP01
ALTER TABLE parcels DROP c;
--> ALTER TABLE
ALTER TABLE parcels RENAME d TO e;
--> ALTER TABLE
ALTER TABLE parcels ALTER e TYPE text;
--> ERROR 0A000
DO $$ BEGIN EXECUTE 'CREATE VIEW copied AS ' || pg_get_viewdef('by_alias'); END $$;
--> DO
SELECT * FROM by_alias, by_name, copied;
--> n:int4 | a:int4 | d:int4 | n:int4 | a:int4
--> 7 | 2 | NULL | 7 | 2
ALTER TABLE parcels DROP b CASCADE;
--> ALTER TABLE
TABLE by_alias;
--> ERROR 42P01
TABLE by_name;
--> d:int4
--> NULL
