=== materialized_views
CREATE TABLE orders (id int PRIMARY KEY, event int, total numeric);
--> CREATE TABLE
INSERT INTO orders VALUES (1, 1, 10), (2, 1, 20), (3, 2, 5);
--> INSERT 0 3
CREATE MATERIALIZED VIEW sales (event, gross) AS SELECT event, sum(total) FROM orders GROUP BY event;
--> SELECT 2
CREATE MATERIALIZED VIEW best AS SELECT max(gross) FROM sales WITH NO DATA;
--> CREATE MATERIALIZED VIEW
SELECT * FROM best;
--> ERROR 55000
INSERT INTO orders VALUES (4, 3, 70);
--> INSERT 0 1
SELECT * FROM sales ORDER BY event;
--> event:int4 | gross:numeric
--> 1 | 30
--> 2 | 5
REFRESH MATERIALIZED VIEW CONCURRENTLY sales;
--> ERROR 55000
CREATE UNIQUE INDEX ON sales (gross);
--> CREATE INDEX
REFRESH MATERIALIZED VIEW CONCURRENTLY sales;
--> REFRESH MATERIALIZED VIEW
SELECT matviewname, hasindexes, ispopulated FROM pg_matviews ORDER BY 1;
--> matviewname:name | hasindexes:bool | ispopulated:bool
--> best | f | f
--> sales | t | t
REFRESH MATERIALIZED VIEW best;
--> REFRESH MATERIALIZED VIEW
SELECT * FROM best;
--> max:numeric
--> 70
INSERT INTO orders VALUES (5, 4, 70);
--> INSERT 0 1
REFRESH MATERIALIZED VIEW sales;
--> ERROR 23505
SELECT event FROM sales WHERE gross = 70;
--> event:int4
--> 3
INSERT INTO sales VALUES (1, 1);
--> ERROR 42809
UPDATE sales SET gross = 0;
--> ERROR 42809
DELETE FROM sales;
--> ERROR 42809
TRUNCATE sales;
--> ERROR 42809
DROP TABLE sales;
--> ERROR 42809
REFRESH MATERIALIZED VIEW orders;
--> ERROR 0A000
ALTER TABLE orders DROP total;
--> ERROR 2BP01
ALTER TABLE orders RENAME total TO amount;
--> ALTER TABLE
DELETE FROM orders WHERE id > 1;
--> DELETE 4
BEGIN;
--> BEGIN
REFRESH MATERIALIZED VIEW sales;
--> REFRESH MATERIALIZED VIEW
SELECT * FROM sales;
--> event:int4 | gross:numeric
--> 1 | 10
ROLLBACK;
--> ROLLBACK
SELECT count(*) FROM sales;
--> count:int8
--> 3

-- It is refreshed with its owner's rights.
CREATE ROLE analyst;
--> CREATE ROLE
GRANT analyst TO CURRENT_USER;
--> GRANT ROLE
SET ROLE analyst;
--> SET
REFRESH MATERIALIZED VIEW sales;
--> ERROR 42501
SELECT * FROM sales;
--> ERROR 42501
RESET ROLE;
--> RESET
GRANT CREATE ON SCHEMA public TO analyst;
--> GRANT
ALTER MATERIALIZED VIEW sales OWNER TO analyst;
--> ALTER MATERIALIZED VIEW
REFRESH MATERIALIZED VIEW sales;
--> ERROR 42501
DROP MATERIALIZED VIEW sales;
--> ERROR 2BP01
DROP TABLE orders;
--> ERROR 2BP01
SET client_min_messages = warning;
--> SET
DROP TABLE orders CASCADE;
--> DROP TABLE
SELECT count(*) FROM pg_matviews;
--> count:int8
--> 0
