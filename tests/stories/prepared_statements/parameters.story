=== a_parameter_gets_the_type_that_postgresql_gives_it
-- Fixed (S2): an untyped parameter that is used twice may get a narrower type than in PostgreSQL, so `$1::timestamptz` silently loses its time or its zone.
SET timezone = 'UTC';
--> SET
CREATE TABLE holidays (day date);
--> CREATE TABLE
CREATE TABLE bookings (id int, day date, starts timestamptz);
--> CREATE TABLE
INSERT INTO bookings (starts) SELECT $1::timestamptz WHERE NOT EXISTS (SELECT FROM holidays WHERE day = $1) RETURNING starts::text;
<-- $1 "2024-01-02 15:30+02"
--> starts:text
--> 2024-01-02 13:30:00+00
INSERT INTO bookings (day, starts) VALUES ($1, $1) RETURNING starts::text;
<-- $1 "2024-01-02 15:30+02"
--> ERROR 42P08

=== a_prepared_statement_keeps_its_member_of_an_enum_through_a_rename
-- Fixed (S2): after an enum's label is renamed, a prepared statement that names it fails with 22P02. Once the name is used again, it stores the other member.
CREATE TYPE stage AS ENUM ('new', 'paid');
--> CREATE TYPE
CREATE TABLE orders (id int PRIMARY KEY, stage stage);
--> CREATE TABLE
PREPARE pay AS INSERT INTO orders VALUES ($1, 'paid') RETURNING stage::text;
--> PREPARE
EXECUTE pay(1);
--> stage:text
--> paid
ALTER TYPE stage RENAME VALUE 'paid' TO 'authorized';
--> ALTER TYPE
EXECUTE pay(2);
--> stage:text
--> authorized
ALTER TYPE stage ADD VALUE 'paid';
--> ALTER TYPE
EXECUTE pay(3);
--> stage:text
--> authorized

=== a_real_parameter_is_read_as_postgresql_reads_it
-- Fixed (S5): a storage parameter that is a real in base 16 is rejected, and some are kept that PostgreSQL cannot restore.
CREATE TABLE t (id int);
--> CREATE TABLE
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = '0x1');
--> ALTER TABLE
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = '0X1P-2');
--> ALTER TABLE
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = ' +0x.8 ');
--> ALTER TABLE
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = '0x1.8p1');
--> ALTER TABLE
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = '0x64');
--> ALTER TABLE
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = '0x1.');
--> ALTER TABLE
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = '-0x0');
--> ALTER TABLE
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = '0x0p9999');
--> ALTER TABLE
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = '0e-999');
--> ALTER TABLE
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = '.5');
--> ALTER TABLE
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = '+.5');
--> ALTER TABLE
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = '	5e-1');
--> ALTER TABLE
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = '010');
--> ALTER TABLE
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = '0x');
--> ERROR 22023
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = '0x.');
--> ERROR 22023
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = '0x1p');
--> ERROR 22023
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = '0xp1');
--> ERROR 22023
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = '0x1p1.5');
--> ERROR 22023
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = '0x65');
--> ERROR 22023
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = '-0x1');
--> ERROR 22023
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = '0x+1');
--> ERROR 22023
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = '+-0');
--> ERROR 22023
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = '0x1.2.3');
--> ERROR 22023
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = '0x1p-9999');
--> ERROR 22023
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = '1e-999');
--> ERROR 22023
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = '1e-310');
--> ERROR 22023
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = 'inf');
--> ERROR 22023
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = 'nan');
--> ERROR 22023
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = '');
--> ERROR 22023
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = ' 0.5');
--> ERROR 22023
ALTER TABLE t SET (fillfactor = '0x50.0');
--> ALTER TABLE
ALTER TABLE t SET (fillfactor = '0x5.0p4');
--> ALTER TABLE
ALTER TABLE t SET (fillfactor = '.8e2');
--> ALTER TABLE
ALTER TABLE t SET (fillfactor = '80.');
--> ALTER TABLE
ALTER TABLE t SET (fillfactor = '0x5p4');
--> ERROR 22023
ALTER TABLE t SET (fillfactor = '0x.5p8');
--> ERROR 22023
ALTER TABLE t SET (fillfactor = '+.8e2');
--> ERROR 22023
ALTER TABLE t SET (fillfactor = ' .8e2');
--> ERROR 22023
ALTER TABLE t SET (fillfactor = '80 ');
--> ERROR 22023

