=== a_change_of_a_view_does_not_fail_for_its_tables_own_writers
-- Fixed (S5): under PostgreSQL's READ COMMITTED, a migration that reads a table and replaces or drops a plain view of it gets 40001 if anybody writes the table.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[migration] \connect
[shop] CREATE TABLE orders (id serial PRIMARY KEY, total int);
--> CREATE TABLE
[shop] CREATE TABLE sums (total bigint);
--> CREATE TABLE
[shop] CREATE VIEW large_orders AS SELECT * FROM orders WHERE total > 100;
--> CREATE VIEW
[migration] BEGIN;
--> BEGIN
[migration] CREATE OR REPLACE VIEW large_orders AS SELECT * FROM orders WHERE total > 200;
--> CREATE VIEW
[migration] INSERT INTO sums SELECT sum(total) FROM orders;
--> INSERT 0 1
[shop] INSERT INTO orders (total) VALUES (5);
--> INSERT 0 1
[migration] COMMIT;
--> COMMIT
[migration] BEGIN;
--> BEGIN
[migration] DROP VIEW large_orders;
--> DROP VIEW
[migration] INSERT INTO sums SELECT sum(total) FROM orders;
--> INSERT 0 1
[shop] INSERT INTO orders (total) VALUES (5);
--> INSERT 0 1
[migration] COMMIT;
--> COMMIT

=== a_delta_does_not_land_on_half_of_a_migration_of_its_view
-- Fixed (S2): At REPEATABLE READ and at the default level, a sale reads a view from before a migration, and its update lands on that migration's write of the same row. Both commit.
\except postgres: there, the `BEGIN; CREATE OR` of session migration has to wait
\except rc-postgresql: there, the `BEGIN; CREATE OR` of session migration has to wait
[migration] \connect
[shop] CREATE TABLE takings (id int PRIMARY KEY, total int);
--> CREATE TABLE
[shop] INSERT INTO takings VALUES (1, 1000);
--> INSERT 0 1
[shop] CREATE TABLE cents (price int);
--> CREATE TABLE
[shop] INSERT INTO cents VALUES (500);
--> INSERT 0 1
[shop] CREATE VIEW prices AS TABLE cents;
--> CREATE VIEW
[shop] BEGIN;
--> BEGIN
[shop] SELECT price FROM prices;
--> price:int4
--> 500
[shop] UPDATE takings SET total = total + 500 WHERE id = 1;
--> UPDATE 1
[migration] BEGIN; CREATE OR REPLACE VIEW prices AS SELECT price / 100 AS price FROM cents;
                                      UPDATE takings SET total = total / 100; COMMIT;
--> BEGIN
--> CREATE VIEW
--> UPDATE 1
--> COMMIT
[shop] COMMIT;
--> ERROR 40001
[shop] SELECT total FROM takings;
--> total:int4
--> 10
[shop] DROP TABLE takings, cents CASCADE;
--> DROP TABLE
[shop] CREATE TABLE takings (id int PRIMARY KEY, total int);
--> CREATE TABLE
[shop] INSERT INTO takings VALUES (1, 1000);
--> INSERT 0 1
[shop] CREATE TABLE cents (price int);
--> CREATE TABLE
[shop] INSERT INTO cents VALUES (500);
--> INSERT 0 1
[shop] CREATE VIEW prices AS TABLE cents;
--> CREATE VIEW
[shop] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[shop] SELECT price FROM prices;
--> price:int4
--> 500
[shop] UPDATE takings SET total = total + 500 WHERE id = 1;
--> UPDATE 1
[migration] BEGIN; CREATE OR REPLACE VIEW prices AS SELECT price / 100 AS price FROM cents;
                                      UPDATE takings SET total = total / 100; COMMIT;
--> BEGIN
--> CREATE VIEW
--> UPDATE 1
--> COMMIT
[shop] COMMIT;
--> ERROR 40001
[shop] SELECT total FROM takings;
--> total:int4
--> 10
[shop] DROP TABLE takings, cents CASCADE;
--> DROP TABLE

