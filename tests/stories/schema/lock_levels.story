=== these_changes_pass_an_open_writer
-- PostgreSQL takes SHARE UPDATE EXCLUSIVE or less for each, so neither side waits or fails.
CREATE TABLE events (id int PRIMARY KEY); CREATE TYPE kind AS ENUM ('seat');
  CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
  CREATE TABLE orders (id serial PRIMARY KEY, event int, total int, kind kind DEFAULT 'seat', note text);
  CREATE INDEX by_total ON orders (total); CREATE INDEX by_note ON orders (lower(note)); CREATE VIEW recent AS SELECT * FROM orders;
  CREATE TRIGGER stamped BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION stamp(); CREATE POLICY own ON orders USING (true);
  INSERT INTO events VALUES (1); INSERT INTO orders (event, total) VALUES (1, 5);
  ALTER TABLE orders ADD CONSTRAINT paid CHECK (total > 0) NOT VALID, ADD CONSTRAINT known FOREIGN KEY (event) REFERENCES events NOT VALID;
--> ok
[buyer] BEGIN; INSERT INTO orders (event, total) VALUES (1, 7);
--> BEGIN
--> INSERT 0 1
COMMENT ON TABLE orders IS 'sold';
--> COMMENT
COMMENT ON COLUMN orders.total IS 'in cents';
--> COMMENT
COMMENT ON INDEX by_total IS 'for reports';
--> COMMENT
COMMENT ON CONSTRAINT paid ON orders IS 'no gifts';
--> COMMENT
COMMENT ON TRIGGER stamped ON orders IS 'stamps';
--> COMMENT
COMMENT ON POLICY own ON orders IS 'all';
--> COMMENT
COMMENT ON SEQUENCE orders_id_seq IS 'ids';
--> COMMENT
COMMENT ON FUNCTION stamp IS 'stamps';
--> COMMENT
COMMENT ON TYPE kind IS 'kinds';
--> COMMENT
COMMENT ON VIEW recent IS 'all';
--> COMMENT
ALTER TABLE orders SET (fillfactor = 70, autovacuum_enabled = false);
--> ALTER TABLE
ALTER TABLE orders RESET (fillfactor);
--> ALTER TABLE
ALTER TABLE orders ALTER total SET STATISTICS 500;
--> ALTER TABLE
ALTER TABLE orders ALTER total SET (n_distinct = 5);
--> ALTER TABLE
ALTER TABLE orders CLUSTER ON by_total;
--> ALTER TABLE
ALTER TABLE orders SET WITHOUT CLUSTER;
--> ALTER TABLE
ALTER INDEX by_total RENAME TO by_sum;
--> ALTER INDEX
ALTER TABLE orders VALIDATE CONSTRAINT paid;
--> ALTER TABLE
ALTER TABLE orders VALIDATE CONSTRAINT known;
--> ALTER TABLE
ANALYZE orders;
--> ANALYZE
GRANT SELECT ON orders TO PUBLIC;
--> GRANT
CREATE VIEW large AS SELECT * FROM orders WHERE total > 100;
--> CREATE VIEW
VACUUM orders;
--> VACUUM
[buyer] INSERT INTO orders (event, total) VALUES (1, 7);
--> INSERT 0 1
[buyer] COMMIT;
--> COMMIT
SELECT conname, convalidated FROM pg_constraint WHERE conname IN ('paid', 'known');
--> conname:name | convalidated:bool
--> known | t
--> paid | t

=== writers_pass_these_changes_while_they_are_open
CREATE TABLE events (id int PRIMARY KEY); CREATE TYPE kind AS ENUM ('seat');
  CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
  CREATE TABLE orders (id serial PRIMARY KEY, event int, total int, kind kind DEFAULT 'seat', note text);
  CREATE INDEX by_total ON orders (total); CREATE INDEX by_note ON orders (lower(note)); CREATE VIEW recent AS SELECT * FROM orders;
  CREATE TRIGGER stamped BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION stamp(); CREATE POLICY own ON orders USING (true);
  INSERT INTO events VALUES (1); INSERT INTO orders (event, total) VALUES (1, 5);
  ALTER TABLE orders ADD CONSTRAINT paid CHECK (total > 0) NOT VALID, ADD CONSTRAINT known FOREIGN KEY (event) REFERENCES events NOT VALID;
