=== a_few_rare_values_have_postgresqls_type_and_length
-- Fixed (S2): an empty `"char"` that is cast to `char(n)` is padded, an aggregate of a domain has the base type, and an access list has the type `text[]`. PostgreSQL gives another value or type.
CREATE DOMAIN price AS int;
--> CREATE DOMAIN
CREATE TABLE seats (cost price);
--> CREATE TABLE
CREATE TABLE summary AS SELECT mode() WITHIN GROUP (ORDER BY cost) AS usual FROM seats;
--> SELECT 1
SELECT concat('[', ''::"char"::char(3), ']');
--> concat:text
--> []
SELECT atttypid::regtype::text FROM pg_attribute WHERE attrelid = 'summary'::regclass AND attname = 'usual';
--> atttypid:text
--> price
SELECT pg_typeof(relacl)::text FROM pg_class WHERE relname = 'seats';
--> pg_typeof:text
--> aclitem[]

=== admitted_small_differences_are_mended_or_refused
-- Fixed (S2): small answers that the documents admit to differ from PostgreSQL's, silently. Each should be PostgreSQL's, or 0A000.
[setup] CREATE DATABASE english LOCALE_PROVIDER icu ICU_LOCALE 'en' TEMPLATE template0;
--> CREATE DATABASE
[setup] \disconnect
[a] \connect database=english
[a] CREATE TABLE t (id int); INSERT INTO t VALUES (1);
--> CREATE TABLE
--> INSERT 0 1
[a] CREATE VIEW v AS TABLE t;
--> CREATE VIEW
[a] CREATE FUNCTION all_t() RETURNS SETOF t LANGUAGE sql AS 'TABLE t';
--> CREATE FUNCTION
[a] SET timezone = 'UTC'; PREPARE p AS SELECT extract(epoch FROM '2020-01-01'::timestamptz)::bigint FROM t;
--> SET
--> PREPARE
[a] SET timezone = 'Asia/Tokyo'; ALTER TABLE t ADD other int;
--> SET
--> ALTER TABLE
[a] SELECT x = y FROM (SELECT ROW(0) x, ROW(date '2000-01-01') y OFFSET 0) s;
--> ERROR 0A000
--[postgres]> ERROR 42804
[a] SELECT count(*) FROM (SELECT ROW(0) UNION SELECT ROW(date '2000-01-01')) s;
--> ERROR 0A000
--[postgres]> ERROR 42804
[a] SELECT '"a"'::jsonb < '"B"';
--> ?column?:bool
--> t
[a] EXECUTE p;
--> extract:int8
--> 1577804400
[a] SELECT is_updatable FROM information_schema.views WHERE table_name = 'v';
--> is_updatable:varchar
--> YES
[a] SELECT prorettype::regtype::text FROM pg_proc WHERE proname = 'all_t';
--> prorettype:text
--> t
[a] CREATE TABLE m AS SELECT x || y FROM (SELECT 'a' COLLATE "C" x, 'b' COLLATE "en-x-icu" y) s;
--> ERROR 42P22

=== ambiguous_fields_and_locks_on_missing_rows_are_rejected
-- Fixed (S5): a few statements that PostgreSQL rejects are run, such as those with an ambiguous or hidden field, a malformed name in a string, or a lock on the nullable side of a join. One locking subquery that it runs is refused.
CREATE TABLE ab (id int PRIMARY KEY, n int, name varchar(9));
--> CREATE TABLE
CREATE TABLE cd (id int PRIMARY KEY, m int);
--> CREATE TABLE
INSERT INTO ab VALUES (1, 1, 'a');
--> INSERT 0 1
SELECT (s).n FROM (SELECT 1 AS n, 2 AS n) s;
--> ERROR 42702
SELECT (t).id FROM ab t (other);
--> ERROR 42703
SELECT '"a"b'::regclass::text;
--> ERROR 42602
SELECT ab.id FROM ab LEFT JOIN cd USING (id) WHERE coalesce(m, 0) = 0 FOR UPDATE;
--> ERROR 0A000
SELECT count(*) FROM (SELECT m FROM ab LEFT JOIN cd USING (id) FOR UPDATE) s WHERE m = 1;
--> count:int8
--> 0
SELECT n + 1::bigint FROM ab GROUP BY n::bigint;
--> ERROR 42803
WITH RECURSIVE r (x) AS (SELECT interval '1' day UNION SELECT x + interval '0' FROM r) SELECT count(*) FROM r;
--> ERROR 42804