=== a_migration_that_switches_a_view_loses_no_write_through_it
-- Fixed (S1): a migration that points a view at a new table and copies the rows loses orders that were written through the view meanwhile.
\except postgres: there, the `BEGIN; CREATE OR` of session migration has to wait
[admin] CREATE DATABASE shop;
--> CREATE DATABASE
[admin] ALTER DATABASE shop SET ledgerline.read_committed = 'snapshot';
--> ALTER DATABASE
[fan] \connect database=shop
[migration] \connect database=shop
[migration] DROP TABLE IF EXISTS orders_v2 CASCADE;
--> DROP TABLE
[migration] CREATE TABLE orders_v1 (id int PRIMARY KEY);
--> CREATE TABLE
[migration] CREATE TABLE orders_v2 (id int PRIMARY KEY);
--> CREATE TABLE
[migration] CREATE VIEW orders AS TABLE orders_v1;
--> CREATE VIEW
[migration] INSERT INTO orders VALUES (1);
--> INSERT 0 1
[fan] BEGIN;
--> BEGIN
[fan] INSERT INTO orders VALUES (2);
--> INSERT 0 1
[migration] BEGIN; CREATE OR REPLACE VIEW orders AS TABLE orders_v2; INSERT INTO orders_v2 TABLE orders_v1;
--> BEGIN
--> CREATE VIEW
--> INSERT 0 1
[fan] COMMIT;
--> COMMIT
[migration] COMMIT;
--> ERROR 40001
[migration] BEGIN; CREATE OR REPLACE VIEW orders AS TABLE orders_v2; INSERT INTO orders_v2 TABLE orders_v1;
--> BEGIN
--> CREATE VIEW
--> INSERT 0 2
[migration] COMMIT;
--> COMMIT
[migration] DROP TABLE orders_v1;
--> DROP TABLE
[fan] SELECT array_agg(id ORDER BY id) FROM orders;
--> array_agg:int4[]
--> {1,2}
[fan] \disconnect
[migration] \disconnect
[fan2] \connect database=shop
[migration2] \connect database=shop
[migration2] DROP TABLE IF EXISTS orders_v2 CASCADE;
--> DROP TABLE
[migration2] CREATE TABLE orders_v1 (id int PRIMARY KEY);
--> CREATE TABLE
[migration2] CREATE TABLE orders_v2 (id int PRIMARY KEY);
--> CREATE TABLE
[migration2] CREATE VIEW orders AS TABLE orders_v1;
--> CREATE VIEW
[migration2] INSERT INTO orders VALUES (1);
--> INSERT 0 1
[fan2] BEGIN;
--> BEGIN
[fan2] INSERT INTO orders VALUES (2);
--> INSERT 0 1
[migration2] BEGIN; CREATE OR REPLACE VIEW orders AS TABLE orders_v2; INSERT INTO orders_v2 TABLE orders_v1; COMMIT;
--> BEGIN
--> CREATE VIEW
--> INSERT 0 1
--> COMMIT
[fan2] COMMIT;
--> ERROR 40001
[migration2] COMMIT;
--> COMMIT
[migration2] DROP TABLE orders_v1;
--> DROP TABLE
[fan2] SELECT array_agg(id ORDER BY id) FROM orders;
--> array_agg:int4[]
--> {1}
[fan2] \disconnect
[migration2] \disconnect
[admin] ALTER DATABASE shop SET ledgerline.read_committed = 'postgresql';
--> ALTER DATABASE
[fan3] \connect database=shop
[migration3] \connect database=shop
[migration3] DROP TABLE IF EXISTS orders_v2 CASCADE;
--> DROP TABLE
[migration3] CREATE TABLE orders_v1 (id int PRIMARY KEY);
--> CREATE TABLE
[migration3] CREATE TABLE orders_v2 (id int PRIMARY KEY);
--> CREATE TABLE
[migration3] CREATE VIEW orders AS TABLE orders_v1;
--> CREATE VIEW
[migration3] INSERT INTO orders VALUES (1);
--> INSERT 0 1
[fan3] BEGIN;
--> BEGIN
[fan3] INSERT INTO orders VALUES (2);
--> INSERT 0 1
[migration3] BEGIN; CREATE OR REPLACE VIEW orders AS TABLE orders_v2; INSERT INTO orders_v2 TABLE orders_v1;
--> waits 1000 ms
[fan3] COMMIT;
--> COMMIT
[migration3] ...
--> BEGIN
--> CREATE VIEW
--> INSERT 0 2
[migration3] COMMIT;
--> COMMIT
[migration3] DROP TABLE orders_v1;
--> DROP TABLE
[fan3] SELECT array_agg(id ORDER BY id) FROM orders;
--> array_agg:int4[]
--> {1,2}
[fan3] \disconnect
[migration3] \disconnect
[fan4] \connect database=shop
[migration4] \connect database=shop
[migration4] DROP TABLE IF EXISTS orders_v2 CASCADE;
--> DROP TABLE
[migration4] CREATE TABLE orders_v1 (id int PRIMARY KEY);
--> CREATE TABLE
[migration4] CREATE TABLE orders_v2 (id int PRIMARY KEY);
--> CREATE TABLE
[migration4] CREATE VIEW orders AS TABLE orders_v1;
--> CREATE VIEW
[migration4] INSERT INTO orders VALUES (1);
--> INSERT 0 1
[fan4] BEGIN;
--> BEGIN
[fan4] INSERT INTO orders VALUES (2);
--> INSERT 0 1
[migration4] BEGIN; CREATE OR REPLACE VIEW orders AS TABLE orders_v2; INSERT INTO orders_v2 TABLE orders_v1; COMMIT;
--> waits 1000 ms
[fan4] COMMIT;
--> COMMIT
[migration4] ...
--> BEGIN
--> CREATE VIEW
--> INSERT 0 2
--> COMMIT
[migration4] COMMIT;
--> COMMIT
[migration4] DROP TABLE orders_v1;
--> DROP TABLE
[fan4] SELECT array_agg(id ORDER BY id) FROM orders;
--> array_agg:int4[]
--> {1,2}

