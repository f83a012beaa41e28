=== qualified_names
-- A column that is named with its schema is of that schema's table.
CREATE SCHEMA live;
--> CREATE SCHEMA
CREATE SCHEMA archive;
--> CREATE SCHEMA
CREATE TABLE live.orders (id int PRIMARY KEY, total int CHECK (live.orders.total > 0));
--> CREATE TABLE
CREATE TABLE archive.orders (id int PRIMARY KEY, total int);
--> CREATE TABLE
INSERT INTO live.orders VALUES (1, 10), (2, 20), (3, 30) RETURNING live.orders.id;
--> id:int4
--> 1
--> 2
--> 3
INSERT INTO archive.orders VALUES (1, 11);
--> INSERT 0 1
SELECT id FROM live.orders WHERE NOT EXISTS (SELECT FROM archive.orders WHERE archive.orders.id = live.orders.id);
--> id:int4
--> 2
--> 3
SELECT (SELECT live.orders.*::text FROM archive.orders) FROM live.orders;
--> orders:text
--> (1,10)
--> (2,20)
--> (3,30)
SELECT o.* FROM live.orders, LATERAL (SELECT live.orders.* FROM archive.orders) o;
--> id:int4 | total:int4
--> 1 | 10
--> 2 | 20
--> 3 | 30
SELECT live.orders.*, archive.orders.total FROM live.orders JOIN archive.orders ON live.orders.id = archive.orders.id;
--> id:int4 | total:int4 | total:int4
--> 1 | 10 | 11
SELECT * FROM live.orders LEFT JOIN archive.orders USING (id);
--> id:int4 | total:int4 | total:int4
--> 1 | 10 | 11
--> 2 | 20 | NULL
--> 3 | 30 | NULL
SELECT orders.id FROM live.orders, archive.orders;
--> ERROR 42P09
SELECT 1 FROM live.orders, live.orders;
--> ERROR 42712
SELECT 1 FROM live.orders, archive.orders orders;
--> ERROR 42712
SELECT nowhere.orders.id FROM live.orders;
--> ERROR 42P01
SELECT archive.orders.* FROM live.orders;
--> ERROR 42P01
SELECT live.orders.id FROM live.orders orders;
--> ERROR 42P01
SELECT live.o.id FROM live.orders o;
--> ERROR 42P01
SELECT elsewhere.live.orders.id FROM live.orders;
--> ERROR 0A000
SELECT a.b.live.orders.id FROM live.orders;
--> ERROR 42601
WITH orders AS (SELECT 1 AS id) SELECT public.orders.id FROM orders;
--> ERROR 42P01
SELECT pg_catalog.pg_class.relname FROM pg_class WHERE relname = 'pg_class';
--> relname:name
--> pg_class
SELECT information_schema.tables.table_name FROM information_schema.tables WHERE table_schema = 'live';
--> table_name:name
--> orders
CREATE TEMP TABLE orders AS SELECT 7 AS id;
--> SELECT 1
SELECT pg_temp.orders.id FROM orders;
--> id:int4
--> 7
DROP TABLE orders;
--> DROP TABLE
SET search_path = live, public;
--> SET
CREATE VIEW public.waiting AS SELECT live.orders.id FROM orders WHERE NOT EXISTS (SELECT FROM archive.orders WHERE archive.orders.id = live.orders.id);
--> CREATE VIEW
SELECT public.waiting.id FROM waiting;
--> id:int4
--> 2
--> 3
UPDATE orders SET total = archive.orders.total FROM archive.orders WHERE archive.orders.id = live.orders.id RETURNING live.orders.*;
--> id:int4 | total:int4
--> 1 | 11
INSERT INTO orders VALUES (2, 1) ON CONFLICT (id) DO UPDATE SET total = live.orders.total + 1 RETURNING total;
--> total:int4
--> 21
DELETE FROM orders WHERE EXISTS (SELECT FROM archive.orders WHERE archive.orders.id = live.orders.id);
--> DELETE 1
RESET search_path;
--> RESET
CREATE SCHEMA moved;
--> CREATE SCHEMA
ALTER TABLE live.orders SET SCHEMA moved;
--> ALTER TABLE
TABLE waiting;
--> id:int4
--> 2
--> 3
INSERT INTO moved.orders VALUES (4, 0);
--> ERROR 23514
