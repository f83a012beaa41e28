=== old_orphans
-- A foreign key that is not valid spares its old orphans, and admits no new ones.
CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY RANGE (id);
--> CREATE TABLE
CREATE TABLE early PARTITION OF orders FOR VALUES FROM (0) TO (10);
--> CREATE TABLE
CREATE TABLE late PARTITION OF orders FOR VALUES FROM (10) TO (30) PARTITION BY RANGE (id);
--> CREATE TABLE
CREATE TABLE teens PARTITION OF late FOR VALUES FROM (10) TO (20);
--> CREATE TABLE
CREATE TABLE twenties PARTITION OF late FOR VALUES FROM (20) TO (30);
--> CREATE TABLE
INSERT INTO orders VALUES (1), (11), (21);
--> INSERT 0 3
CREATE TABLE items (id int PRIMARY KEY, order_id int, n int NOT NULL DEFAULT 0);
--> CREATE TABLE
INSERT INTO items VALUES (1, 5), (2, 11), (3, 25), (4, 99), (5, NULL);
--> INSERT 0 5
ALTER TABLE items ADD CONSTRAINT owner FOREIGN KEY (order_id) REFERENCES orders DEFERRABLE NOT VALID;
--> ALTER TABLE
BEGIN;
--> BEGIN
INSERT INTO orders VALUES (5);
--> INSERT 0 1
ALTER TABLE orders DETACH PARTITION early;
--> ERROR 23503
ROLLBACK;
--> ROLLBACK
ALTER TABLE orders DETACH PARTITION early;
--> ALTER TABLE
ALTER TABLE orders DETACH PARTITION late;
--> ERROR 23503
ALTER TABLE late DETACH PARTITION teens;
--> ERROR 23503
ALTER TABLE late DETACH PARTITION twenties;
--> ALTER TABLE
SELECT convalidated FROM pg_constraint WHERE conname = 'owner';
--> convalidated:bool
--> f
-- A row that the transaction has written before is checked again.
BEGIN;
--> BEGIN
UPDATE items SET n = 1 WHERE id = 4;
--> UPDATE 1
UPDATE items SET n = 2 WHERE id = 4;
--> ERROR 23503
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
UPDATE items SET n = n + 1 WHERE id = 4;
--> UPDATE 1
UPDATE items SET n = n + 1 WHERE id = 4;
--> ERROR 23503
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET CONSTRAINTS ALL DEFERRED;
--> SET CONSTRAINTS
UPDATE items SET n = 1;
--> UPDATE 5
UPDATE items SET n = 2;
--> UPDATE 5
COMMIT;
--> ERROR 23503
BEGIN;
--> BEGIN
SAVEPOINT first;
--> SAVEPOINT
UPDATE items SET n = 1;
--> UPDATE 5
ROLLBACK TO first;
--> ROLLBACK
UPDATE items SET n = 2;
--> UPDATE 5
UPDATE items SET n = n + 1 WHERE id IN (2, 5);
--> UPDATE 2
UPDATE items SET order_id = 11 WHERE id = 4;
--> UPDATE 1
COMMIT;
--> COMMIT
SELECT * FROM items;
--> id:int4 | order_id:int4 | n:int4
--> 1 | 5 | 2
--> 2 | 11 | 3
--> 3 | 25 | 2
--> 4 | 11 | 2
--> 5 | NULL | 3
-- A new table has no old rows, so its copy of a check is valid.
ALTER TABLE items ADD CHECK (n < 0) NOT VALID;
--> ALTER TABLE
CREATE TABLE copied (LIKE items INCLUDING CONSTRAINTS);
--> CREATE TABLE
SELECT convalidated FROM pg_constraint WHERE conrelid = 'copied'::regclass;
--> convalidated:bool
--> t
--[postgres18]> convalidated:bool
--[postgres18]> t
--[postgres18]> t
--[postgres18]> t

=== an_orphan_is_checked_after_its_transaction_has_rewritten_the_table
-- Fixed (S2): the update passed, where PostgreSQL takes the rewritten row for the transaction's own.
CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE items (id int NOT NULL, order_id int, n int, price int);
  INSERT INTO items VALUES (1, 99, 0, 5); ALTER TABLE items ADD FOREIGN KEY (order_id) REFERENCES orders NOT VALID;
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 1
--> ALTER TABLE
BEGIN; ALTER TABLE items ALTER price TYPE numeric;
--> BEGIN
--> ALTER TABLE
UPDATE items SET n = 1;
--> ERROR 23503
ROLLBACK; BEGIN; ALTER TABLE items ALTER price TYPE bigint;
--> ROLLBACK
--> BEGIN
--> ALTER TABLE
UPDATE items SET n = n + 1;
--> ERROR 23503
ROLLBACK; BEGIN; ALTER TABLE items ADD luck float8 DEFAULT random();
--> ROLLBACK
--> BEGIN
--> ALTER TABLE
UPDATE items SET n = 1;
--> ERROR 23503
ROLLBACK; BEGIN; ALTER TABLE items ADD PRIMARY KEY (id);
--> ROLLBACK
--> BEGIN
--> ALTER TABLE
UPDATE items SET n = 1;
--> UPDATE 1
COMMIT;
--> COMMIT
ALTER TABLE items ALTER price TYPE numeric;
--> ALTER TABLE
UPDATE items SET n = 2;
--> UPDATE 1