=== a_transaction_that_is_older_than_the_setting_heeds_lock_table
-- Fixed (S1): a transaction that was open when its database was given PostgreSQL's READ COMMITTED commits into a locked table, so "lock it, copy it, truncate it" can lose its row.
[setup] CREATE DATABASE shop;
--> CREATE DATABASE
[setup] \disconnect
[old] \connect database=shop
[old] CREATE TABLE log (id int PRIMARY KEY);
--> CREATE TABLE
[old] CREATE TABLE archive (id int);
--> CREATE TABLE
[old] BEGIN;
--> BEGIN
[old] INSERT INTO log VALUES (1);
--> INSERT 0 1
[setup2] ALTER DATABASE shop SET ledgerline.read_committed = 'postgresql';
--> ALTER DATABASE
--[postgres,ordinary]> ERROR 42501
[setup2] \disconnect
[holder] \connect database=shop
[holder] BEGIN; SET lock_timeout = '1s'; LOCK TABLE log;
--> BEGIN
--> SET
--> LOCK TABLE
--[postgres]> ERROR 55P03
[holder] INSERT INTO archive TABLE log;
--> INSERT 0 0
--[postgres]> ERROR 25P02
[old] COMMIT;
--> ERROR 40001
--[postgres]> COMMIT

=== a_waiting_statement_keeps_to_its_rows_beside_changes_of_schema
-- Fixed (S2): at READ COMMITTED, a statement that has waited takes rows that were inserted meanwhile, if any session has changed any schema, as by making a temporary table.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[c] \connect
[a] CREATE TABLE carts (id int PRIMARY KEY, n int);
--> CREATE TABLE
[a] CREATE TABLE expired AS SELECT generate_series(1, 2) AS cart;
--> SELECT 2
[a] CREATE FUNCTION is_expired(id int) RETURNS bool STABLE LANGUAGE plpgsql AS 'BEGIN RETURN id IN (TABLE expired); END';
--> CREATE FUNCTION
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 0);
--> DELETE 0
--> INSERT 0 1
[a] BEGIN; UPDATE carts SET n = 1; INSERT INTO carts VALUES (2, 0);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] MERGE INTO carts USING expired ON cart = id WHEN MATCHED THEN DELETE;
--> waits
[c] CREATE TEMP TABLE brief ();
--> CREATE TABLE
[a] COMMIT;
--> COMMIT
[b] ...
--> MERGE 1
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 0);
--> DELETE 1
--> INSERT 0 1
[a] BEGIN; UPDATE carts SET n = 1; INSERT INTO carts VALUES (2, 0);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] MERGE INTO carts USING expired ON cart = id WHEN MATCHED THEN DELETE;
--> waits
[c] DROP TABLE brief;
--> DROP TABLE
[a] COMMIT;
--> COMMIT
[b] ...
--> MERGE 1
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 0);
--> DELETE 1
--> INSERT 0 1
[a] BEGIN; UPDATE carts SET n = 1; INSERT INTO carts VALUES (2, 0);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] MERGE INTO carts USING expired ON cart = id WHEN MATCHED THEN DELETE;
--> waits
[c] CREATE TABLE other (n int);
--> CREATE TABLE
[a] COMMIT;
--> COMMIT
[b] ...
--> MERGE 1
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 0);
--> DELETE 1
--> INSERT 0 1
[a] BEGIN; UPDATE carts SET n = 1; INSERT INTO carts VALUES (2, 0);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] MERGE INTO carts USING expired ON cart = id WHEN MATCHED THEN DELETE;
--> waits
[c] ALTER TABLE other ADD m int;
--> ALTER TABLE
[a] COMMIT;
--> COMMIT
[b] ...
--> MERGE 1
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 0);
--> DELETE 1
--> INSERT 0 1
[a] BEGIN; UPDATE carts SET n = 1; INSERT INTO carts VALUES (2, 0);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] MERGE INTO carts USING expired ON cart = id WHEN MATCHED THEN DELETE;
--> waits
[c] DROP TABLE other;
--> DROP TABLE
[a] COMMIT;
--> COMMIT
[b] ...
--> MERGE 1
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 0);
--> DELETE 1
--> INSERT 0 1
[a] BEGIN; UPDATE carts SET n = 1; INSERT INTO carts VALUES (2, 0);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] DELETE FROM carts WHERE random() < 2;
--> waits
[c] CREATE TEMP TABLE brief ();
--> CREATE TABLE
[a] COMMIT;
--> COMMIT
[b] ...
--> DELETE 1
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 0);
--> DELETE 1
--> INSERT 0 1
[a] BEGIN; UPDATE carts SET n = 1; INSERT INTO carts VALUES (2, 0);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] DELETE FROM carts WHERE random() < 2;
--> waits
[c] DROP TABLE brief;
--> DROP TABLE
[a] COMMIT;
--> COMMIT
[b] ...
--> DELETE 1
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 0);
--> DELETE 1
--> INSERT 0 1
[a] BEGIN; UPDATE carts SET n = 1; INSERT INTO carts VALUES (2, 0);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] DELETE FROM carts WHERE random() < 2;
--> waits
[c] CREATE TABLE other (n int);
--> CREATE TABLE
[a] COMMIT;
--> COMMIT
[b] ...
--> DELETE 1
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 0);
--> DELETE 1
--> INSERT 0 1
[a] BEGIN; UPDATE carts SET n = 1; INSERT INTO carts VALUES (2, 0);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] DELETE FROM carts WHERE random() < 2;
--> waits
[c] ALTER TABLE other ADD m int;
--> ALTER TABLE
[a] COMMIT;
--> COMMIT
[b] ...
--> DELETE 1
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 0);
--> DELETE 1
--> INSERT 0 1
[a] BEGIN; UPDATE carts SET n = 1; INSERT INTO carts VALUES (2, 0);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] DELETE FROM carts WHERE random() < 2;
--> waits
[c] DROP TABLE other;
--> DROP TABLE
[a] COMMIT;
--> COMMIT
[b] ...
--> DELETE 1
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 0);
--> DELETE 1
--> INSERT 0 1
[a] BEGIN; UPDATE carts SET n = 1; INSERT INTO carts VALUES (2, 0);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] SELECT count(*) FROM (SELECT FROM carts LIMIT 9 FOR UPDATE) held;
--> waits
[c] CREATE TEMP TABLE brief ();
--> CREATE TABLE
[a] COMMIT;
--> COMMIT
[b] ...
--> count:int8
--> 1
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 0);
--> DELETE 2
--> INSERT 0 1
[a] BEGIN; UPDATE carts SET n = 1; INSERT INTO carts VALUES (2, 0);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] SELECT count(*) FROM (SELECT FROM carts LIMIT 9 FOR UPDATE) held;
--> waits
[c] DROP TABLE brief;
--> DROP TABLE
[a] COMMIT;
--> COMMIT
[b] ...
--> count:int8
--> 1
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 0);
--> DELETE 2
--> INSERT 0 1
[a] BEGIN; UPDATE carts SET n = 1; INSERT INTO carts VALUES (2, 0);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] DELETE FROM carts WHERE is_expired(id) AND random() < 2;
--> waits
[c] CREATE TEMP TABLE brief ();
--> CREATE TABLE
[a] COMMIT;
--> COMMIT
[b] ...
--> DELETE 1
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 0);
--> DELETE 1
--> INSERT 0 1
[a] BEGIN; UPDATE carts SET n = 1; INSERT INTO carts VALUES (2, 0);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] DELETE FROM carts WHERE is_expired(id) AND random() < 2;
--> waits
[c] DROP TABLE brief;
--> DROP TABLE
[a] COMMIT;
--> COMMIT
[b] ...
--> DELETE 1
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 0);
--> DELETE 1
--> INSERT 0 1
[a] BEGIN; UPDATE carts SET n = 1; INSERT INTO carts VALUES (2, 0);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] DELETE FROM carts WHERE is_expired(id) AND random() < 2;
--> waits
[c] CREATE TABLE other (n int);
--> CREATE TABLE
[a] COMMIT;
--> COMMIT
[b] ...
--> DELETE 1
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 0);
--> DELETE 1
--> INSERT 0 1
[a] BEGIN; UPDATE carts SET n = 1; INSERT INTO carts VALUES (2, 0);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] DELETE FROM carts WHERE is_expired(id) AND random() < 2;
--> waits
[c] ALTER TABLE other ADD m int;
--> ALTER TABLE
[a] COMMIT;
--> COMMIT
[b] ...
--> DELETE 1
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 0);
--> DELETE 1
--> INSERT 0 1
[a] BEGIN; UPDATE carts SET n = 1; INSERT INTO carts VALUES (2, 0);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] DELETE FROM carts WHERE is_expired(id) AND random() < 2;
--> waits
[c] DROP TABLE other;
--> DROP TABLE
[a] COMMIT;
--> COMMIT
[b] ...
--> DELETE 1
[a] CREATE SCHEMA first;
--> CREATE SCHEMA
[a] CREATE TABLE spared AS SELECT 3 AS cart;
--> SELECT 1
[b] SET search_path = first, public;
--> SET
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 0);
--> DELETE 1
--> INSERT 0 1
[a] BEGIN; UPDATE carts SET n = 1; INSERT INTO carts VALUES (2, 0);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] DELETE FROM carts WHERE 3 IN (TABLE spared) AND id = 1 AND random() < 2;
--> waits
[c] CREATE TABLE first.spared AS SELECT 3 AS cart;
--> SELECT 1
[a] COMMIT;
--> COMMIT
[b] ...
--> DELETE 1