=== an_integer_parameter_is_read_as_postgresql_reads_it
-- Fixed (S5): a storage parameter such as `fillfactor = '080'` is kept, so PostgreSQL cannot restore the dump.
CREATE TABLE t (id int);
--> CREATE TABLE
ALTER TABLE t SET (autovacuum_vacuum_insert_threshold = '80');
--> ALTER TABLE
ALTER TABLE t SET (autovacuum_vacuum_insert_threshold = '+80');
--> ALTER TABLE
ALTER TABLE t SET (autovacuum_vacuum_insert_threshold = ' 0x50 ');
--> ALTER TABLE
ALTER TABLE t SET (autovacuum_vacuum_insert_threshold = '+0X50');
--> ALTER TABLE
ALTER TABLE t SET (autovacuum_vacuum_insert_threshold = '0x1e');
--> ALTER TABLE
ALTER TABLE t SET (autovacuum_vacuum_insert_threshold = '00120');
--> ALTER TABLE
ALTER TABLE t SET (autovacuum_vacuum_insert_threshold = '012.5');
--> ALTER TABLE
ALTER TABLE t SET (autovacuum_vacuum_insert_threshold = '1e2');
--> ALTER TABLE
ALTER TABLE t SET (autovacuum_vacuum_insert_threshold = '.8e2');
--> ALTER TABLE
ALTER TABLE t SET (autovacuum_vacuum_insert_threshold = '-1');
--> ALTER TABLE
ALTER TABLE t SET (autovacuum_vacuum_insert_threshold = '-0x1');
--> ALTER TABLE
ALTER TABLE t SET (autovacuum_vacuum_insert_threshold = '-01');
--> ALTER TABLE
ALTER TABLE t SET (autovacuum_vacuum_insert_threshold = '0');
--> ALTER TABLE
ALTER TABLE t SET (autovacuum_vacuum_insert_threshold = '0x7fffffff');
--> ALTER TABLE
ALTER TABLE t SET (autovacuum_vacuum_insert_threshold = '080');
--> ERROR 22023
ALTER TABLE t SET (autovacuum_vacuum_insert_threshold = '080.0');
--> ERROR 22023
ALTER TABLE t SET (autovacuum_vacuum_insert_threshold = '++0x50');
--> ERROR 22023
ALTER TABLE t SET (autovacuum_vacuum_insert_threshold = '0x+50');
--> ERROR 22023
ALTER TABLE t SET (autovacuum_vacuum_insert_threshold = '0+120');
--> ERROR 22023
ALTER TABLE t SET (autovacuum_vacuum_insert_threshold = '--1');
--> ERROR 22023
ALTER TABLE t SET (autovacuum_vacuum_insert_threshold = '0x');
--> ERROR 22023
ALTER TABLE t SET (autovacuum_vacuum_insert_threshold = '');
--> ERROR 22023
ALTER TABLE t SET (autovacuum_vacuum_insert_threshold = '-2');
--> ERROR 22023
ALTER TABLE t SET (autovacuum_vacuum_insert_threshold = '-02');
--> ERROR 22023
ALTER TABLE t SET (autovacuum_vacuum_insert_threshold = '0x80000000');
--> ERROR 22023
ALTER TABLE t SET (autovacuum_vacuum_insert_threshold = '8_0');
--> ERROR 22023
ALTER TABLE t SET (autovacuum_vacuum_insert_threshold = 'nan');
--> ERROR 22023

=== a_prepared_query_leaves_an_index_of_another_time_zone
-- Fixed (S2): after SET timezone, a statement that was prepared before it misses rows, if it reads an index whose function only claims to be immutable.
SET timezone = 'UTC';
--> SET
CREATE FUNCTION day(timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT $1::date';
--> CREATE FUNCTION
CREATE TABLE sales (id int PRIMARY KEY, at timestamptz);
--> CREATE TABLE
CREATE INDEX ON sales (day(at));
--> CREATE INDEX
INSERT INTO sales VALUES (1, '2024-01-01 20:00+00');
--> INSERT 0 1
PREPARE counted AS SELECT count(*) FROM sales WHERE day(at) = '2024-01-02';
--> PREPARE
EXECUTE counted;
--> count:int8
--> 0
SET timezone = 'Asia/Tokyo';
--> SET
SELECT count(*) FROM sales WHERE day(at) = '2024-01-02';
--> count:int8
--> 1
--[postgres]> count:int8
--[postgres]> 0
EXECUTE counted;
--> count:int8
--> 1
--[postgres]> count:int8
--[postgres]> 0