=== doubtful_names_and_locks_are_judged_as_in_postgresql
-- Fixed (S5): a loop's body may alter a table that a set-returning SQL function in the loop's query reads. PostgreSQL fails with 55006 while that function has not ended.
CREATE TABLE ab (id int PRIMARY KEY, n int, name varchar(9));
--> CREATE TABLE
CREATE TABLE cd (id int PRIMARY KEY, m int);
--> CREATE TABLE
INSERT INTO ab VALUES (1, 1, 'a');
--> INSERT 0 1
CREATE FUNCTION ids() RETURNS SETOF int STABLE LANGUAGE sql AS 'SELECT id FROM ab';
--> CREATE FUNCTION
DO 'DECLARE r record; BEGIN FOR r IN SELECT ids() LOOP ALTER TABLE ab ADD more int; END LOOP; END';
--> ERROR 55006

=== more_statements_that_postgresql_rejects_are_rejected
-- Fixed (S5): a few statements that PostgreSQL 15 rejects are run: an enum's label in the transaction that added it, TRUNCATE of a loop's own table, and grouping unlike records from a function.
CREATE TYPE mood AS ENUM ('calm');
--> CREATE TYPE
CREATE TABLE seats AS SELECT 1 AS n;
--> SELECT 1
CREATE FUNCTION any_row(n int) RETURNS record LANGUAGE plpgsql AS $$ BEGIN IF n = 0 THEN RETURN ROW(0); END IF; RETURN ROW(date '2000-01-01'); END $$;
--> CREATE FUNCTION
ALTER TYPE mood ADD VALUE 'glad'; SELECT 'glad'::mood;
--> ERROR 55P04
DO 'DECLARE r record; BEGIN FOR r IN TABLE seats LOOP TRUNCATE seats; END LOOP; END';
--> ERROR 55006
SELECT count(DISTINCT any_row(n)) FROM generate_series(0, 1) n;
--> ERROR 42804

=== names_that_postgresql_rejects_are_rejected
-- Fixed (S5): a MERGE of two tables of one name in different schemas, and a check that gives its own table a wrong schema, are run although PostgreSQL rejects them.
CREATE SCHEMA live;
--> CREATE SCHEMA
CREATE SCHEMA old;
--> CREATE SCHEMA
CREATE TABLE live.seats (n int);
--> CREATE TABLE
CREATE TABLE old.seats (n int);
--> CREATE TABLE
MERGE INTO live.seats USING old.seats ON live.seats.n = old.seats.n WHEN MATCHED THEN DELETE;
--> ERROR 42712
CREATE TABLE live.prices (n int CHECK (old.prices.n > 0));
--> ERROR 42P01

=== rare_statements_get_an_answer_or_a_refusal
-- Fixed (S5): some rare statements that PostgreSQL answers fail with another code than 0A000, such as those with a date beyond all timestamps or an infinite frame. None gives a wrong value.
CREATE TABLE t (a int, b int);
--> CREATE TABLE
CREATE UNIQUE INDEX ON t (a) WHERE b > 0;
--> CREATE INDEX
SELECT date '3000000-01-01' > timestamp '2000-01-01';
--> ?column?:bool
--> t
SELECT count(*) OVER (ORDER BY n RANGE BETWEEN 'Infinity' PRECEDING AND 'Infinity' FOLLOWING) FROM (SELECT 'Infinity'::float8) s (n);
--> count:int8
--> 1
SELECT count(*) OVER (ORDER BY n RANGE BETWEEN CURRENT ROW AND 2 FOLLOWING) FROM (SELECT 9223372036854775807) s (n);
--> count:int8
--> 1
SELECT bit_or(B'01')::text;
--> bit_or:text
--> 01
SELECT '10.001.0.1'::inet::text;
--> text:text
--> 10.1.0.1/32
SELECT '7'::xid8::xid::text;
--> text:text
--> 7
SELECT 1::information_schema.cardinal_number;
--> ERROR 0A000
--[postgres]> cardinal_number:int4
--[postgres]> 1
SELECT jsonb '1' @? '$missing';
--> ?column?:bool
--> t
--[postgres18]> ERROR 42704
INSERT INTO t VALUES (1, 9) ON CONFLICT (a) WHERE b > 5 DO NOTHING;
--> INSERT 0 1
SELECT count(*) FROM (SELECT 1) x, ((SELECT 1) x CROSS JOIN (SELECT 1) y) j;
--> count:int8
--> 1