=== a_write_that_waited_survives_a_row_that_leaves_its_partitioned_table
-- Fixed (S4): At PostgreSQL's READ COMMITTED, a write to a partition that has partitions itself ends its session with XX000, if a rival moves its row out of that by way of the root while it waits.
[b] \connect
[a] CREATE TABLE prices (id int, price int) PARTITION BY RANGE (id);
--> CREATE TABLE
[a] CREATE TABLE late PARTITION OF prices DEFAULT;
--> CREATE TABLE
[a] CREATE TABLE early PARTITION OF prices FOR VALUES FROM (0) TO (10) PARTITION BY RANGE (id);
--> CREATE TABLE
[a] CREATE TABLE earliest PARTITION OF early DEFAULT;
--> CREATE TABLE
[a] INSERT INTO prices VALUES (1, 10);
--> INSERT 0 1
[a] UPDATE prices SET id = 1;
--> UPDATE 1
[a] BEGIN;
--> BEGIN
[a] UPDATE prices SET id = 20;
--> UPDATE 1
[b] MERGE INTO early p USING (VALUES (10)) f (price) ON p.price = f.price WHEN MATCHED THEN DELETE;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> MERGE 0
--[postgres]> ERROR 40001
[a] SELECT * FROM prices;
--> id:int4 | price:int4
--> 20 | 10
[a] UPDATE prices SET id = 1;
--> UPDATE 1
[a] BEGIN;
--> BEGIN
[a] UPDATE prices SET id = 20;
--> UPDATE 1
[b] MERGE INTO early p USING (VALUES (10)) f (price) ON p.price = f.price WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN DO NOTHING;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> MERGE 0
--[postgres]> ERROR 40001
[a] SELECT * FROM prices;
--> id:int4 | price:int4
--> 20 | 10
[a] UPDATE prices SET id = 1;
--> UPDATE 1
[a] BEGIN;
--> BEGIN
[a] UPDATE prices SET id = 20;
--> UPDATE 1
[b] UPDATE early p SET price = 11 FROM (VALUES (10), (20)) f (price) WHERE p.price = f.price;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 0
--[postgres]> ERROR 40001
[a] SELECT * FROM prices;
--> id:int4 | price:int4
--> 20 | 10