--> ok
[early] BEGIN; INSERT INTO orders (event, total) VALUES (1, 7);
--> BEGIN
--> INSERT 0 1
BEGIN;
--> BEGIN
COMMENT ON TABLE orders IS 'sold';
--> COMMENT
COMMENT ON COLUMN orders.total IS 'in cents';
--> COMMENT
COMMENT ON INDEX by_total IS 'for reports';
--> COMMENT
COMMENT ON CONSTRAINT paid ON orders IS 'no gifts';
--> COMMENT
COMMENT ON TRIGGER stamped ON orders IS 'stamps';
--> COMMENT
COMMENT ON POLICY own ON orders IS 'all';
--> COMMENT
COMMENT ON SEQUENCE orders_id_seq IS 'ids';
--> COMMENT
COMMENT ON FUNCTION stamp IS 'stamps';
--> COMMENT
COMMENT ON TYPE kind IS 'kinds';
--> COMMENT
COMMENT ON VIEW recent IS 'all';
--> COMMENT
ALTER TABLE orders SET (fillfactor = 70, autovacuum_enabled = false);
--> ALTER TABLE
ALTER TABLE orders RESET (fillfactor);
--> ALTER TABLE
ALTER TABLE orders ALTER total SET STATISTICS 500;
--> ALTER TABLE
ALTER TABLE orders ALTER total SET (n_distinct = 5);
--> ALTER TABLE
ALTER TABLE orders CLUSTER ON by_total;
--> ALTER TABLE
ALTER TABLE orders SET WITHOUT CLUSTER;
--> ALTER TABLE
ALTER INDEX by_total RENAME TO by_sum;
--> ALTER INDEX
ALTER TABLE orders VALIDATE CONSTRAINT paid;
--> ALTER TABLE
ALTER TABLE orders VALIDATE CONSTRAINT known;
--> ALTER TABLE
ANALYZE orders;
--> ANALYZE
GRANT SELECT ON orders TO PUBLIC;
--> GRANT
CREATE VIEW large AS SELECT * FROM orders WHERE total > 100;
--> CREATE VIEW
[buyer] INSERT INTO orders (event, total) VALUES (1, 7);
--> INSERT 0 1
[buyer] UPDATE events SET id = id;
--> UPDATE 1
[late] BEGIN; INSERT INTO orders (event, total) VALUES (1, 7);
--> BEGIN
--> INSERT 0 1
[early] COMMIT;
--> COMMIT
COMMIT;
--> COMMIT
[late] COMMIT;
--> COMMIT
SELECT count(*), obj_description('orders'::regclass) FROM orders;
--> count:int8 | obj_description:text
--> 4 | sold

=== a_concurrent_change_waits_for_earlier_writers_and_lets_later_ones_pass
CREATE TABLE events (id int PRIMARY KEY); CREATE TYPE kind AS ENUM ('seat');
  CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
  CREATE TABLE orders (id serial PRIMARY KEY, event int, total int, kind kind DEFAULT 'seat', note text);
  CREATE INDEX by_total ON orders (total); CREATE INDEX by_note ON orders (lower(note)); CREATE VIEW recent AS SELECT * FROM orders;
  CREATE TRIGGER stamped BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION stamp(); CREATE POLICY own ON orders USING (true);
  INSERT INTO events VALUES (1); INSERT INTO orders (event, total) VALUES (1, 5);
  ALTER TABLE orders ADD CONSTRAINT paid CHECK (total > 0) NOT VALID, ADD CONSTRAINT known FOREIGN KEY (event) REFERENCES events NOT VALID;
