=== a_superuser_loads_fixtures_with_foreign_keys_off
-- Fixed (S5): both ways were refused, so fixtures that list children first failed with 23503.
\except ordinary: only a superuser may turn foreign keys off
CREATE TABLE events (id int PRIMARY KEY); CREATE TABLE tickets (id int PRIMARY KEY, event int REFERENCES events ON DELETE CASCADE);
--> CREATE TABLE
--> CREATE TABLE
ALTER TABLE tickets DISABLE TRIGGER ALL;
--> ALTER TABLE
INSERT INTO tickets VALUES (1, 1), (2, 2);
--> INSERT 0 2
INSERT INTO events VALUES (1), (2), (3);
--> INSERT 0 3
-- The parent's side is still on.
DELETE FROM events WHERE id = 2;
--> DELETE 1
ALTER TABLE tickets ENABLE TRIGGER ALL; ALTER TABLE events DISABLE TRIGGER ALL;
--> ALTER TABLE
--> ALTER TABLE
INSERT INTO tickets VALUES (4, 4);
--> ERROR 23503
DELETE FROM events WHERE id = 1;
--> DELETE 1
ALTER TABLE events ENABLE TRIGGER ALL; SET session_replication_role = replica;
--> ALTER TABLE
--> SET
INSERT INTO tickets VALUES (5, 5), (3, 3);
--> INSERT 0 2
DELETE FROM events WHERE id = 3;
--> DELETE 1
[b] INSERT INTO tickets VALUES (6, 6);
--> ERROR 23503
RESET session_replication_role;
--> RESET
INSERT INTO tickets VALUES (7, 7);
--> ERROR 23503
SELECT * FROM tickets;
--> id:int4 | event:int4
--> 1 | 1
--> 3 | 3
--> 5 | 5

=== only_a_superuser_turns_foreign_keys_off
\except superuser: it may
CREATE TABLE events (id int PRIMARY KEY); CREATE TABLE tickets (id int PRIMARY KEY, event int REFERENCES events);
--> CREATE TABLE
--> CREATE TABLE
ALTER TABLE tickets DISABLE TRIGGER ALL;
--> ERROR 42501
SET session_replication_role = replica;
--> ERROR 42501
ALTER TABLE tickets ENABLE TRIGGER ALL;
--> ERROR 42501
ALTER TABLE tickets ENABLE TRIGGER USER;
--> ALTER TABLE

=== a_cascade_stops_at_a_table_whose_triggers_are_disabled
-- Fixed (S1): only the statement's own table was spared, so a cascade went on through the orders and deleted their tickets.
\except ordinary: only a superuser may turn foreign keys off
CREATE TABLE events (id int PRIMARY KEY);
  CREATE TABLE orders (id int PRIMARY KEY, event int UNIQUE REFERENCES events ON DELETE CASCADE ON UPDATE CASCADE);
  CREATE TABLE tickets (id int PRIMARY KEY, order_id int REFERENCES orders ON DELETE CASCADE);
  CREATE TABLE notes (id int PRIMARY KEY, event int REFERENCES orders (event) ON UPDATE SET NULL ON DELETE RESTRICT);
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
INSERT INTO events VALUES (1), (2), (3), (4); INSERT INTO orders SELECT 10 * id, id FROM events;
  INSERT INTO tickets SELECT 10 * id, id FROM orders; INSERT INTO notes SELECT id, event FROM orders;
--> INSERT 0 4
--> INSERT 0 4
--> INSERT 0 4
--> INSERT 0 4
ALTER TABLE orders DISABLE TRIGGER ALL;
--> ALTER TABLE
DELETE FROM events WHERE id = 1;
--> DELETE 1
UPDATE events SET id = 9 WHERE id = 2;
--> UPDATE 1
-- With triggers, the actions go row by row.
CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$;
  CREATE TRIGGER told AFTER DELETE ON orders FOR EACH ROW EXECUTE FUNCTION tell();
  CREATE TRIGGER told AFTER DELETE ON events FOR EACH ROW EXECUTE FUNCTION tell();
