=== a_validated_check_holds_for_a_writer_that_had_its_old_function
-- Fixed (S2): the validation disturbed no writer, and neither did the new function. So the row committed.
CREATE FUNCTION least_price() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 0';
  CREATE FUNCTION is_price(cents int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN cents >= least_price(); END';
  CREATE TABLE tickets (id int PRIMARY KEY, cents int); ALTER TABLE tickets ADD CONSTRAINT priced CHECK (is_price(cents)) NOT VALID;
--> CREATE FUNCTION
--> CREATE FUNCTION
--> CREATE TABLE
--> ALTER TABLE
-- A comment disturbs nobody.
[b] BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO tickets VALUES (1, 500);
--> BEGIN
--> INSERT 0 1
COMMENT ON FUNCTION least_price IS 'in cents';
--> COMMENT
[b] COMMIT;
--> COMMIT
[b] BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM tickets;
--> BEGIN
--> count:int8
--> 1
CREATE OR REPLACE FUNCTION least_price() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1';
--> CREATE FUNCTION
ALTER TABLE tickets VALIDATE CONSTRAINT priced;
--> ALTER TABLE
[b] INSERT INTO tickets VALUES (2, 0); COMMIT;
--> ERROR 40001
--[postgres]> ERROR 23514
SELECT id FROM tickets;
--> id:int4
--> 1

=== a_table_made_while_read_committed_is_turned_on_fails_the_switch
-- Fixed (S2): the switch failed only the writers of the tables that it knew of, so two overlapping bookings committed.
\except postgres: it has no such setting
\except rc-postgresql: the setting is on already
BEGIN; ALTER DATABASE story SET ledgerline.read_committed = 'postgresql';
--> BEGIN
--> ALTER DATABASE
[b] CREATE TABLE bookings (id int PRIMARY KEY, days int4range, EXCLUDE USING gist (days WITH &&));
--> CREATE TABLE
COMMIT;
--> ERROR 40001
[b] BEGIN; CREATE TABLE rooms (id int PRIMARY KEY);
--> BEGIN
--> CREATE TABLE
ALTER DATABASE story SET ledgerline.read_committed = 'postgresql';
--> ALTER DATABASE
[b] COMMIT;
--> ERROR 40001

=== a_detached_partition_takes_no_write_through_its_former_parent
-- A snapshot from before the change shows the partition and its rows as they were then.
CREATE TABLE orders (id int PRIMARY KEY, n int) PARTITION BY RANGE (id); CREATE TABLE log (id int);
  CREATE TABLE old_orders PARTITION OF orders FOR VALUES FROM (0) TO (10); CREATE TABLE new_orders PARTITION OF orders FOR VALUES FROM (10) TO (20);
  INSERT INTO orders VALUES (1, 0), (11, 0);
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 2
[b] BEGIN; SELECT count(*) FROM log;
--> BEGIN
--> count:int8
--> 0
[c] BEGIN; SELECT count(*) FROM log;
--> BEGIN
--> count:int8
--> 0
[d] BEGIN; SELECT count(*) FROM log;
--> BEGIN
--> count:int8
--> 0
ALTER TABLE orders DETACH PARTITION old_orders;
--> ALTER TABLE
UPDATE old_orders SET n = 7;
--> UPDATE 1
[b] SELECT * FROM orders;
--> id:int4 | n:int4
--> 11 | 0
--[rc-snapshot]> id:int4 | n:int4
--[rc-snapshot]> 1 | 0
--[rc-snapshot]> 11 | 0
[b] COMMIT;
--> COMMIT
[c] INSERT INTO orders VALUES (2, 0); COMMIT;
--> ERROR 23514
--[rc-snapshot]> ERROR 40001
[d] SELECT * FROM orders FOR UPDATE;
--> id:int4 | n:int4
--> 11 | 0
--[rc-snapshot]> ERROR 40001
[d] DELETE FROM orders; COMMIT;
--> DELETE 1
--> COMMIT
--[rc-snapshot]> ERROR 25P02
SELECT * FROM old_orders;
--> id:int4 | n:int4
--> 1 | 7

=== a_partition_goes_beside_new_children_of_the_others
-- Fixed (S4): the change read the whole referring table, and failed if that was written meanwhile.
\except rc-postgresql: the change and the writer wait for each other
\except postgres: the change and the writer wait for each other
CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE log (id int);
  CREATE TABLE orders_0 PARTITION OF orders FOR VALUES FROM (MINVALUE) TO (10); CREATE TABLE orders_1 PARTITION OF orders FOR VALUES FROM (10) TO (20);
  CREATE TABLE orders_2 PARTITION OF orders FOR VALUES FROM (20) TO (30); CREATE TABLE orders_3 PARTITION OF orders FOR VALUES FROM (30) TO (MAXVALUE);
  CREATE TABLE tickets (id int PRIMARY KEY, order_id bigint REFERENCES orders); CREATE INDEX ON tickets (order_id);
  INSERT INTO orders VALUES (1), (20), (30);
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE INDEX
--> INSERT 0 3
BEGIN; SELECT count(*) FROM log;
--> BEGIN
--> count:int8
--> 0
[b] INSERT INTO tickets VALUES (1, 30);
--> INSERT 0 1
DROP TABLE orders_0; ALTER TABLE orders DETACH PARTITION orders_1; COMMIT;
--> DROP TABLE
--> ALTER TABLE
--> COMMIT
-- A child of its own still keeps it.
BEGIN; SELECT count(*) FROM log;
--> BEGIN
--> count:int8
--> 0
[b] INSERT INTO tickets VALUES (2, 20);
--> INSERT 0 1
ALTER TABLE orders DETACH PARTITION orders_2; COMMIT;
--> ERROR 40001
ROLLBACK;
--> ROLLBACK
ALTER TABLE orders DETACH PARTITION orders_2;
--> ERROR 23503
ALTER TABLE orders ATTACH PARTITION orders_1 FOR VALUES FROM (10) TO (20);
--> ALTER TABLE
BEGIN; SELECT count(*) FROM log;
--> BEGIN
--> count:int8
--> 0
[b] INSERT INTO orders VALUES (10); INSERT INTO tickets VALUES (3, 10);
--> INSERT 0 1
--> INSERT 0 1
ALTER TABLE orders DETACH PARTITION orders_1; COMMIT;
--> ERROR 40001

=== the_children_of_a_partition_are_found_under_any_bounds
CREATE TABLE orders (shop text, id int, PRIMARY KEY (id, shop)) PARTITION BY LIST (shop);
  CREATE TABLE north PARTITION OF orders FOR VALUES IN ('a', 'Z', NULL); CREATE TABLE rest PARTITION OF orders DEFAULT;
  CREATE TABLE south PARTITION OF orders FOR VALUES IN ('b') PARTITION BY RANGE (id, shop);
  CREATE TABLE south_1 PARTITION OF south FOR VALUES FROM (0, 'b') TO (5, 'c'); CREATE TABLE south_2 PARTITION OF south FOR VALUES FROM (5, 'c') TO (9, 'a');
  CREATE TABLE tickets (id int, shop varchar COLLATE "en-x-icu", FOREIGN KEY (shop, id) REFERENCES orders (shop, id)); CREATE INDEX ON tickets (shop); CREATE INDEX ON tickets (id);
  INSERT INTO orders VALUES ('Z', 1), ('x', 1), ('b', 5), ('b', 6); INSERT INTO tickets VALUES (1, 'Z'), (1, 'x'), (5, 'b');
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE INDEX
--> CREATE INDEX
--> INSERT 0 4
--> INSERT 0 3
ALTER TABLE orders DETACH PARTITION north;
--> ERROR 23503
ALTER TABLE orders DETACH PARTITION rest;
--> ERROR 23503
ALTER TABLE orders DETACH PARTITION south;
--> ERROR 23503
ALTER TABLE south DETACH PARTITION south_1;
--> ERROR 23503
ALTER TABLE south DETACH PARTITION south_2;
--> ALTER TABLE

=== a_foreign_key_on_a_new_empty_column_reads_no_row
-- Fixed (S4): the change read the whole table, and failed if that was written meanwhile.
CREATE TABLE promos (id int PRIMARY KEY, code int, UNIQUE (id, code)); CREATE TABLE tickets (id int PRIMARY KEY); INSERT INTO tickets VALUES (1);
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 1
BEGIN; SELECT count(*) FROM promos;
--> BEGIN
--> count:int8
--> 0
[b] INSERT INTO tickets VALUES (2);
--> INSERT 0 1
ALTER TABLE tickets ADD promo int REFERENCES promos; COMMIT;
--> ALTER TABLE
--> COMMIT
INSERT INTO tickets VALUES (3, 99);
--> ERROR 23503
ALTER TABLE tickets ADD voucher int DEFAULT 99 REFERENCES promos;
--> ERROR 23503
ALTER TABLE tickets ADD voucher int DEFAULT 99 + 0 * random() REFERENCES promos;
--> ERROR 23503
ALTER TABLE tickets ADD code int, ADD FOREIGN KEY (id, code) REFERENCES promos (id, code) MATCH FULL;
--> ERROR 23503
ALTER TABLE tickets ADD code int, ADD FOREIGN KEY (id, code) REFERENCES promos (id, code);
--> ALTER TABLE