--> ok
[slow] BEGIN; INSERT INTO orders (event, total) VALUES (1, 7);
--> BEGIN
--> INSERT 0 1
CREATE INDEX CONCURRENTLY by_event ON orders (event);
--> waits
[buyer] INSERT INTO orders (event, total) VALUES (1, 7);
--> INSERT 0 1
[slow] COMMIT;
--> COMMIT
[a] ...
--> CREATE INDEX
[slow] BEGIN; INSERT INTO orders (event, total) VALUES (1, 7);
--> BEGIN
--> INSERT 0 1
CREATE UNIQUE INDEX CONCURRENTLY once ON orders (total, id);
--> waits
[buyer] INSERT INTO orders (event, total) VALUES (1, 7);
--> INSERT 0 1
[slow] COMMIT;
--> COMMIT
[a] ...
--> CREATE INDEX
[slow] BEGIN; INSERT INTO orders (event, total) VALUES (1, 7);
--> BEGIN
--> INSERT 0 1
REINDEX INDEX CONCURRENTLY by_note;
--> waits
[buyer] INSERT INTO orders (event, total) VALUES (1, 7);
--> INSERT 0 1
[slow] COMMIT;
--> COMMIT
[a] ...
--> REINDEX
[slow] BEGIN; INSERT INTO orders (event, total) VALUES (1, 7);
--> BEGIN
--> INSERT 0 1
DROP INDEX CONCURRENTLY by_total;
--> waits
[buyer] INSERT INTO orders (event, total) VALUES (1, 7);
--> INSERT 0 1
[slow] COMMIT;
--> COMMIT
[a] ...
--> DROP INDEX
SELECT count(*) FROM orders WHERE event = 1;
--> count:int8
--> 9
[slow] BEGIN; INSERT INTO orders (event, total) VALUES (1, 7);
--> BEGIN
--> INSERT 0 1
SET lock_timeout = '200ms';
--> SET
DROP INDEX CONCURRENTLY by_event;
--> ERROR 55P03
[slow] COMMIT;
--> COMMIT

=== these_changes_wait_for_an_open_writer
-- PostgreSQL takes SHARE or more for each. At the default level nobody waits, and the later commit fails.
\except rc-snapshot: it has no locks on tables
CREATE TABLE events (id int PRIMARY KEY); CREATE TYPE kind AS ENUM ('seat');
  CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
  CREATE TABLE orders (id serial PRIMARY KEY, event int, total int, kind kind DEFAULT 'seat', note text);
  CREATE INDEX by_total ON orders (total); CREATE INDEX by_note ON orders (lower(note)); CREATE VIEW recent AS SELECT * FROM orders;
  CREATE TRIGGER stamped BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION stamp(); CREATE POLICY own ON orders USING (true);
  INSERT INTO events VALUES (1); INSERT INTO orders (event, total) VALUES (1, 5);
  ALTER TABLE orders ADD CONSTRAINT paid CHECK (total > 0) NOT VALID, ADD CONSTRAINT known FOREIGN KEY (event) REFERENCES events NOT VALID;