--> CREATE FUNCTION
--> CREATE TRIGGER
--> CREATE TRIGGER
WITH more AS (DELETE FROM events WHERE id = 4) DELETE FROM events WHERE id = 3;
--> DELETE 1
SELECT * FROM orders;
--> id:int4 | event:int4
--> 20 | 9
SELECT count(*) FROM tickets;
--> count:int8
--> 4
SELECT * FROM notes;
--> id:int4 | event:int4
--> 10 | 1
--> 20 | 2
--> 30 | 3
--> 40 | 4

=== a_foreign_key_that_is_added_after_disable_trigger_all_is_enforced
-- Fixed (S2): the table kept one flag, which also covered the keys that it gained later.
\except ordinary: only a superuser may turn foreign keys off
CREATE TABLE fans (id int PRIMARY KEY); INSERT INTO fans VALUES (1);
  CREATE TABLE orders (id int PRIMARY KEY, fan int CONSTRAINT old_key REFERENCES fans, payer int);
  CREATE TABLE old_notes (order_id int REFERENCES orders ON DELETE CASCADE);
--> CREATE TABLE
--> INSERT 0 1
--> CREATE TABLE
--> CREATE TABLE
ALTER TABLE orders DISABLE TRIGGER ALL;
--> ALTER TABLE
INSERT INTO orders VALUES (10, 1), (11, 1); INSERT INTO old_notes VALUES (11);
--> INSERT 0 2
--> INSERT 0 1
ALTER TABLE orders ADD FOREIGN KEY (payer) REFERENCES fans;
--> ALTER TABLE
INSERT INTO orders VALUES (12, 1, 99);
--> ERROR 23503
INSERT INTO orders VALUES (12, 99, 1);
--> INSERT 0 1
CREATE TABLE tickets (order_id int REFERENCES orders); INSERT INTO tickets VALUES (10);
  CREATE TABLE notes (order_id int REFERENCES orders ON DELETE CASCADE); INSERT INTO notes VALUES (11);
--> CREATE TABLE
--> INSERT 0 1
--> CREATE TABLE
--> INSERT 0 1
DELETE FROM orders WHERE id = 10;
--> ERROR 23503
DELETE FROM orders WHERE id IN (11, 12);
--> DELETE 2
SELECT (SELECT count(*) FROM old_notes) AS old, (SELECT count(*) FROM notes) AS new;
--> old:int8 | new:int8
--> 1 | 0
-- A change of type makes its key anew.
ALTER TABLE orders ALTER fan TYPE bigint;
--> ALTER TABLE
INSERT INTO orders VALUES (13, 99, 1);
--> ERROR 23503
ALTER TABLE orders DISABLE TRIGGER ALL;
--> ALTER TABLE
INSERT INTO orders VALUES (13, 99, 99); DELETE FROM orders;
--> INSERT 0 1
--> DELETE 2
ALTER TABLE orders DROP CONSTRAINT old_key, ADD CONSTRAINT old_key FOREIGN KEY (fan) REFERENCES fans;
--> ALTER TABLE
INSERT INTO orders VALUES (14, 99, 1);
--> ERROR 23503

=== each_partition_has_its_own_ends_of_keys
\except ordinary: only a superuser may turn foreign keys off
CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY RANGE (id);
  CREATE TABLE orders_1 PARTITION OF orders FOR VALUES FROM (0) TO (10);
  CREATE TABLE tickets (id int, order_id int REFERENCES orders ON DELETE CASCADE) PARTITION BY RANGE (id);
  CREATE TABLE tickets_1 PARTITION OF tickets FOR VALUES FROM (0) TO (10);
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
ALTER TABLE orders_1 DISABLE TRIGGER ALL; ALTER TABLE tickets_1 DISABLE TRIGGER ALL;
--> ALTER TABLE
--> ALTER TABLE
CREATE TABLE orders_2 PARTITION OF orders FOR VALUES FROM (10) TO (20);
  CREATE TABLE tickets_2 PARTITION OF tickets FOR VALUES FROM (10) TO (20);