=== access_share_holds_up_a_change_of_a_partition_and_of_a_views_table
-- Fixed (S5): `LOCK TABLE … IN ACCESS SHARE MODE` of a partitioned table or a view is granted, but does not hold up a change of its partitions or of the view's table.
[holder] \connect
[other] SET lock_timeout = '200ms';
--> SET
[holder] DROP TABLE IF EXISTS seats, orders CASCADE;
  CREATE TABLE seats (event int) PARTITION BY LIST (event);
  CREATE TABLE seats_1 PARTITION OF seats FOR VALUES IN (1) PARTITION BY LIST (event);
  CREATE TABLE seats_1_all PARTITION OF seats_1 DEFAULT;
  INSERT INTO seats VALUES (1);
  CREATE TABLE orders AS SELECT 1 AS id;
  CREATE VIEW all_orders AS TABLE orders;
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 1
--> SELECT 1
--> CREATE VIEW
[holder] BEGIN;
--> BEGIN
[holder] LOCK TABLE orders IN ACCESS SHARE MODE;
--> LOCK TABLE
[other] TRUNCATE orders;
--> ERROR 55P03
[holder] SELECT count(*) FROM orders;
--> count:int8
--> 1
[holder] ROLLBACK;
--> ROLLBACK
[holder] DROP TABLE IF EXISTS seats, orders CASCADE;
  CREATE TABLE seats (event int) PARTITION BY LIST (event);
  CREATE TABLE seats_1 PARTITION OF seats FOR VALUES IN (1) PARTITION BY LIST (event);
  CREATE TABLE seats_1_all PARTITION OF seats_1 DEFAULT;
  INSERT INTO seats VALUES (1);
  CREATE TABLE orders AS SELECT 1 AS id;
  CREATE VIEW all_orders AS TABLE orders;
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 1
--> SELECT 1
--> CREATE VIEW
[holder] BEGIN;
--> BEGIN
[holder] LOCK TABLE seats IN ACCESS SHARE MODE;
--> LOCK TABLE
[other] TRUNCATE seats_1;
--> ERROR 55P03
[holder] SELECT count(*) FROM seats;
--> count:int8
--> 1
[holder] ROLLBACK;
--> ROLLBACK
[holder] DROP TABLE IF EXISTS seats, orders CASCADE;
  CREATE TABLE seats (event int) PARTITION BY LIST (event);
  CREATE TABLE seats_1 PARTITION OF seats FOR VALUES IN (1) PARTITION BY LIST (event);
  CREATE TABLE seats_1_all PARTITION OF seats_1 DEFAULT;
  INSERT INTO seats VALUES (1);
  CREATE TABLE orders AS SELECT 1 AS id;
  CREATE VIEW all_orders AS TABLE orders;
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 1
--> SELECT 1
--> CREATE VIEW
[holder] BEGIN;
--> BEGIN
[holder] LOCK TABLE seats IN ACCESS SHARE MODE;
--> LOCK TABLE
[other] DROP TABLE seats_1_all;
--> ERROR 55P03
[holder] SELECT count(*) FROM seats;
--> count:int8
--> 1
[holder] ROLLBACK;
--> ROLLBACK
[holder] DROP TABLE IF EXISTS seats, orders CASCADE;
  CREATE TABLE seats (event int) PARTITION BY LIST (event);
  CREATE TABLE seats_1 PARTITION OF seats FOR VALUES IN (1) PARTITION BY LIST (event);
  CREATE TABLE seats_1_all PARTITION OF seats_1 DEFAULT;
  INSERT INTO seats VALUES (1);
  CREATE TABLE orders AS SELECT 1 AS id;
  CREATE VIEW all_orders AS TABLE orders;
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 1
--> SELECT 1
--> CREATE VIEW
[holder] BEGIN;
--> BEGIN
[holder] LOCK TABLE all_orders IN ACCESS SHARE MODE;
--> LOCK TABLE
[other] TRUNCATE orders;
--> ERROR 55P03
[holder] SELECT count(*) FROM all_orders;
--> count:int8
--> 1
[holder] ROLLBACK;
--> ROLLBACK
[setup] ALTER DATABASE story SET ledgerline.read_committed = 'postgresql';
--> ALTER DATABASE
--[postgres,ordinary]> ERROR 42501
[setup] \disconnect
[holder2] \connect
[holder] \disconnect
[other] \disconnect
[other2] SET lock_timeout = '200ms';
--> SET
[holder2] DROP TABLE IF EXISTS seats, orders CASCADE;
  CREATE TABLE seats (event int) PARTITION BY LIST (event);
  CREATE TABLE seats_1 PARTITION OF seats FOR VALUES IN (1) PARTITION BY LIST (event);
  CREATE TABLE seats_1_all PARTITION OF seats_1 DEFAULT;
  INSERT INTO seats VALUES (1);
  CREATE TABLE orders AS SELECT 1 AS id;
  CREATE VIEW all_orders AS TABLE orders;
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 1
--> SELECT 1
--> CREATE VIEW
[holder2] BEGIN;
--> BEGIN
[holder2] LOCK TABLE orders IN ACCESS SHARE MODE;
--> LOCK TABLE
[other2] TRUNCATE orders;
--> ERROR 55P03
[holder2] SELECT count(*) FROM orders;
--> count:int8
--> 1
[holder2] ROLLBACK;
--> ROLLBACK
[holder2] DROP TABLE IF EXISTS seats, orders CASCADE;
  CREATE TABLE seats (event int) PARTITION BY LIST (event);
  CREATE TABLE seats_1 PARTITION OF seats FOR VALUES IN (1) PARTITION BY LIST (event);
  CREATE TABLE seats_1_all PARTITION OF seats_1 DEFAULT;
  INSERT INTO seats VALUES (1);
  CREATE TABLE orders AS SELECT 1 AS id;
  CREATE VIEW all_orders AS TABLE orders;
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 1
--> SELECT 1
--> CREATE VIEW
[holder2] BEGIN;
--> BEGIN
[holder2] LOCK TABLE seats IN ACCESS SHARE MODE;
--> LOCK TABLE
[other2] TRUNCATE seats_1;
--> ERROR 55P03
[holder2] SELECT count(*) FROM seats;
--> count:int8
--> 1
[holder2] ROLLBACK;
--> ROLLBACK
[holder2] DROP TABLE IF EXISTS seats, orders CASCADE;
  CREATE TABLE seats (event int) PARTITION BY LIST (event);
  CREATE TABLE seats_1 PARTITION OF seats FOR VALUES IN (1) PARTITION BY LIST (event);
  CREATE TABLE seats_1_all PARTITION OF seats_1 DEFAULT;
  INSERT INTO seats VALUES (1);
  CREATE TABLE orders AS SELECT 1 AS id;
  CREATE VIEW all_orders AS TABLE orders;
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 1
--> SELECT 1
--> CREATE VIEW
[holder2] BEGIN;
--> BEGIN
[holder2] LOCK TABLE seats IN ACCESS SHARE MODE;
--> LOCK TABLE
[other2] DROP TABLE seats_1_all;
--> ERROR 55P03
[holder2] SELECT count(*) FROM seats;
--> count:int8
--> 1
[holder2] ROLLBACK;
--> ROLLBACK
[holder2] DROP TABLE IF EXISTS seats, orders CASCADE;
  CREATE TABLE seats (event int) PARTITION BY LIST (event);
  CREATE TABLE seats_1 PARTITION OF seats FOR VALUES IN (1) PARTITION BY LIST (event);
  CREATE TABLE seats_1_all PARTITION OF seats_1 DEFAULT;
  INSERT INTO seats VALUES (1);
  CREATE TABLE orders AS SELECT 1 AS id;
  CREATE VIEW all_orders AS TABLE orders;
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 1
--> SELECT 1
--> CREATE VIEW
[holder2] BEGIN;
--> BEGIN
[holder2] LOCK TABLE all_orders IN ACCESS SHARE MODE;
--> LOCK TABLE
[other2] TRUNCATE orders;
--> ERROR 55P03
[holder2] SELECT count(*) FROM all_orders;
--> count:int8
--> 1
[holder2] ROLLBACK;
--> ROLLBACK
[holder2] DROP TABLE IF EXISTS seats, orders CASCADE;
  CREATE TABLE seats (event int) PARTITION BY LIST (event);
  CREATE TABLE seats_1 PARTITION OF seats FOR VALUES IN (1) PARTITION BY LIST (event);
  CREATE TABLE seats_1_all PARTITION OF seats_1 DEFAULT;
  INSERT INTO seats VALUES (1);
  CREATE TABLE orders AS SELECT 1 AS id;
  CREATE VIEW all_orders AS TABLE orders;
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 1
--> SELECT 1
--> CREATE VIEW
[holder2] BEGIN;
--> BEGIN
[holder2] LOCK TABLE orders IN ACCESS SHARE MODE;
--> LOCK TABLE
[other2] BEGIN; LOCK TABLE orders NOWAIT;
--> ERROR 55P03
[holder2] ROLLBACK;
--> ROLLBACK
[other2] ROLLBACK;
--> ROLLBACK
[holder2] DROP TABLE IF EXISTS seats, orders CASCADE;
  CREATE TABLE seats (event int) PARTITION BY LIST (event);
  CREATE TABLE seats_1 PARTITION OF seats FOR VALUES IN (1) PARTITION BY LIST (event);
  CREATE TABLE seats_1_all PARTITION OF seats_1 DEFAULT;
  INSERT INTO seats VALUES (1);
  CREATE TABLE orders AS SELECT 1 AS id;
  CREATE VIEW all_orders AS TABLE orders;
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 1
--> SELECT 1
--> CREATE VIEW
[holder2] BEGIN;
--> BEGIN
[holder2] LOCK TABLE seats IN ACCESS SHARE MODE;
--> LOCK TABLE
[other2] BEGIN; LOCK TABLE seats_1 NOWAIT;
--> ERROR 55P03
[holder2] ROLLBACK;
--> ROLLBACK
[other2] ROLLBACK;
--> ROLLBACK
[holder2] DROP TABLE IF EXISTS seats, orders CASCADE;
  CREATE TABLE seats (event int) PARTITION BY LIST (event);
  CREATE TABLE seats_1 PARTITION OF seats FOR VALUES IN (1) PARTITION BY LIST (event);
  CREATE TABLE seats_1_all PARTITION OF seats_1 DEFAULT;
  INSERT INTO seats VALUES (1);
  CREATE TABLE orders AS SELECT 1 AS id;
  CREATE VIEW all_orders AS TABLE orders;
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 1
--> SELECT 1
--> CREATE VIEW
[holder2] BEGIN;
--> BEGIN
[holder2] LOCK TABLE seats_1 IN ACCESS SHARE MODE;
--> LOCK TABLE
[other2] BEGIN; LOCK TABLE seats NOWAIT;
--> ERROR 55P03
[holder2] ROLLBACK;
--> ROLLBACK
[other2] ROLLBACK;
--> ROLLBACK