--> ok
[buyer] BEGIN; INSERT INTO orders (event, total) VALUES (1, 7);
--> BEGIN
--> INSERT 0 1
CREATE INDEX by_event ON orders (event);
--> waits
[buyer] COMMIT;
--> COMMIT
[a] ...
--> CREATE INDEX
[buyer] BEGIN; INSERT INTO orders (event, total) VALUES (1, 7);
--> BEGIN
--> INSERT 0 1
ALTER TABLE orders ADD seat int;
--> waits
[buyer] COMMIT;
--> COMMIT
[a] ...
--> ALTER TABLE
[buyer] BEGIN; INSERT INTO orders (event, total) VALUES (1, 7);
--> BEGIN
--> INSERT 0 1
ALTER TABLE orders ALTER seat SET DEFAULT 1;
--> waits
[buyer] COMMIT;
--> COMMIT
[a] ...
--> ALTER TABLE
[buyer] BEGIN; INSERT INTO orders (event, total) VALUES (1, 7);
--> BEGIN
--> INSERT 0 1
ALTER TABLE orders ALTER total SET NOT NULL;
--> waits
[buyer] COMMIT;
--> COMMIT
[a] ...
--> ALTER TABLE
[buyer] BEGIN; INSERT INTO orders (event, total) VALUES (1, 7);
--> BEGIN
--> INSERT 0 1
ALTER TABLE orders RENAME note TO remark;
--> waits
[buyer] COMMIT;
--> COMMIT
[a] ...
--> ALTER TABLE
[buyer] BEGIN; INSERT INTO orders (event, total) VALUES (1, 7);
--> BEGIN
--> INSERT 0 1
ALTER TABLE orders ADD CHECK (total < 100) NOT VALID;
--> waits
[buyer] COMMIT;
--> COMMIT
[a] ...
--> ALTER TABLE
[buyer] BEGIN; INSERT INTO orders (event, total) VALUES (1, 7);
--> BEGIN
--> INSERT 0 1
ALTER TABLE orders DROP CONSTRAINT paid;
--> waits
[buyer] COMMIT;
--> COMMIT
[a] ...
--> ALTER TABLE
[buyer] BEGIN; INSERT INTO orders (event, total) VALUES (1, 7);
--> BEGIN
--> INSERT 0 1
ALTER TABLE orders DISABLE TRIGGER stamped;
--> waits
[buyer] COMMIT;
--> COMMIT
[a] ...
--> ALTER TABLE
[buyer] BEGIN; INSERT INTO orders (event, total) VALUES (1, 7);
--> BEGIN
--> INSERT 0 1
ALTER TABLE orders REPLICA IDENTITY FULL;
--> waits
[buyer] COMMIT;
--> COMMIT
[a] ...
--> ALTER TABLE
[buyer] BEGIN; INSERT INTO orders (event, total) VALUES (1, 7);
--> BEGIN
--> INSERT 0 1
ALTER TABLE orders ENABLE ROW LEVEL SECURITY;
--> waits
[buyer] COMMIT;
--> COMMIT
[a] ...
--> ALTER TABLE
[buyer] BEGIN; INSERT INTO orders (event, total) VALUES (1, 7);
--> BEGIN
--> INSERT 0 1
ALTER TABLE orders SET (fillfactor = 50), ADD gate int;
--> waits
[buyer] COMMIT;
--> COMMIT
[a] ...
--> ALTER TABLE
[buyer] BEGIN; INSERT INTO orders (event, total) VALUES (1, 7);
--> BEGIN
--> INSERT 0 1
DROP INDEX by_total;
--> waits
[buyer] COMMIT;
--> COMMIT
[a] ...
--> DROP INDEX
[buyer] BEGIN; INSERT INTO orders (event, total) VALUES (1, 7);
--> BEGIN
--> INSERT 0 1
DROP TRIGGER stamped ON orders;
--> waits
[buyer] COMMIT;
--> COMMIT
[a] ...
--> DROP TRIGGER
[buyer] BEGIN; INSERT INTO orders (event, total) VALUES (1, 7);
--> BEGIN
--> INSERT 0 1
TRUNCATE orders;
--> waits
[buyer] COMMIT;
--> COMMIT
[a] ...
--> TRUNCATE TABLE