--> CREATE TABLE
--> CREATE TABLE
INSERT INTO orders VALUES (1), (2), (11); INSERT INTO tickets VALUES (1, 1), (2, 11), (3, 2), (11, 1), (12, 11);
--> INSERT 0 3
--> INSERT 0 5
INSERT INTO tickets VALUES (13, 5);
--> ERROR 23503
DELETE FROM orders WHERE id <> 2;
--> DELETE 2
SELECT * FROM tickets;
--> id:int4 | order_id:int4
--> 1 | 1
--> 11 | 1
--> 3 | 2
-- A partition that leaves has a key of its own, whose parents' end is new.
ALTER TABLE tickets DETACH PARTITION tickets_1;
--> ALTER TABLE
DELETE FROM orders;
--> DELETE 1
INSERT INTO tickets_1 VALUES (4, 5);
--> INSERT 0 1
SELECT * FROM tickets_1;
--> id:int4 | order_id:int4
--> 1 | 1
--> 4 | 5

=== a_load_skips_the_keys_that_are_off
-- Fixed (S5): a staged load was checked all the same.
\except ordinary: only a superuser may turn foreign keys off
CREATE TABLE events (id int PRIMARY KEY);
  CREATE TABLE tickets (id int PRIMARY KEY, event int REFERENCES events, note text); CREATE TABLE seats (LIKE tickets INCLUDING ALL);
  ALTER TABLE seats ADD FOREIGN KEY (event) REFERENCES events DEFERRABLE INITIALLY DEFERRED; ALTER TABLE seats DISABLE TRIGGER ALL;
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> ALTER TABLE
--> ALTER TABLE
INSERT INTO seats SELECT n, n, repeat('x', 100) FROM generate_series(1, 2000) n;
--> INSERT 0 2000
SET session_replication_role = replica;
--> SET
INSERT INTO tickets SELECT * FROM seats;
--> INSERT 0 2000
INSERT INTO tickets SELECT -id, event, note FROM seats;
--> INSERT 0 2000
RESET session_replication_role;
--> RESET
INSERT INTO tickets SELECT id + 5000, event, note FROM seats;
--> ERROR 23503

=== a_row_that_was_written_with_keys_off_is_checked_by_its_next_update
-- Fixed (S2): only a key that was not valid was checked again, so the orphan committed.
\except ordinary: only a superuser may turn foreign keys off
CREATE TABLE events (id int PRIMARY KEY); CREATE TABLE tickets (id int PRIMARY KEY, event int REFERENCES events, n int DEFAULT 0);
--> CREATE TABLE
--> CREATE TABLE
BEGIN; SET LOCAL session_replication_role = replica; INSERT INTO tickets VALUES (1, 99); RESET session_replication_role;
--> BEGIN
--> SET
--> INSERT 0 1
--> RESET
SAVEPOINT loaded;
--> SAVEPOINT
UPDATE tickets SET n = 1 WHERE id = 1;
--> ERROR 23503
ROLLBACK TO loaded;
--> ROLLBACK
UPDATE tickets SET n = n + 1 WHERE id = 1;
--> ERROR 23503
ROLLBACK TO loaded;
--> ROLLBACK
SET LOCAL session_replication_role = replica; UPDATE tickets SET n = 2 WHERE id = 1; COMMIT;
--> SET
--> UPDATE 1
--> COMMIT
-- In a later transaction it is an old orphan.
UPDATE tickets SET n = 3 WHERE id = 1;
--> UPDATE 1
BEGIN; ALTER TABLE tickets DISABLE TRIGGER ALL; INSERT INTO tickets VALUES (2, 99); ALTER TABLE tickets ENABLE TRIGGER ALL;
--> BEGIN
--> ALTER TABLE
--> INSERT 0 1
--> ALTER TABLE
UPDATE tickets SET n = 1 WHERE id = 2;
--> ERROR 23503
ROLLBACK;
--> ROLLBACK

