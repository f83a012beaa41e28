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