=== a_later_change_does_not_undo_a_comment
CREATE TABLE orders (id int PRIMARY KEY, total int); CREATE TABLE stock (id int PRIMARY KEY, n int); INSERT INTO stock VALUES (1, 1);
--> ok
[b] BEGIN; INSERT INTO orders VALUES (1, 1); CREATE TABLE other (id int);
--> BEGIN
--> INSERT 0 1
--> CREATE TABLE
COMMENT ON TABLE orders IS 'sold';
--> COMMENT
UPDATE stock SET n = 2;
--> UPDATE 1
[b] SELECT id FROM stock FOR UPDATE;
--> id:int4
--> 1
[b] ALTER TABLE orders ADD seat int;
--> ALTER TABLE
[b] COMMIT;
--> COMMIT
BEGIN; COMMENT ON COLUMN orders.total IS 'in cents';
--> BEGIN
--> COMMENT
[b] ALTER TABLE orders SET (fillfactor = 70);
--> waits
COMMIT;
--> COMMIT
[b] ...
--> ALTER TABLE
SELECT obj_description(oid), col_description(oid, 2), relnatts, reloptions FROM pg_class WHERE relname = 'orders';
--> obj_description:text | col_description:text | relnatts:int2 | reloptions:text[]
--> sold | in cents | 3 | {fillfactor=70}

=== a_validation_beside_writers_misses_no_row
-- An open writer has moved the orphan, which the validation must find in one place or the other.
CREATE TABLE events (id int PRIMARY KEY); CREATE TABLE orders (id int PRIMARY KEY, event int); INSERT INTO orders VALUES (1, 9);
  ALTER TABLE orders ADD CONSTRAINT known FOREIGN KEY (event) REFERENCES events NOT VALID;
--> ok
[buyer] BEGIN; UPDATE orders SET id = 2;
--> BEGIN
--> UPDATE 1
ALTER TABLE orders VALIDATE CONSTRAINT known;
--> ERROR 23503
[buyer] COMMIT;
--> COMMIT

=== a_validation_of_the_transactions_own_constraint_sees_every_write
-- Other writers do not know of that constraint, so one side has to fail.
CREATE TABLE orders (id int PRIMARY KEY, total int);
--> CREATE TABLE
BEGIN; ALTER TABLE orders ADD CONSTRAINT paid CHECK (total > 0) NOT VALID; ALTER TABLE orders VALIDATE CONSTRAINT paid;
--> BEGIN
--> ALTER TABLE
--> ALTER TABLE
[buyer] INSERT INTO orders VALUES (1, 0);
--> INSERT 0 1
--[rc-postgresql]> waits
COMMIT;
--> ERROR 40001
--[rc-postgresql]> COMMIT
[buyer] ...
--> idle
--[rc-postgresql]> ERROR 23514

=== a_validation_after_a_change_of_the_parents_sees_every_write
CREATE TABLE events (id int PRIMARY KEY); CREATE TABLE orders (id int PRIMARY KEY, event int); INSERT INTO events VALUES (1);
  ALTER TABLE orders ADD CONSTRAINT known FOREIGN KEY (event) REFERENCES events NOT VALID;
--> ok
BEGIN; ALTER TABLE events ALTER id TYPE bigint USING id + 1; ALTER TABLE orders VALIDATE CONSTRAINT known;
--> BEGIN
--> ALTER TABLE
--> ALTER TABLE
[buyer] INSERT INTO orders VALUES (1, 1);
--> INSERT 0 1
--[rc-postgresql]> waits
COMMIT;
--> ERROR 40001
--[rc-postgresql]> COMMIT
[buyer] ...
--> idle
--[rc-postgresql]> ERROR 23503

=== a_concurrent_build_fails_no_writer_that_began_before_it
CREATE TABLE orders (id int PRIMARY KEY, fan int); CREATE TABLE fans (id int PRIMARY KEY);
--> ok
[buyer] BEGIN; INSERT INTO fans VALUES (1);
--> BEGIN
--> INSERT 0 1
CREATE INDEX CONCURRENTLY ON orders (fan);
--> CREATE INDEX
[buyer] INSERT INTO orders VALUES (1, 1);
--> INSERT 0 1
-- S5: at the default isolation level, a transaction gets 40001 if it begins before `CREATE INDEX CONCURRENTLY` and first writes that table after the build has begun.
[buyer] COMMIT;
--> COMMIT
--[bug,rc-snapshot]> ERROR 40001