=== lock_table_keeps_out_every_writer
-- Fixed (S2): LOCK TABLE ... IN ACCESS EXCLUSIVE MODE does not keep out writes by functions, triggers or cascades, and its holder commits all the same.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE owners (id int PRIMARY KEY);
--> CREATE TABLE
[a] CREATE TABLE ledger (owner int REFERENCES owners ON DELETE CASCADE);
--> CREATE TABLE
[a] INSERT INTO owners VALUES (1);
--> INSERT 0 1
[a] CREATE FUNCTION post() RETURNS void LANGUAGE sql AS 'INSERT INTO ledger VALUES (1)';
--> CREATE FUNCTION
[a] BEGIN;
--> BEGIN
[a] LOCK TABLE ledger IN ACCESS EXCLUSIVE MODE;
--> LOCK TABLE
[a] SELECT count(*) FROM ledger;
--> count:int8
--> 0
[b] SELECT post();
--> waits 1000 ms
[a] SELECT count(*) FROM ledger;
--> count:int8
--> 0
[a] COMMIT;
--> COMMIT
[b] ...
--> post:void
--> NULL
[a] BEGIN;
--> BEGIN
[a] LOCK TABLE ledger IN ACCESS EXCLUSIVE MODE;
--> LOCK TABLE
[a] SELECT count(*) FROM ledger;
--> count:int8
--> 1
[b] DELETE FROM owners;
--> waits 1000 ms
[a] SELECT count(*) FROM ledger;
--> count:int8
--> 1
[a] COMMIT;
--> COMMIT
[b] ...
--> DELETE 1