=== a_validation_finds_an_orphan_that_was_loaded_with_foreign_keys_off
-- Fixed (S2): it read the transaction's snapshot, and called the key valid.
\except ordinary: only a superuser may turn foreign keys off
CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE tickets (id int PRIMARY KEY, order_id int);
  INSERT INTO orders VALUES (1); INSERT INTO tickets VALUES (1, 1), (2, 2);
  ALTER TABLE tickets ADD CONSTRAINT ordered FOREIGN KEY (order_id) REFERENCES orders NOT VALID;
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 1
--> INSERT 0 2
--> ALTER TABLE
BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM tickets WHERE id = 2;
--> BEGIN
--> DELETE 1
[b] SET session_replication_role = replica; INSERT INTO tickets VALUES (3, 99);
--> SET
--> INSERT 0 1
ALTER TABLE tickets VALIDATE CONSTRAINT ordered;
--> ERROR 23503
ROLLBACK;
--> ROLLBACK
[b] DELETE FROM tickets WHERE id = 3;
--> DELETE 1
BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO orders VALUES (2);
--> BEGIN
--> INSERT 0 1
[b] DELETE FROM orders WHERE id = 1;
--> DELETE 1
ALTER TABLE tickets VALIDATE CONSTRAINT ordered;
--> ERROR 23503
ROLLBACK;
--> ROLLBACK
-- What the transaction has mended counts, and so does what others have mended since.
BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO orders VALUES (2);
--> BEGIN
--> INSERT 0 1
[b] INSERT INTO orders VALUES (1), (5); INSERT INTO tickets VALUES (5, 5);
--> INSERT 0 2
--> INSERT 0 1
ALTER TABLE tickets VALIDATE CONSTRAINT ordered;
--> ALTER TABLE
COMMIT;
--> COMMIT

=== an_old_orphan_keeps_no_other_partition_from_going
-- Fixed (S5): every orphan of a valid key failed the detaching of any partition, and the key's validation.
\except ordinary: only a superuser may turn foreign keys off
CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY RANGE (id);
  CREATE TABLE orders_1 PARTITION OF orders FOR VALUES FROM (100) TO (200);
  CREATE TABLE orders_2 PARTITION OF orders FOR VALUES FROM (200) TO (300);
  CREATE TABLE orders_3 PARTITION OF orders FOR VALUES FROM (300) TO (400);
  CREATE TABLE tickets (id int PRIMARY KEY, order_id int CONSTRAINT ordered REFERENCES orders);
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
INSERT INTO orders VALUES (100), (300), (301); INSERT INTO tickets VALUES (1, 300), (2, 301);
--> INSERT 0 3
--> INSERT 0 2
SET session_replication_role = replica; DELETE FROM orders WHERE id = 300; RESET session_replication_role;
--> SET
--> DELETE 1
--> RESET
ALTER TABLE orders DETACH PARTITION orders_1;
--> ALTER TABLE
ALTER TABLE orders DETACH PARTITION orders_2;
--> ALTER TABLE
ALTER TABLE orders DETACH PARTITION orders_3;
--> ERROR 23503
ALTER TABLE tickets VALIDATE CONSTRAINT ordered;
--> ALTER TABLE

=== a_former_superuser_gives_no_function_the_setting
-- Fixed (S3): the session went by what its role had been when it logged in.
\except ordinary: it makes a superuser
CREATE ROLE boss LOGIN SUPERUSER; GRANT CREATE ON SCHEMA public TO boss;
--> CREATE ROLE
--> GRANT
[b] \connect user=boss
[b] CREATE FUNCTION first() RETURNS int LANGUAGE sql AS 'SELECT 1';
--> CREATE FUNCTION
ALTER ROLE boss NOSUPERUSER;
--> ALTER ROLE
[b] CREATE FUNCTION load() RETURNS int SET session_replication_role = replica LANGUAGE sql AS 'SELECT 1';
--> ERROR 42501
[b] ALTER FUNCTION first SET session_replication_role = replica;
--> ERROR 42501

