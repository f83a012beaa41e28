=== statistics_views
CREATE TABLE orders (id int PRIMARY KEY, code int UNIQUE);
--> CREATE TABLE
CREATE VIEW recent AS SELECT * FROM orders;
--> CREATE VIEW
INSERT INTO orders SELECT n, n FROM generate_series(1, 80) n;
--> INSERT 0 80
ANALYZE orders;
--> ANALYZE
SELECT relname, reltuples FROM pg_class WHERE relnamespace = 'public'::regnamespace ORDER BY reltuples, relname;
--> relname:name | reltuples:float4
--> recent | -1
--> orders | 80
--> orders_code_key | 80
--> orders_pkey | 80
SELECT c.reltuples, count(*) FROM (VALUES ('orders'), ('none')) v (name) LEFT JOIN pg_class c ON relname = name GROUP BY c.reltuples;
--> reltuples:float4 | count:int8
--> 80 | 1
--> NULL | 1
CREATE VIEW sizes AS SELECT relname, reltuples FROM pg_class;
--> CREATE VIEW
SELECT sum(reltuples) FROM sizes WHERE relname LIKE 'orders%' AND reltuples > 0;
--> sum:float4
--> 240
SELECT schemaname, relname, n_live_tup >= 80, n_dead_tup FROM pg_stat_user_tables;
--> schemaname:name | relname:name | ?column?:bool | n_dead_tup:int8
--> public | orders | t | 0
SELECT relname, indexrelname FROM pg_stat_user_indexes;
--> relname:name | indexrelname:name
--> orders | orders_code_key
--> orders | orders_pkey
