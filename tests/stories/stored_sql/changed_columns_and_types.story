=== a_stored_pattern_ignores_case_once_its_column_is_citext
-- Fixed (S2): after ALTER COLUMN … TYPE citext, LIKE and ~ in a check or an index's predicate still heed case, so rows get in that the check or the unique index forbids.
CREATE EXTENSION citext;
--> CREATE EXTENSION
CREATE TABLE fans (mail text CHECK (mail NOT LIKE 'admin@%') CHECK (mail !~ '^root@'), team int);
--> CREATE TABLE
CREATE UNIQUE INDEX ON fans (team) WHERE mail LIKE 'lead@%';
--> CREATE INDEX
ALTER TABLE fans ALTER mail TYPE citext;
--> ALTER TABLE
INSERT INTO fans VALUES ('ADMIN@example.com');
--> ERROR 23514
INSERT INTO fans VALUES ('ROOT@example.com');
--> ERROR 23514
INSERT INTO fans VALUES ('lead@example.com', 1), ('LEAD@example.org', 1);
--> ERROR 23505

=== stored_sql_means_what_was_written
-- Fixed (S2): a view, a generated column, a default, a check or a function's body silently computes something else than was written, and wrong values are stored.
CREATE TABLE t (name text, price int);
--> CREATE TABLE
INSERT INTO t VALUES ('hello', 5);
--> INSERT 0 1
CREATE FUNCTION fee("basePrice" int, "Rate" int = 1, rate int = 100) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * $2 + $3';
--> CREATE FUNCTION
CREATE FUNCTION span("from" int, "to" int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $2 - $1';
--> CREATE FUNCTION
BEGIN; CREATE VIEW v AS SELECT name::pg_catalog.bpchar FROM t; TABLE v;
--> BEGIN
--> CREATE VIEW
--> name:bpchar
--> hello
ROLLBACK;
--> ROLLBACK
SELECT name::pg_catalog.bpchar FROM t;
--> name:bpchar
--> hello
BEGIN; CREATE VIEW v AS SELECT fee(price, "Rate" => 3) FROM t; TABLE v;
--> BEGIN
--> CREATE VIEW
--> fee:int4
--> 115
ROLLBACK;
--> ROLLBACK
SELECT fee(price, "Rate" => 3) FROM t;
--> fee:int4
--> 115
BEGIN; CREATE VIEW v AS SELECT fee("basePrice" => price) FROM t; TABLE v;
--> BEGIN
--> CREATE VIEW
--> fee:int4
--> 105
ROLLBACK;
--> ROLLBACK
SELECT fee("basePrice" => price) FROM t;
--> fee:int4
--> 105
BEGIN; CREATE VIEW v AS SELECT span("from" => 1, "to" => price) FROM t; TABLE v;
--> BEGIN
--> CREATE VIEW
--> span:int4
--> 4
ROLLBACK;
--> ROLLBACK
SELECT span("from" => 1, "to" => price) FROM t;
--> span:int4
--> 4
BEGIN; CREATE VIEW v AS SELECT sum(price) OVER ("byName" ORDER BY price) FROM t WINDOW "byName" AS (PARTITION BY name); TABLE v;
--> BEGIN
--> CREATE VIEW
--> sum:int8
--> 5
ROLLBACK;
--> ROLLBACK
SELECT sum(price) OVER ("byName" ORDER BY price) FROM t WINDOW "byName" AS (PARTITION BY name);
--> sum:int8
--> 5
BEGIN; CREATE VIEW v AS SELECT "Both".name FROM t JOIN t AS other USING (name) AS "Both"; TABLE v;
--> BEGIN
--> CREATE VIEW
--> name:text
--> hello
ROLLBACK;
--> ROLLBACK
SELECT "Both".name FROM t JOIN t AS other USING (name) AS "Both";
--> name:text
--> hello
BEGIN; CREATE TABLE u (name text, price int, v text GENERATED ALWAYS AS (name::pg_catalog.bpchar) STORED); INSERT INTO u TABLE t; SELECT v FROM u;
--> BEGIN
--> CREATE TABLE
--> INSERT 0 1
--> v:text
--> hello
ROLLBACK;
--> ROLLBACK
BEGIN; CREATE TABLE u (name text, price int, v int DEFAULT fee(5, "Rate" => 3)); INSERT INTO u TABLE t; SELECT v FROM u;
--> BEGIN
--> CREATE TABLE
--> INSERT 0 1
--> v:int4
--> 115
ROLLBACK;
--> ROLLBACK
BEGIN; CREATE TABLE u (name text, price int, v int CHECK (name::pg_catalog.bpchar <> 'hello')); INSERT INTO u TABLE t; SELECT v FROM u;
--> ERROR 23514
ROLLBACK;
--> ROLLBACK
BEGIN; CREATE FUNCTION f(x text) RETURNS text RETURN x::pg_catalog.bpchar; SELECT f('hello');
--> BEGIN
--> CREATE FUNCTION
--> f:text
--> hello
ROLLBACK;
--> ROLLBACK

=== a_check_on_text_keeps_its_meaning_when_the_column_becomes_citext
-- Fixed (S2): a check or an index's predicate on a text column comes to ignore case once the column is changed to `citext`.
CREATE EXTENSION citext;
--> CREATE EXTENSION
CREATE TABLE orders (state text CHECK (state IN ('new', 'paid')), seat int, kind text);
--> CREATE TABLE
CREATE UNIQUE INDEX ON orders (seat) WHERE kind = 'a';
--> CREATE INDEX
INSERT INTO orders VALUES ('new', 1, 'a');
--> INSERT 0 1
ALTER TABLE orders ALTER state TYPE citext, ALTER kind TYPE citext;
--> ALTER TABLE
INSERT INTO orders VALUES ('NEW', 2, 'a');
--> ERROR 23514
INSERT INTO orders VALUES ('new', 1, 'A');
--> INSERT 0 1

=== a_default_follows_a_wider_precision_as_in_postgresql
-- Fixed (S2): after a `timestamptz(0)`, `time(0)` or `interval(0)` column is widened, its default stores another value than in PostgreSQL.
SET timezone = 'UTC';
--> SET
DROP TABLE IF EXISTS t;
--> DROP TABLE
CREATE TABLE t (x numeric(5,1) DEFAULT '1.26');
--> CREATE TABLE
ALTER TABLE t ALTER x TYPE numeric(6,2);
--> ALTER TABLE
INSERT INTO t DEFAULT VALUES RETURNING x::text;
--> x:text
--> 1.26
DROP TABLE IF EXISTS t;
--> DROP TABLE
CREATE TABLE t (x timestamptz(0) DEFAULT '2030-12-31 23:59:59.999');
--> CREATE TABLE
ALTER TABLE t ALTER x TYPE timestamptz;
--> ALTER TABLE
INSERT INTO t DEFAULT VALUES RETURNING x::text;
--> x:text
--> 2030-12-31 23:59:59.999+00
DROP TABLE IF EXISTS t;
--> DROP TABLE
CREATE TABLE t (x time(0) DEFAULT '10:00:00.6');
--> CREATE TABLE
ALTER TABLE t ALTER x TYPE time;
--> ALTER TABLE
INSERT INTO t DEFAULT VALUES RETURNING x::text;
--> x:text
--> 10:00:00.6
DROP TABLE IF EXISTS t;
--> DROP TABLE
CREATE TABLE t (x interval(0) DEFAULT '1.6 s');
--> CREATE TABLE
ALTER TABLE t ALTER x TYPE interval;
--> ALTER TABLE
INSERT INTO t DEFAULT VALUES RETURNING x::text;
--> x:text
--> 00:00:02

=== a_field_of_a_whole_row_goes_by_its_alias
-- Fixed (S2): in SELECT (z).b FROM t z (b, a), the field is the table's b and not the column of that alias. A view of it changes its meaning, or is refused.
CREATE TABLE t (a int, b int);
--> CREATE TABLE
INSERT INTO t VALUES (1, 2);
--> INSERT 0 1
SELECT (z).b FROM t z (b, a);
--> b:int4
--> 1
SELECT (z).k FROM t z (k);
--> k:int4
--> 1
CREATE VIEW v AS SELECT (z).b FROM t z (b, a); TABLE v;
--> CREATE VIEW
--> b:int4
--> 1

=== a_list_keeps_its_meaning_when_its_column_leaves_or_becomes_char
-- Fixed (S2): after `ALTER COLUMN … TYPE` from or to `char(n)`, an `IN` list treats trailing spaces otherwise, so a unique index admits duplicates.
CREATE TABLE carts (fan int, state char(4));
--> CREATE TABLE
CREATE UNIQUE INDEX ON carts (fan) WHERE state IN ('new ', 'held');
--> CREATE INDEX
CREATE TABLE holds (fan int, state char(4));
--> CREATE TABLE
CREATE UNIQUE INDEX ON holds (fan) WHERE state IN ('new', 'held');
--> CREATE INDEX
CREATE TABLE codes (state text CHECK (state IN ('new ', 'held')));
--> CREATE TABLE
ALTER TABLE carts ALTER state TYPE varchar;
--> ALTER TABLE
ALTER TABLE holds ALTER state TYPE varchar;
--> ALTER TABLE
ALTER TABLE codes ALTER state TYPE char(4);
--> ALTER TABLE
INSERT INTO carts VALUES (1, 'new '), (1, 'new ');
--> ERROR 23505
INSERT INTO holds VALUES (1, 'new'), (1, 'new ');
--> ERROR 23505
INSERT INTO codes VALUES ('new');
--> ERROR 23514

=== a_quoted_literal_keeps_its_type_when_its_column_gets_another
-- Fixed (S2): after `ALTER COLUMN … TYPE`, quoted literals in checks and partial indexes are read as the new type, so a unique index admits duplicates.
CREATE TABLE holds (seat int, active bool);
--> CREATE TABLE
CREATE UNIQUE INDEX ON holds (seat) WHERE active = 't';
--> CREATE INDEX
INSERT INTO holds VALUES (1, true);
--> INSERT 0 1
CREATE TABLE carts (fan int, state char(6));
--> CREATE TABLE
CREATE UNIQUE INDEX ON carts (fan) WHERE state = 'new   ';
--> CREATE INDEX
INSERT INTO carts VALUES (1, 'new');
--> INSERT 0 1
CREATE TABLE venues (zip int CHECK (zip BETWEEN '1000' AND '99999'));
--> CREATE TABLE
ALTER TABLE holds ALTER active TYPE text;
--> ERROR 42883
ALTER TABLE carts ALTER state TYPE text;
--> ALTER TABLE
ALTER TABLE venues ALTER zip TYPE text;
--> ERROR 42883
INSERT INTO holds TABLE holds;
--> ERROR 23505
INSERT INTO carts TABLE carts;
--> ERROR 23505
INSERT INTO venues VALUES ('5');
--> ERROR 23514

=== a_similar_to_check_ignores_case_once_its_column_is_citext
-- Fixed (S2): After `ALTER … TYPE citext`, `CHECK (mail NOT SIMILAR TO 'admin@%')` lets 'ADMIN@…' in.
CREATE EXTENSION citext;
--> CREATE EXTENSION
CREATE TABLE fans (mail text CHECK (mail NOT SIMILAR TO 'admin@%'));
--> CREATE TABLE
ALTER TABLE fans ALTER mail TYPE citext;
--> ALTER TABLE
SELECT 'ADMIN@x'::citext SIMILAR TO 'admin@%';
--> ?column?:bool
--> t
INSERT INTO fans VALUES ('ADMIN@x');
--> ERROR 23514

=== a_table_can_change_under_any_use_of_its_row_type
-- Fixed (S5): a change of a table is refused with 0A000 if a view casts a subquery's row to its row type. Drop the view, and make it again.
DROP TABLE IF EXISTS t CASCADE;
--> DROP TABLE
CREATE TABLE t (a int, b int);
--> CREATE TABLE
CREATE VIEW v AS SELECT (s::t)::text FROM (SELECT 1, 2) s;
--> CREATE VIEW
ALTER TABLE t ADD c int;
--> ALTER TABLE

=== a_tables_own_expression_may_cast_its_whole_row
-- Fixed (S5): a trigger's condition or a check is rejected if it casts an expression over the whole row to a composite type.
CREATE TABLE t (id int, v varchar);
--> CREATE TABLE
INSERT INTO t VALUES (1, 'a'), (2, 'b');
--> INSERT 0 2
CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RETURN NULL; END$$;
--> CREATE FUNCTION
CREATE OR REPLACE TRIGGER skips BEFORE UPDATE ON t FOR EACH ROW WHEN ((coalesce(NEW, OLD)::t).id = 1) EXECUTE FUNCTION skip();
--> CREATE TRIGGER
UPDATE t SET v = 'c';
--> UPDATE 1
CREATE OR REPLACE TRIGGER skips BEFORE UPDATE ON t FOR EACH ROW WHEN (((CASE WHEN true THEN NEW.* ELSE OLD.* END)::t).id = 1) EXECUTE FUNCTION skip();
--> CREATE TRIGGER
UPDATE t SET v = 'c';
--> UPDATE 1
CREATE OR REPLACE TRIGGER skips BEFORE UPDATE ON t FOR EACH ROW WHEN ((((ARRAY[NEW] || OLD)::t[])[1]).id = 1) EXECUTE FUNCTION skip();
--> CREATE TRIGGER
UPDATE t SET v = 'c';
--> UPDATE 1
ALTER TABLE t ADD CHECK ((coalesce(t, t)::t).id > 0);
--> ALTER TABLE
INSERT INTO t VALUES (0, 'd');
--> ERROR 23514

=== a_type_hides_no_table_that_is_later_on_the_search_path
-- Fixed (S5): An enum or a domain hides a table of the same name in a later schema of the search path, so statements on that table fail.
CREATE SCHEMA shop;
--> CREATE SCHEMA
CREATE TABLE shop.status (n int);
--> CREATE TABLE
CREATE TYPE status AS ENUM ('open');
--> CREATE TYPE
SET search_path = public, shop;
--> SET
SELECT count(*) FROM status;
--> count:int8
--> 0
ALTER TABLE status ADD note text;
--> ALTER TABLE

=== renaming_a_column_leaves_fields_of_the_same_name_alone
-- Fixed (S1): RENAME COLUMN also renames a composite's field of that name in checks and indexes, which then use another field.
SET enable_seqscan = off;
--> SET
CREATE TYPE place AS (zip int, code int);
--> CREATE TYPE
CREATE TABLE t (id int PRIMARY KEY, address place CHECK ((address).zip > 0), zip int);
--> CREATE TABLE
CREATE INDEX ON t (((address).zip));
--> CREATE INDEX
INSERT INTO t VALUES (1, ROW(10, 20), 0);
--> INSERT 0 1
ALTER TABLE t RENAME zip TO code;
--> ALTER TABLE
SELECT count(*) FROM t WHERE (address).code = 20;
--> count:int8
--> 1
SELECT count(*) FROM t WHERE (address).code = 10;
--> count:int8
--> 0
INSERT INTO t VALUES (2, ROW(-1, 1), 0);
--> ERROR 23514

=== renaming_a_column_leaves_literals_and_keywords_alone
-- Fixed (S1): RENAME COLUMN of a column called "2024", "user" or "true" rewrites that number or keyword in checks, indexes and generated columns.
CREATE TABLE report (id int PRIMARY KEY, "2024" int, year int, age int GENERATED ALWAYS AS (year - 2024) STORED);
--> CREATE TABLE
ALTER TABLE report RENAME "2024" TO sales_2024;
--> ALTER TABLE
INSERT INTO report VALUES (1, 500, 2030) RETURNING age;
--> age:int4
--> 6
CREATE TABLE answers (id int PRIMARY KEY, "0" int, score int CHECK (score >= 0));
--> CREATE TABLE
ALTER TABLE answers RENAME "0" TO first;
--> ALTER TABLE
INSERT INTO answers VALUES (1, -9, -5);
--> ERROR 23514
CREATE TABLE votes (id int PRIMARY KEY, "true" bool, counts bool, voter text);
--> CREATE TABLE
CREATE UNIQUE INDEX ON votes (voter) WHERE counts = true;
--> CREATE INDEX
ALTER TABLE votes RENAME "true" TO agrees;
--> ALTER TABLE
INSERT INTO votes VALUES (1, true, true, 'ann');
--> INSERT 0 1
INSERT INTO votes VALUES (2, false, true, 'ann');
--> ERROR 23505
CREATE TABLE grants (id int PRIMARY KEY, "user" text, approver text CHECK (approver <> user));
--> CREATE TABLE
ALTER TABLE grants RENAME "user" TO holder;
--> ALTER TABLE
INSERT INTO grants VALUES (1, 'ann', current_user);
--> ERROR 23514

=== temporary_objects_of_another_session_block_no_change_of_schema
-- Fixed (S5): Another session's temporary table or view makes ALTER TABLE, TRUNCATE, CREATE INDEX and others fail, for as long as it is connected.
[b] \connect
[a] CREATE TABLE seats (id int);
--> CREATE TABLE
[a] CREATE DOMAIN cents AS int;
--> CREATE DOMAIN
[a] CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 1';
--> CREATE FUNCTION
[b] CREATE FUNCTION pg_temp.one() RETURNS int LANGUAGE sql AS 'SELECT 1';
--> CREATE FUNCTION
[b] CREATE TEMP VIEW mine AS SELECT id, pg_temp.one() FROM seats;
--> CREATE VIEW
[b] CREATE TEMP TABLE basket (id serial, price cents DEFAULT fee());
--> CREATE TABLE
[a] ALTER TABLE seats ADD sold bool;
--> ALTER TABLE
[a] CREATE INDEX ON seats (id);
--> CREATE INDEX
[a] TRUNCATE seats;
--> TRUNCATE TABLE
[a] ALTER DOMAIN cents SET DEFAULT 0;
--> ALTER DOMAIN
[a] CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 2';
--> CREATE FUNCTION