=== the_check_of_a_schema_locks_nothing
-- Fixed (S4): `ledgerline_check_schema()` locks each table that some routine would drop, rename or refer to, so it waits for its writers and holds up the next.
[writer] \connect
[checker] CREATE TABLE orders (id serial PRIMARY KEY);
--> CREATE TABLE
[checker] SET lock_timeout = '1s';
--> SET
[checker] CREATE PROCEDURE p0() LANGUAGE plpgsql AS $$ BEGIN DROP TABLE orders; END $$;
--> CREATE PROCEDURE
[checker] CREATE PROCEDURE p1() LANGUAGE plpgsql AS $$ BEGIN ALTER TABLE orders RENAME TO old_orders; END $$;
--> CREATE PROCEDURE
[checker] CREATE PROCEDURE p2() LANGUAGE plpgsql AS $$ BEGIN COMMENT ON TABLE orders IS 'old'; END $$;
--> CREATE PROCEDURE
[checker] CREATE PROCEDURE p3() LANGUAGE plpgsql AS $$ BEGIN CREATE TABLE lines (id serial, of_order int REFERENCES orders); INSERT INTO lines (of_order) VALUES (1); END $$;
--> CREATE PROCEDURE
[writer] BEGIN;
--> BEGIN
[writer] INSERT INTO orders DEFAULT VALUES;
--> INSERT 0 1
[checker] BEGIN;
--> BEGIN
[checker] SELECT ledgerline_check_schema();
--> ledgerline_check_schema:jsonb
--> []
--[postgres]> ERROR 42883
[checker] CREATE TABLE notes (); COMMIT;
--> CREATE TABLE
--> COMMIT
--[postgres]> ERROR 25P02
[writer] COMMIT;
--> COMMIT
[writer] SELECT tablename FROM pg_tables WHERE schemaname = 'public' ORDER BY 1;
--> tablename:name
--> notes
--> orders
--[postgres]> tablename:name
--[postgres]> orders
