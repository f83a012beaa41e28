=== judged_definitions
-- A replaced view keeps its columns' domains.
CREATE DOMAIN amount AS int;
--> CREATE DOMAIN
CREATE DOMAIN other AS int;
--> CREATE DOMAIN
CREATE TABLE orders (id int, total amount, seats int[], term text);
--> CREATE TABLE
CREATE VIEW totals AS SELECT total, id FROM orders;
--> CREATE VIEW
CREATE OR REPLACE VIEW totals AS SELECT id AS total, id FROM orders;
--> ERROR 42P16
CREATE OR REPLACE VIEW totals AS SELECT total + 1 AS total, id FROM orders;
--> ERROR 42P16
CREATE OR REPLACE VIEW totals AS SELECT total::other, id FROM orders;
--> ERROR 42P16
CREATE OR REPLACE VIEW totals AS SELECT total, total AS id FROM orders;
--> ERROR 42P16
CREATE OR REPLACE VIEW totals AS SELECT NULL::amount AS total, NULL::int AS id;
--> CREATE VIEW
CREATE OR REPLACE VIEW totals AS SELECT lag(total) OVER () AS total, id FROM orders;
--> CREATE VIEW
CREATE OR REPLACE VIEW totals AS SELECT (array_agg(total))[1] AS total, max(total) AS id FROM orders;
--> CREATE VIEW
CREATE OR REPLACE VIEW totals AS SELECT total, total::int AS id FROM orders;
--> CREATE VIEW
-- The text of an array or an interval is not immutable.
CREATE INDEX ON orders ((seats::text));
--> ERROR 42P17
CREATE INDEX ON orders ((term::int[]));
--> ERROR 42P17
CREATE INDEX ON orders (id) WHERE term::interval > '1 day';
--> ERROR 42P17
ALTER TABLE orders ADD shown text GENERATED ALWAYS AS (seats::text) STORED;
--> ERROR 42P17
CREATE INDEX ON orders ((seats::text[]));
--> CREATE INDEX
CREATE INDEX ON orders (id) WHERE seats <> '{}'::int[];
--> CREATE INDEX
CREATE FUNCTION shown(int[]) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT $1::text';
--> CREATE FUNCTION
CREATE INDEX ON orders (shown(seats));
--> CREATE INDEX
-- A table's whole row has its type.
CREATE TABLE t (id int, v text);
--> CREATE TABLE
CREATE UNIQUE INDEX ON t (id) WHERE t = ANY (ARRAY[ROW(2, 'b')::t, ROW(1, 'a')::t]);
--> CREATE INDEX
INSERT INTO t VALUES (1, 'a'), (1, 'b'), (1, 'b');
--> INSERT 0 3
INSERT INTO t VALUES (1, 'a');
--> ERROR 23505
ALTER TABLE t ADD CHECK ((coalesce(t, ROW(1, 'a'))::t).id > 0);
--> ERROR 42804
ALTER TABLE t ADD CHECK ((coalesce(t, ROW(1, 'a')::t)).id > 0);
--> ALTER TABLE
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = '0x1p-1074');
--> ALTER TABLE
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = '0x3p-1075');
--> ERROR 22023
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = '1e-320');
--> ERROR 22023
-- A column takes with it what names it as a field.
CREATE TABLE pair (x int, y int);
--> CREATE TABLE
CREATE TABLE checked (n int CHECK ((ROW(n, n)::pair).x > 0), m int DEFAULT (ROW(7, 8)::pair).x CHECK ((ROW(0, m)::pair).y < 9));
--> CREATE TABLE
CREATE UNIQUE INDEX ON checked (((ROW(n, n)::pair).x));
--> CREATE INDEX
ALTER TABLE pair DROP COLUMN x;
--> ERROR 2BP01
ALTER TABLE pair DROP COLUMN x CASCADE;
--> ALTER TABLE
INSERT INTO checked VALUES (0), (0) RETURNING *;
--> n:int4 | m:int4
--> 0 | NULL
--> 0 | NULL
INSERT INTO checked VALUES (1, 9);
--> ERROR 23514
-- A table needs its parent's checks to be attached.
CREATE TABLE sales (id int, total int CONSTRAINT positive CHECK (total > 0)) PARTITION BY LIST (id);
--> CREATE TABLE
CREATE TABLE sales_1 (id int, total int CHECK (total > 0));
--> CREATE TABLE
ALTER TABLE sales ATTACH PARTITION sales_1 FOR VALUES IN (1);
--> ERROR 42804
ALTER TABLE sales_1 ADD CONSTRAINT positive CHECK (total > 0);
--> ALTER TABLE
ALTER TABLE sales ATTACH PARTITION sales_1 FOR VALUES IN (1);
--> ALTER TABLE
CREATE TABLE sales_2 (LIKE sales INCLUDING CONSTRAINTS);
--> CREATE TABLE
ALTER TABLE sales ATTACH PARTITION sales_2 FOR VALUES IN (2);
--> ALTER TABLE
CREATE TABLE sales_3 PARTITION OF sales FOR VALUES IN (3);
--> CREATE TABLE
INSERT INTO sales VALUES (3, 0);
--> ERROR 23514