=== a_load_is_not_blamed_for_old_orphans
-- Fixed (S5): a staged load checked the rows that it had only copied.
\except ordinary: only a superuser may turn foreign keys off
CREATE TABLE events (id int PRIMARY KEY); CREATE TABLE tickets (id int PRIMARY KEY, event int REFERENCES events DEFERRABLE, note text);
  INSERT INTO events VALUES (1);
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 1
SET session_replication_role = replica; INSERT INTO tickets VALUES (0, 99); RESET session_replication_role;
--> SET
--> INSERT 0 1
--> RESET
INSERT INTO tickets SELECT n, 1, repeat('x', 100) FROM generate_series(1, 2000) n;
--> INSERT 0 2000
BEGIN; SET CONSTRAINTS ALL DEFERRED; INSERT INTO tickets SELECT -n, 1, repeat('x', 100) FROM generate_series(1, 2000) n; COMMIT;
--> BEGIN
--> SET CONSTRAINTS
--> INSERT 0 2000
--> COMMIT
INSERT INTO tickets SELECT n, CASE n WHEN 4000 THEN 99 ELSE 1 END, repeat('x', 100) FROM generate_series(3001, 5000) n;
--> ERROR 23503

=== a_key_whose_column_is_given_its_own_type_is_turned_on_again
-- Fixed (S2): the key stayed off, since the catalog was as before, and a DELETE left orphans.
\except ordinary: only a superuser may turn foreign keys off
CREATE TABLE shows (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE early PARTITION OF shows FOR VALUES FROM (0) TO (10);
  CREATE TABLE seats (id int PRIMARY KEY, show int REFERENCES shows); INSERT INTO shows VALUES (1); INSERT INTO seats VALUES (1, 1);
--> ok
ALTER TABLE shows DISABLE TRIGGER ALL;
--> ALTER TABLE
ALTER TABLE seats ALTER show TYPE int;
--> ALTER TABLE
DELETE FROM shows;
--> ERROR 23503
CREATE TABLE fans (id int PRIMARY KEY); CREATE TABLE orders (fan int REFERENCES fans); ALTER TABLE orders DISABLE TRIGGER ALL;
--> ok
ALTER TABLE fans ALTER id TYPE int;
--> ALTER TABLE
INSERT INTO orders VALUES (1);
--> ERROR 23503

=== switching_a_partitioned_tables_triggers_spares_a_partitions_own_keys
-- Fixed (S2): the keys that only the partition had were turned off too.
\except ordinary: only a superuser may turn foreign keys off
CREATE TABLE buyers (id int PRIMARY KEY); CREATE TABLE shows (id int PRIMARY KEY);
  CREATE TABLE orders (id int PRIMARY KEY, buyer int, show int REFERENCES shows) PARTITION BY RANGE (id);
  CREATE TABLE recent PARTITION OF orders FOR VALUES FROM (0) TO (10); ALTER TABLE recent ADD FOREIGN KEY (buyer) REFERENCES buyers;
  CREATE TABLE lines (order_id int REFERENCES recent ON DELETE CASCADE); INSERT INTO orders VALUES (1); INSERT INTO lines VALUES (1);
--> ok
ALTER TABLE orders DISABLE TRIGGER ALL; DELETE FROM orders;
--> ALTER TABLE
--> DELETE 1
TABLE lines;
--> order_id:int4
INSERT INTO orders VALUES (2, 99, NULL);
--> ERROR 23503
INSERT INTO orders VALUES (2, NULL, 99);
--> INSERT 0 1
ALTER TABLE recent DISABLE TRIGGER ALL; ALTER TABLE orders ENABLE TRIGGER ALL;
--> ALTER TABLE
--> ALTER TABLE
INSERT INTO orders VALUES (3, 99, NULL);
--> INSERT 0 1
INSERT INTO orders VALUES (4, NULL, 99);
--> ERROR 23503
