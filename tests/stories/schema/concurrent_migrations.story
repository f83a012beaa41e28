=== a_block_that_drops_a_default_meets_its_rival_on_a_partition
-- Fixed (S2): A block's `DROP DEFAULT` on a parent waits for a partition's open `SET DEFAULT`, commits after it, and leaves that default in force.
[b] \connect
[a] CREATE TABLE log (i int);
--> CREATE TABLE
[a] CREATE TABLE p (id int, n int) PARTITION BY LIST (id);
--> CREATE TABLE
[a] CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1);
--> CREATE TABLE
[b] BEGIN; INSERT INTO log VALUES (1); TABLE log;
--> BEGIN
--> INSERT 0 1
--> i:int4
--> 1
[a] BEGIN; INSERT INTO log VALUES (2); ALTER TABLE p1 ALTER n SET DEFAULT 4;
--> BEGIN
--> INSERT 0 1
--> ALTER TABLE
[b] ALTER TABLE p ALTER n DROP DEFAULT;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> ERROR 40001
--[rc-postgresql]> ALTER TABLE
[b] COMMIT;
--> ROLLBACK
--[rc-postgresql]> COMMIT

=== a_change_that_does_nothing_at_its_snapshot_meets_its_rival
-- Fixed (S2): A change of schema that would do nothing at its snapshot is reported as done and is lost, if another session has changed the object since.
[rival] \connect
[migrator] DROP TABLE IF EXISTS seats CASCADE; CREATE TABLE seats (id int NOT NULL);
  CREATE UNIQUE INDEX one_each ON seats (id); CREATE OR REPLACE VIEW fee AS SELECT 1 AS cents;
--> DROP TABLE
--> CREATE TABLE
--> CREATE INDEX
--> CREATE VIEW
[migrator] BEGIN;
--> BEGIN
[migrator] SELECT 1;
--> ?column?:int4
--> 1
[rival] ALTER TABLE seats ALTER id DROP NOT NULL;
--> ALTER TABLE
[migrator] ALTER TABLE seats ALTER id SET NOT NULL;
--> ALTER TABLE
[migrator] COMMIT;
--> COMMIT
[rival] INSERT INTO seats VALUES (NULL);
--> ERROR 23502
[migrator] DROP TABLE IF EXISTS seats CASCADE; CREATE TABLE seats (id int NOT NULL);
  CREATE UNIQUE INDEX one_each ON seats (id); CREATE OR REPLACE VIEW fee AS SELECT 1 AS cents;
--> DROP TABLE
--> CREATE TABLE
--> CREATE INDEX
--> CREATE VIEW
[migrator] BEGIN;
--> BEGIN
[migrator] SELECT 1;
--> ?column?:int4
--> 1
[rival] DROP INDEX one_each;
--> DROP INDEX
[migrator] CREATE UNIQUE INDEX IF NOT EXISTS one_each ON seats (id);
--> CREATE INDEX
[migrator] COMMIT;
--> COMMIT
[rival] INSERT INTO seats VALUES (1), (1);
--> ERROR 23505
[migrator] DROP TABLE IF EXISTS seats CASCADE; CREATE TABLE seats (id int NOT NULL);
  CREATE UNIQUE INDEX one_each ON seats (id); CREATE OR REPLACE VIEW fee AS SELECT 1 AS cents;
--> DROP TABLE
--> CREATE TABLE
--> CREATE INDEX
--> CREATE VIEW
[migrator] BEGIN;
--> BEGIN
[migrator] SELECT 1;
--> ?column?:int4
--> 1
[rival] CREATE OR REPLACE VIEW fee AS SELECT 2 AS cents;
--> CREATE VIEW
[migrator] CREATE OR REPLACE VIEW fee AS SELECT 1 AS cents;
--> CREATE VIEW
[migrator] COMMIT;
--> COMMIT
[rival] TABLE fee;
--> cents:int4
--> 1
[migrator] DROP TABLE IF EXISTS seats CASCADE; CREATE TABLE seats (id int NOT NULL);
  CREATE UNIQUE INDEX one_each ON seats (id); CREATE OR REPLACE VIEW fee AS SELECT 1 AS cents;
--> DROP TABLE
--> CREATE TABLE
--> CREATE INDEX
--> CREATE VIEW
[migrator] BEGIN;
--> BEGIN
[migrator] SELECT 1;
--> ?column?:int4
--> 1
[rival] CREATE POLICY anybody ON seats USING (true);
--> CREATE POLICY
[migrator] DROP POLICY IF EXISTS anybody ON seats;
--> DROP POLICY
[migrator] COMMIT;
--> COMMIT
[rival] SELECT count(*) FROM pg_policies;
--> count:int8
--> 0
[migrator] DROP TABLE IF EXISTS seats CASCADE; CREATE TABLE seats (id int NOT NULL);
  CREATE UNIQUE INDEX one_each ON seats (id); CREATE OR REPLACE VIEW fee AS SELECT 1 AS cents;
--> DROP TABLE
--> CREATE TABLE
--> CREATE INDEX
--> CREATE VIEW
[rival] BEGIN;
--> BEGIN
[rival] ALTER TABLE seats ALTER id DROP NOT NULL;
--> ALTER TABLE
[migrator] ALTER TABLE seats ALTER id SET NOT NULL;
--> waits
[rival] COMMIT;
--> COMMIT
[migrator] ...
--> ALTER TABLE
[rival] INSERT INTO seats VALUES (NULL);
--> ERROR 23502
[migrator] DROP TABLE IF EXISTS seats CASCADE; CREATE TABLE seats (id int NOT NULL);
  CREATE UNIQUE INDEX one_each ON seats (id); CREATE OR REPLACE VIEW fee AS SELECT 1 AS cents;
--> DROP TABLE
--> CREATE TABLE
--> CREATE INDEX
--> CREATE VIEW
[rival] BEGIN;
--> BEGIN
[rival] DROP INDEX one_each;
--> DROP INDEX
[migrator] CREATE UNIQUE INDEX IF NOT EXISTS one_each ON seats (id);
--> waits
[rival] COMMIT;
--> COMMIT
[migrator] ...
--> CREATE INDEX
[rival] INSERT INTO seats VALUES (1), (1);
--> ERROR 23505
[migrator] DROP TABLE IF EXISTS seats CASCADE; CREATE TABLE seats (id int NOT NULL);
  CREATE UNIQUE INDEX one_each ON seats (id); CREATE OR REPLACE VIEW fee AS SELECT 1 AS cents;
--> DROP TABLE
--> CREATE TABLE
--> CREATE INDEX
--> CREATE VIEW
[rival] BEGIN;
--> BEGIN
[rival] CREATE OR REPLACE VIEW fee AS SELECT 2 AS cents;
--> CREATE VIEW
[migrator] CREATE OR REPLACE VIEW fee AS SELECT 1 AS cents;
--> waits
[rival] COMMIT;
--> COMMIT
[migrator] ...
--> CREATE VIEW
[rival] TABLE fee;
--> cents:int4
--> 1
[migrator] DROP TABLE IF EXISTS seats CASCADE; CREATE TABLE seats (id int NOT NULL);
  CREATE UNIQUE INDEX one_each ON seats (id); CREATE OR REPLACE VIEW fee AS SELECT 1 AS cents;
--> DROP TABLE
--> CREATE TABLE
--> CREATE INDEX
--> CREATE VIEW
[rival] BEGIN;
--> BEGIN
[rival] CREATE POLICY anybody ON seats USING (true);
--> CREATE POLICY
[migrator] DROP POLICY IF EXISTS anybody ON seats;
--> waits
[rival] COMMIT;
--> COMMIT
[migrator] ...
--> DROP POLICY
[rival] SELECT count(*) FROM pg_policies;
--> count:int8
--> 0

=== a_change_that_does_nothing_meets_a_rival_on_a_partition_or_an_owner
-- Fixed (S2): A change of schema that does nothing at its snapshot is still lost if its rival changed a partition, or is an open `OWNER TO`.
\except ordinary: a superuser gives objects to the roles that it is about
[rival] \connect
[migrator] CREATE ROLE shop;
--> CREATE ROLE
[migrator] CREATE ROLE clerk;
--> CREATE ROLE
[migrator] DROP TABLE IF EXISTS seats; CREATE TABLE seats (id int, price int DEFAULT 1) PARTITION BY LIST (id);
  CREATE TABLE rest PARTITION OF seats DEFAULT; ALTER TABLE seats OWNER TO shop;
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> ALTER TABLE
[migrator] BEGIN;
--> BEGIN
[migrator] SELECT 1;
--> ?column?:int4
--> 1
[rival] ALTER TABLE rest ALTER price SET DEFAULT 2;
--> ALTER TABLE
[migrator] ALTER TABLE seats ALTER price SET DEFAULT 1;
--> ALTER TABLE
[migrator] COMMIT;
--> COMMIT
[rival] INSERT INTO rest VALUES (1) RETURNING price;
--> price:int4
--> 1
[migrator] DROP TABLE IF EXISTS seats; CREATE TABLE seats (id int, price int DEFAULT 1) PARTITION BY LIST (id);
  CREATE TABLE rest PARTITION OF seats DEFAULT; ALTER TABLE seats OWNER TO shop;
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> ALTER TABLE
[rival] BEGIN;
--> BEGIN
[rival] ALTER TABLE rest ALTER price SET DEFAULT 2;
--> ALTER TABLE
[migrator] ALTER TABLE seats ALTER price SET DEFAULT 1;
--> waits
[rival] COMMIT;
--> COMMIT
[migrator] ...
--> ALTER TABLE
[rival] INSERT INTO rest VALUES (1) RETURNING price;
--> price:int4
--> 1
[migrator] DROP TABLE IF EXISTS seats; CREATE TABLE seats (id int, price int DEFAULT 1) PARTITION BY LIST (id);
  CREATE TABLE rest PARTITION OF seats DEFAULT; ALTER TABLE seats OWNER TO shop;
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> ALTER TABLE
[rival] BEGIN;
--> BEGIN
[rival] ALTER TABLE seats OWNER TO clerk;
--> ALTER TABLE
[migrator] ALTER TABLE seats OWNER TO shop;
--> waits
[rival] COMMIT;
--> COMMIT
[migrator] ...
--> ALTER TABLE
[rival] SELECT tableowner FROM pg_tables WHERE tablename = 'seats';
--> tableowner:name
--> shop

=== a_change_that_recurses_meets_its_rival_on_a_member_that_it_leaves_alone
-- Fixed (S2): An `ALTER TABLE` that changes some partitions, and finds its work done on the rest, misses a rival's change of one of those.
[migrator] \connect
[rival] CREATE TABLE log (id int);
--> CREATE TABLE
[rival] CREATE FUNCTION double_fee() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.fee := 2 * NEW.fee; RETURN NEW; END';
--> CREATE FUNCTION
[rival] DROP TABLE IF EXISTS seats; CREATE TABLE seats (id int, price int, fee int DEFAULT 1) PARTITION BY LIST (id);
  CREATE TABLE front PARTITION OF seats FOR VALUES IN (1); CREATE TABLE back PARTITION OF seats FOR VALUES IN (2);
  CREATE TRIGGER doubling BEFORE INSERT ON seats FOR EACH ROW EXECUTE FUNCTION double_fee();
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TRIGGER
[rival] SELECT 1;
--> ?column?:int4
--> 1
[migrator] BEGIN;
--> BEGIN
[migrator] SELECT 1;
--> ?column?:int4
--> 1
[rival] INSERT INTO log VALUES (2); ALTER TABLE front ALTER price SET DEFAULT 4;
--> INSERT 0 1
--> ALTER TABLE
[migrator] ALTER TABLE seats ALTER price DROP DEFAULT;
--> ALTER TABLE
[migrator] COMMIT;
--> COMMIT
[rival] INSERT INTO front (id) VALUES (1) RETURNING concat(price, '/', fee);
--> concat:text
--> /2
[rival] DROP TABLE IF EXISTS seats; CREATE TABLE seats (id int, price int, fee int DEFAULT 1) PARTITION BY LIST (id);
  CREATE TABLE front PARTITION OF seats FOR VALUES IN (1); CREATE TABLE back PARTITION OF seats FOR VALUES IN (2);
  CREATE TRIGGER doubling BEFORE INSERT ON seats FOR EACH ROW EXECUTE FUNCTION double_fee();
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TRIGGER
[rival] SELECT 1;
--> ?column?:int4
--> 1
[migrator] BEGIN;
--> BEGIN
[migrator] INSERT INTO log VALUES (1); TABLE log;
--> INSERT 0 1
--> id:int4
--> 1
--> 2
[rival] INSERT INTO log VALUES (2); ALTER TABLE front ALTER price SET DEFAULT 4;
--> INSERT 0 1
--> ALTER TABLE
[migrator] ALTER TABLE seats ALTER price DROP DEFAULT;
--> ERROR 40001
--[rc-postgresql]> ALTER TABLE
[migrator] COMMIT;
--> ROLLBACK
--[rc-postgresql]> COMMIT
[rival] DROP TABLE IF EXISTS seats; CREATE TABLE seats (id int, price int, fee int DEFAULT 1) PARTITION BY LIST (id);
  CREATE TABLE front PARTITION OF seats FOR VALUES IN (1); CREATE TABLE back PARTITION OF seats FOR VALUES IN (2);
  CREATE TRIGGER doubling BEFORE INSERT ON seats FOR EACH ROW EXECUTE FUNCTION double_fee();
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TRIGGER
[rival] ALTER TABLE back ALTER price SET DEFAULT 4;
--> ALTER TABLE
[migrator] BEGIN;
--> BEGIN
[migrator] SELECT 1;
--> ?column?:int4
--> 1
[rival] INSERT INTO log VALUES (2); ALTER TABLE front ALTER price SET DEFAULT 4;
--> INSERT 0 1
--> ALTER TABLE
[migrator] ALTER TABLE seats ALTER price DROP DEFAULT;
--> ALTER TABLE
[migrator] COMMIT;
--> COMMIT
[rival] INSERT INTO front (id) VALUES (1) RETURNING concat(price, '/', fee);
--> concat:text
--> /2
[rival] DROP TABLE IF EXISTS seats; CREATE TABLE seats (id int, price int, fee int DEFAULT 1) PARTITION BY LIST (id);
  CREATE TABLE front PARTITION OF seats FOR VALUES IN (1); CREATE TABLE back PARTITION OF seats FOR VALUES IN (2);
  CREATE TRIGGER doubling BEFORE INSERT ON seats FOR EACH ROW EXECUTE FUNCTION double_fee();
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TRIGGER
[rival] ALTER TABLE back ALTER price SET DEFAULT 4;
--> ALTER TABLE
[migrator] BEGIN;
--> BEGIN
[migrator] INSERT INTO log VALUES (1); TABLE log;
--> INSERT 0 1
--> id:int4
--> 1
--> 2
--> 2
--> 2
--[rc-postgresql]> INSERT 0 1
--[rc-postgresql]> id:int4
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
[rival] INSERT INTO log VALUES (2); ALTER TABLE front ALTER price SET DEFAULT 4;
--> INSERT 0 1
--> ALTER TABLE
[migrator] ALTER TABLE seats ALTER price DROP DEFAULT;
--> ALTER TABLE
[migrator] COMMIT;
--> ERROR 40001
--[rc-postgresql]> COMMIT
[rival] DROP TABLE IF EXISTS seats; CREATE TABLE seats (id int, price int, fee int DEFAULT 1) PARTITION BY LIST (id);
  CREATE TABLE front PARTITION OF seats FOR VALUES IN (1); CREATE TABLE back PARTITION OF seats FOR VALUES IN (2);
  CREATE TRIGGER doubling BEFORE INSERT ON seats FOR EACH ROW EXECUTE FUNCTION double_fee();
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TRIGGER
[rival] SELECT 1;
--> ?column?:int4
--> 1
[migrator] BEGIN;
--> BEGIN
[migrator] SELECT 1;
--> ?column?:int4
--> 1
[rival] INSERT INTO log VALUES (2); ALTER TABLE front ALTER fee SET DEFAULT 4;
--> INSERT 0 1
--> ALTER TABLE
[migrator] ALTER TABLE seats ALTER fee SET DEFAULT 1;
--> ALTER TABLE
[migrator] COMMIT;
--> COMMIT
[rival] INSERT INTO front (id) VALUES (1) RETURNING concat(price, '/', fee);
--> concat:text
--> /2
[rival] DROP TABLE IF EXISTS seats; CREATE TABLE seats (id int, price int, fee int DEFAULT 1) PARTITION BY LIST (id);
  CREATE TABLE front PARTITION OF seats FOR VALUES IN (1); CREATE TABLE back PARTITION OF seats FOR VALUES IN (2);
  CREATE TRIGGER doubling BEFORE INSERT ON seats FOR EACH ROW EXECUTE FUNCTION double_fee();
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TRIGGER
[rival] SELECT 1;
--> ?column?:int4
--> 1
[migrator] BEGIN;
--> BEGIN
[migrator] INSERT INTO log VALUES (1); TABLE log;
--> INSERT 0 1
--> id:int4
--> 1
--> 2
--> 2
--> 2
--> 2
--> 2
--[rc-postgresql]> INSERT 0 1
--[rc-postgresql]> id:int4
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
[rival] INSERT INTO log VALUES (2); ALTER TABLE front ALTER fee SET DEFAULT 4;
--> INSERT 0 1
--> ALTER TABLE
[migrator] ALTER TABLE seats ALTER fee SET DEFAULT 1;
--> ERROR 40001
--[rc-postgresql]> ALTER TABLE
[migrator] COMMIT;
--> ROLLBACK
--[rc-postgresql]> COMMIT
[rival] DROP TABLE IF EXISTS seats; CREATE TABLE seats (id int, price int, fee int DEFAULT 1) PARTITION BY LIST (id);
  CREATE TABLE front PARTITION OF seats FOR VALUES IN (1); CREATE TABLE back PARTITION OF seats FOR VALUES IN (2);
  CREATE TRIGGER doubling BEFORE INSERT ON seats FOR EACH ROW EXECUTE FUNCTION double_fee();
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TRIGGER
[rival] ALTER TABLE back ALTER fee SET DEFAULT 4;
--> ALTER TABLE
[migrator] BEGIN;
--> BEGIN
[migrator] SELECT 1;
--> ?column?:int4
--> 1
[rival] INSERT INTO log VALUES (2); ALTER TABLE front ALTER fee SET DEFAULT 4;
--> INSERT 0 1
--> ALTER TABLE
[migrator] ALTER TABLE seats ALTER fee SET DEFAULT 1;
--> ALTER TABLE
[migrator] COMMIT;
--> COMMIT
[rival] INSERT INTO front (id) VALUES (1) RETURNING concat(price, '/', fee);
--> concat:text
--> /2
[rival] DROP TABLE IF EXISTS seats; CREATE TABLE seats (id int, price int, fee int DEFAULT 1) PARTITION BY LIST (id);
  CREATE TABLE front PARTITION OF seats FOR VALUES IN (1); CREATE TABLE back PARTITION OF seats FOR VALUES IN (2);
  CREATE TRIGGER doubling BEFORE INSERT ON seats FOR EACH ROW EXECUTE FUNCTION double_fee();
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TRIGGER
[rival] ALTER TABLE back ALTER fee SET DEFAULT 4;
--> ALTER TABLE
[migrator] BEGIN;
--> BEGIN
[migrator] INSERT INTO log VALUES (1); TABLE log;
--> INSERT 0 1
--> id:int4
--> 1
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--[rc-postgresql]> INSERT 0 1
--[rc-postgresql]> id:int4
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
[rival] INSERT INTO log VALUES (2); ALTER TABLE front ALTER fee SET DEFAULT 4;
--> INSERT 0 1
--> ALTER TABLE
[migrator] ALTER TABLE seats ALTER fee SET DEFAULT 1;
--> ALTER TABLE
[migrator] COMMIT;
--> ERROR 40001
--[rc-postgresql]> COMMIT
[rival] DROP TABLE IF EXISTS seats; CREATE TABLE seats (id int, price int, fee int DEFAULT 1) PARTITION BY LIST (id);
  CREATE TABLE front PARTITION OF seats FOR VALUES IN (1); CREATE TABLE back PARTITION OF seats FOR VALUES IN (2);
  CREATE TRIGGER doubling BEFORE INSERT ON seats FOR EACH ROW EXECUTE FUNCTION double_fee();
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TRIGGER
[rival] SELECT 1;
--> ?column?:int4
--> 1
[migrator] BEGIN;
--> BEGIN
[migrator] SELECT 1;
--> ?column?:int4
--> 1
[rival] INSERT INTO log VALUES (2); ALTER TABLE front ALTER price SET NOT NULL;
--> INSERT 0 1
--> ALTER TABLE
[migrator] ALTER TABLE seats ALTER price DROP NOT NULL;
--> ALTER TABLE
[migrator] COMMIT;
--> COMMIT
[rival] INSERT INTO front (id) VALUES (1) RETURNING concat(price, '/', fee);
--> concat:text
--> /2
--[postgres18]> ERROR 23502
[rival] DROP TABLE IF EXISTS seats; CREATE TABLE seats (id int, price int, fee int DEFAULT 1) PARTITION BY LIST (id);
  CREATE TABLE front PARTITION OF seats FOR VALUES IN (1); CREATE TABLE back PARTITION OF seats FOR VALUES IN (2);
  CREATE TRIGGER doubling BEFORE INSERT ON seats FOR EACH ROW EXECUTE FUNCTION double_fee();
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TRIGGER
[rival] SELECT 1;
--> ?column?:int4
--> 1
[migrator] BEGIN;
--> BEGIN
[migrator] INSERT INTO log VALUES (1); TABLE log;
--> INSERT 0 1
--> id:int4
--> 1
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--[rc-postgresql]> INSERT 0 1
--[rc-postgresql]> id:int4
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
[rival] INSERT INTO log VALUES (2); ALTER TABLE front ALTER price SET NOT NULL;
--> INSERT 0 1
--> ALTER TABLE
[migrator] ALTER TABLE seats ALTER price DROP NOT NULL;
--> ERROR 40001
--[rc-postgresql]> ALTER TABLE
[migrator] COMMIT;
--> ROLLBACK
--[rc-postgresql]> COMMIT
[rival] DROP TABLE IF EXISTS seats; CREATE TABLE seats (id int, price int, fee int DEFAULT 1) PARTITION BY LIST (id);
  CREATE TABLE front PARTITION OF seats FOR VALUES IN (1); CREATE TABLE back PARTITION OF seats FOR VALUES IN (2);
  CREATE TRIGGER doubling BEFORE INSERT ON seats FOR EACH ROW EXECUTE FUNCTION double_fee();
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TRIGGER
[rival] ALTER TABLE back ALTER price SET NOT NULL;
--> ALTER TABLE
[migrator] BEGIN;
--> BEGIN
[migrator] SELECT 1;
--> ?column?:int4
--> 1
[rival] INSERT INTO log VALUES (2); ALTER TABLE front ALTER price SET NOT NULL;
--> INSERT 0 1
--> ALTER TABLE
[migrator] ALTER TABLE seats ALTER price DROP NOT NULL;
--> ALTER TABLE
[migrator] COMMIT;
--> COMMIT
[rival] INSERT INTO front (id) VALUES (1) RETURNING concat(price, '/', fee);
--> concat:text
--> /2
--[postgres18]> ERROR 23502
[rival] DROP TABLE IF EXISTS seats; CREATE TABLE seats (id int, price int, fee int DEFAULT 1) PARTITION BY LIST (id);
  CREATE TABLE front PARTITION OF seats FOR VALUES IN (1); CREATE TABLE back PARTITION OF seats FOR VALUES IN (2);
  CREATE TRIGGER doubling BEFORE INSERT ON seats FOR EACH ROW EXECUTE FUNCTION double_fee();
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TRIGGER
[rival] ALTER TABLE back ALTER price SET NOT NULL;
--> ALTER TABLE
[migrator] BEGIN;
--> BEGIN
[migrator] INSERT INTO log VALUES (1); TABLE log;
--> INSERT 0 1
--> id:int4
--> 1
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--[rc-postgresql]> INSERT 0 1
--[rc-postgresql]> id:int4
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
[rival] INSERT INTO log VALUES (2); ALTER TABLE front ALTER price SET NOT NULL;
--> INSERT 0 1
--> ALTER TABLE
[migrator] ALTER TABLE seats ALTER price DROP NOT NULL;
--> ALTER TABLE
[migrator] COMMIT;
--> ERROR 40001
--[rc-postgresql]> COMMIT
[rival] DROP TABLE IF EXISTS seats; CREATE TABLE seats (id int, price int, fee int DEFAULT 1) PARTITION BY LIST (id);
  CREATE TABLE front PARTITION OF seats FOR VALUES IN (1); CREATE TABLE back PARTITION OF seats FOR VALUES IN (2);
  CREATE TRIGGER doubling BEFORE INSERT ON seats FOR EACH ROW EXECUTE FUNCTION double_fee();
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TRIGGER
[rival] SELECT 1;
--> ?column?:int4
--> 1
[migrator] BEGIN;
--> BEGIN
[migrator] SELECT 1;
--> ?column?:int4
--> 1
[rival] INSERT INTO log VALUES (2); ALTER TABLE front DISABLE TRIGGER doubling;
--> INSERT 0 1
--> ALTER TABLE
[migrator] ALTER TABLE seats ENABLE TRIGGER doubling;
--> ALTER TABLE
[migrator] COMMIT;
--> COMMIT
[rival] INSERT INTO front (id) VALUES (1) RETURNING concat(price, '/', fee);
--> concat:text
--> /2
[rival] DROP TABLE IF EXISTS seats; CREATE TABLE seats (id int, price int, fee int DEFAULT 1) PARTITION BY LIST (id);
  CREATE TABLE front PARTITION OF seats FOR VALUES IN (1); CREATE TABLE back PARTITION OF seats FOR VALUES IN (2);
  CREATE TRIGGER doubling BEFORE INSERT ON seats FOR EACH ROW EXECUTE FUNCTION double_fee();
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TRIGGER
[rival] SELECT 1;
--> ?column?:int4
--> 1
[migrator] BEGIN;
--> BEGIN
[migrator] INSERT INTO log VALUES (1); TABLE log;
--> INSERT 0 1
--> id:int4
--> 1
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--[rc-postgresql]> INSERT 0 1
--[rc-postgresql]> id:int4
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
[rival] INSERT INTO log VALUES (2); ALTER TABLE front DISABLE TRIGGER doubling;
--> INSERT 0 1
--> ALTER TABLE
[migrator] ALTER TABLE seats ENABLE TRIGGER doubling;
--> ERROR 40001
--[rc-postgresql]> ALTER TABLE
[migrator] COMMIT;
--> ROLLBACK
--[rc-postgresql]> COMMIT
[rival] DROP TABLE IF EXISTS seats; CREATE TABLE seats (id int, price int, fee int DEFAULT 1) PARTITION BY LIST (id);
  CREATE TABLE front PARTITION OF seats FOR VALUES IN (1); CREATE TABLE back PARTITION OF seats FOR VALUES IN (2);
  CREATE TRIGGER doubling BEFORE INSERT ON seats FOR EACH ROW EXECUTE FUNCTION double_fee();
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TRIGGER
[rival] ALTER TABLE back DISABLE TRIGGER doubling;
--> ALTER TABLE
[migrator] BEGIN;
--> BEGIN
[migrator] SELECT 1;
--> ?column?:int4
--> 1
[rival] INSERT INTO log VALUES (2); ALTER TABLE front DISABLE TRIGGER doubling;
--> INSERT 0 1
--> ALTER TABLE
[migrator] ALTER TABLE seats ENABLE TRIGGER doubling;
--> ALTER TABLE
[migrator] COMMIT;
--> COMMIT
[rival] INSERT INTO front (id) VALUES (1) RETURNING concat(price, '/', fee);
--> concat:text
--> /2
[rival] DROP TABLE IF EXISTS seats; CREATE TABLE seats (id int, price int, fee int DEFAULT 1) PARTITION BY LIST (id);
  CREATE TABLE front PARTITION OF seats FOR VALUES IN (1); CREATE TABLE back PARTITION OF seats FOR VALUES IN (2);
  CREATE TRIGGER doubling BEFORE INSERT ON seats FOR EACH ROW EXECUTE FUNCTION double_fee();
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TRIGGER
[rival] ALTER TABLE back DISABLE TRIGGER doubling;
--> ALTER TABLE
[migrator] BEGIN;
--> BEGIN
[migrator] INSERT INTO log VALUES (1); TABLE log;
--> INSERT 0 1
--> id:int4
--> 1
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--[rc-postgresql]> INSERT 0 1
--[rc-postgresql]> id:int4
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
[rival] INSERT INTO log VALUES (2); ALTER TABLE front DISABLE TRIGGER doubling;
--> INSERT 0 1
--> ALTER TABLE
[migrator] ALTER TABLE seats ENABLE TRIGGER doubling;
--> ALTER TABLE
[migrator] COMMIT;
--> ERROR 40001
--[rc-postgresql]> COMMIT
[rival] DROP TABLE IF EXISTS seats; CREATE TABLE seats (id int, price int, fee int DEFAULT 1) PARTITION BY LIST (id);
  CREATE TABLE front PARTITION OF seats FOR VALUES IN (1); CREATE TABLE back PARTITION OF seats FOR VALUES IN (2);
  CREATE TRIGGER doubling BEFORE INSERT ON seats FOR EACH ROW EXECUTE FUNCTION double_fee();
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TRIGGER
[rival] SELECT 1;
--> ?column?:int4
--> 1
[migrator] BEGIN;
--> BEGIN
[migrator] SELECT 1;
--> ?column?:int4
--> 1
[rival] INSERT INTO log VALUES (2); ALTER TABLE front ALTER price SET DEFAULT 4;
--> INSERT 0 1
--> ALTER TABLE
[migrator] ALTER TABLE seats ALTER price DROP DEFAULT, ENABLE ROW LEVEL SECURITY;
--> ALTER TABLE
[migrator] COMMIT;
--> COMMIT
[rival] INSERT INTO front (id) VALUES (1) RETURNING concat(price, '/', fee);
--> concat:text
--> /2
[rival] DROP TABLE IF EXISTS seats; CREATE TABLE seats (id int, price int, fee int DEFAULT 1) PARTITION BY LIST (id);
  CREATE TABLE front PARTITION OF seats FOR VALUES IN (1); CREATE TABLE back PARTITION OF seats FOR VALUES IN (2);
  CREATE TRIGGER doubling BEFORE INSERT ON seats FOR EACH ROW EXECUTE FUNCTION double_fee();
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TRIGGER
[rival] SELECT 1;
--> ?column?:int4
--> 1
[migrator] BEGIN;
--> BEGIN
[migrator] INSERT INTO log VALUES (1); TABLE log;
--> INSERT 0 1
--> id:int4
--> 1
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--[rc-postgresql]> INSERT 0 1
--[rc-postgresql]> id:int4
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
[rival] INSERT INTO log VALUES (2); ALTER TABLE front ALTER price SET DEFAULT 4;
--> INSERT 0 1
--> ALTER TABLE
[migrator] ALTER TABLE seats ALTER price DROP DEFAULT, ENABLE ROW LEVEL SECURITY;
--> ALTER TABLE
[migrator] COMMIT;
--> ERROR 40001
--[rc-postgresql]> COMMIT
[rival] DROP TABLE IF EXISTS seats; CREATE TABLE seats (id int, price int, fee int DEFAULT 1) PARTITION BY LIST (id);
  CREATE TABLE front PARTITION OF seats FOR VALUES IN (1); CREATE TABLE back PARTITION OF seats FOR VALUES IN (2);
  CREATE TRIGGER doubling BEFORE INSERT ON seats FOR EACH ROW EXECUTE FUNCTION double_fee();
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TRIGGER
[rival] ALTER TABLE back ALTER price SET DEFAULT 4;
--> ALTER TABLE
[migrator] BEGIN;
--> BEGIN
[migrator] SELECT 1;
--> ?column?:int4
--> 1
[rival] INSERT INTO log VALUES (2); ALTER TABLE front ALTER price SET DEFAULT 4;
--> INSERT 0 1
--> ALTER TABLE
[migrator] ALTER TABLE seats ALTER price DROP DEFAULT, ENABLE ROW LEVEL SECURITY;
--> ALTER TABLE
[migrator] COMMIT;
--> COMMIT
[rival] INSERT INTO front (id) VALUES (1) RETURNING concat(price, '/', fee);
--> concat:text
--> /2
[rival] DROP TABLE IF EXISTS seats; CREATE TABLE seats (id int, price int, fee int DEFAULT 1) PARTITION BY LIST (id);
  CREATE TABLE front PARTITION OF seats FOR VALUES IN (1); CREATE TABLE back PARTITION OF seats FOR VALUES IN (2);
  CREATE TRIGGER doubling BEFORE INSERT ON seats FOR EACH ROW EXECUTE FUNCTION double_fee();
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TRIGGER
[rival] ALTER TABLE back ALTER price SET DEFAULT 4;
--> ALTER TABLE
[migrator] BEGIN;
--> BEGIN
[migrator] INSERT INTO log VALUES (1); TABLE log;
--> INSERT 0 1
--> id:int4
--> 1
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--> 2
--[rc-postgresql]> INSERT 0 1
--[rc-postgresql]> id:int4
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 1
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
--[rc-postgresql]> 2
[rival] INSERT INTO log VALUES (2); ALTER TABLE front ALTER price SET DEFAULT 4;
--> INSERT 0 1
--> ALTER TABLE
[migrator] ALTER TABLE seats ALTER price DROP DEFAULT, ENABLE ROW LEVEL SECURITY;
--> ALTER TABLE
[migrator] COMMIT;
--> ERROR 40001
--[rc-postgresql]> COMMIT

=== a_comment_on_a_view_fails_none_of_its_readers
-- Fixed (S5): A transaction that has only read a view gets 40001 if somebody comments on that view or its column meanwhile.
[other] \connect
[shop] CREATE TABLE prices (price int);
--> CREATE TABLE
[shop] CREATE VIEW offers AS TABLE prices;
--> CREATE VIEW
[shop] CREATE TABLE stock (id int PRIMARY KEY, sold int);
--> CREATE TABLE
[shop] INSERT INTO stock VALUES (1, 0);
--> INSERT 0 1
[shop] BEGIN ISOLATION LEVEL READ COMMITTED;
--> BEGIN
[shop] TABLE offers;
--> price:int4
[other] COMMENT ON VIEW offers IS 'READ COMMITTED';
--> COMMENT
[other] UPDATE stock SET sold = sold + 1 WHERE id = 1 RETURNING sold > 0;
--> ?column?:bool
--> t
[shop] UPDATE stock SET sold = sold + 1 WHERE id = 1 RETURNING sold > 0;
--> ?column?:bool
--> t
[shop] COMMIT;
--> COMMIT
[shop] BEGIN ISOLATION LEVEL READ COMMITTED;
--> BEGIN
[shop] TABLE offers;
--> price:int4
[other] COMMENT ON COLUMN offers.price IS 'READ COMMITTED';
--> COMMENT
[other] UPDATE stock SET sold = sold + 1 WHERE id = 1 RETURNING sold > 0;
--> ?column?:bool
--> t
[shop] UPDATE stock SET sold = sold + 1 WHERE id = 1 RETURNING sold > 0;
--> ?column?:bool
--> t
[shop] COMMIT;
--> COMMIT
[shop] BEGIN ISOLATION LEVEL SERIALIZABLE;
--> BEGIN
[shop] TABLE offers;
--> price:int4
[other] COMMENT ON VIEW offers IS 'SERIALIZABLE';
--> COMMENT
[shop] UPDATE stock SET sold = sold + 1 WHERE id = 1 RETURNING sold > 0;
--> ?column?:bool
--> t
[shop] COMMIT;
--> COMMIT
[shop] BEGIN ISOLATION LEVEL SERIALIZABLE;
--> BEGIN
[shop] TABLE offers;
--> price:int4
[other] COMMENT ON COLUMN offers.price IS 'SERIALIZABLE';
--> COMMENT
[shop] UPDATE stock SET sold = sold + 1 WHERE id = 1 RETURNING sold > 0;
--> ?column?:bool
--> t
[shop] COMMIT;
--> COMMIT

=== a_drop_of_an_unread_view_commits_beside_a_change_below_it
-- Fixed (S5): A block that only drops or replaces a view, and has read nothing, gets 40001 if a view or the table below it is changed meanwhile.
[other] \connect
[one] CREATE TABLE orders (id int);
--> CREATE TABLE
[one] CREATE VIEW latest AS TABLE orders;
--> CREATE VIEW
[one] CREATE VIEW report AS TABLE latest;
--> CREATE VIEW
[one] BEGIN;
--> BEGIN
[one] DROP VIEW report;
--> DROP VIEW
[other] SET lock_timeout = 20000;
--> SET
[other] CREATE OR REPLACE VIEW latest AS SELECT id, 1 AS more FROM orders;
--> CREATE VIEW
[one] COMMIT;
--> COMMIT
[one] DROP VIEW IF EXISTS report;
--> DROP VIEW
[one] DROP TABLE orders CASCADE;
--> DROP TABLE
[one] CREATE TABLE orders (id int);
--> CREATE TABLE
[one] CREATE VIEW latest AS TABLE orders;
--> CREATE VIEW
[one] CREATE VIEW report AS TABLE latest;
--> CREATE VIEW
[one] BEGIN;
--> BEGIN
[one] DROP VIEW report;
--> DROP VIEW
[other] SET lock_timeout = 20000;
--> SET
[other] ALTER TABLE orders ADD note text;
--> ALTER TABLE
[one] COMMIT;
--> COMMIT
[one] DROP VIEW IF EXISTS report;
--> DROP VIEW
[one] DROP TABLE orders CASCADE;
--> DROP TABLE
[one] CREATE TABLE orders (id int);
--> CREATE TABLE
[one] CREATE VIEW latest AS TABLE orders;
--> CREATE VIEW
[one] CREATE VIEW report AS TABLE latest;
--> CREATE VIEW
[one] BEGIN;
--> BEGIN
[one] CREATE OR REPLACE VIEW report AS SELECT 1 AS id;
--> CREATE VIEW
[other] SET lock_timeout = 20000;
--> SET
[other] CREATE OR REPLACE VIEW latest AS SELECT id, 1 AS more FROM orders;
--> CREATE VIEW
[one] COMMIT;
--> COMMIT
[one] DROP VIEW IF EXISTS report;
--> DROP VIEW
[one] DROP TABLE orders CASCADE;
--> DROP TABLE
[one] CREATE TABLE orders (id int);
--> CREATE TABLE
[one] CREATE VIEW latest AS TABLE orders;
--> CREATE VIEW
[one] CREATE VIEW report AS TABLE latest;
--> CREATE VIEW
[one] BEGIN;
--> BEGIN
[one] CREATE OR REPLACE VIEW report AS SELECT 1 AS id;
--> CREATE VIEW
[other] SET lock_timeout = 20000;
--> SET
[other] ALTER TABLE orders ADD note text;
--> ALTER TABLE
[one] COMMIT;
--> COMMIT
[one] DROP VIEW IF EXISTS report;
--> DROP VIEW
[one] DROP TABLE orders CASCADE;
--> DROP TABLE

=== a_foreign_key_added_in_a_transaction_leaves_no_orphan
-- Fixed (S1): A foreign key that is added in a transaction block commits as valid, although a parent was deleted meanwhile.
[b] \connect
[a] CREATE TABLE fans (id int PRIMARY KEY);
--> CREATE TABLE
[a] CREATE TABLE orders (id int PRIMARY KEY, fan int);
--> CREATE TABLE
[a] INSERT INTO fans VALUES (1), (2);
--> INSERT 0 2
[a] INSERT INTO orders VALUES (10, 1);
--> INSERT 0 1
[a] BEGIN;
--> BEGIN
[a] ALTER TABLE orders ADD FOREIGN KEY (fan) REFERENCES fans;
--> ALTER TABLE
[b] DELETE FROM fans WHERE id = 1;
--> DELETE 1
--[rc-postgresql]> waits
[a] COMMIT;
--> ERROR 40001
--[rc-postgresql]> COMMIT
[b] ...
--> idle
--[rc-postgresql]> ERROR 23503
[a] SELECT count(*) FROM pg_constraint WHERE contype = 'f' AND convalidated;
--> count:int8
--> 0
--[rc-postgresql]> count:int8
--[rc-postgresql]> 1

=== a_found_index_holds_up_its_drop_but_no_rename
-- Fixed (S5): `CREATE INDEX IF NOT EXISTS` must wait for an open drop of its index under any name, and for no rename.
[a] \connect
[b] SET lock_timeout = 20000;
--> SET
[a] CREATE TABLE t (n int);
--> CREATE TABLE
[a] CREATE INDEX IF NOT EXISTS by_n ON t (n);
--> CREATE INDEX
[a] BEGIN; CREATE INDEX IF NOT EXISTS by_n ON t (n); ALTER INDEX IF EXISTS by_n RENAME TO t_n;
--> BEGIN
--> CREATE INDEX
--> ALTER INDEX
[b] BEGIN; CREATE INDEX IF NOT EXISTS by_n ON t (n);
--> BEGIN
--> CREATE INDEX
[b] ALTER INDEX IF EXISTS by_n RENAME TO t_n;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> ALTER INDEX
[b] COMMIT;
--> COMMIT
[a] SELECT string_agg(indexname, ' ') FROM pg_indexes WHERE tablename = 't';
--> string_agg:text
--> t_n
[a] DROP INDEX t_n;
--> DROP INDEX
[a] CREATE INDEX IF NOT EXISTS by_n ON t (n);
--> CREATE INDEX
[a] BEGIN; ALTER INDEX IF EXISTS by_n RENAME TO t_n; DROP INDEX t_n;
--> BEGIN
--> ALTER INDEX
--> DROP INDEX
[b] CREATE INDEX IF NOT EXISTS by_n ON t (n);
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> CREATE INDEX
[a] SELECT string_agg(indexname, ' ') FROM pg_indexes WHERE tablename = 't';
--> string_agg:text
--> by_n

=== a_migration_at_read_committed_keeps_a_partition_that_was_added_meanwhile
-- Fixed (S1): Under PostgreSQL's READ COMMITTED, a migration that copies a partitioned table and drops it destroys a partition that was added in between.
\except postgres: there, the `CREATE TABLE second` of session b has to wait
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] DROP TABLE IF EXISTS orders, new_orders;
--> DROP TABLE
[a] CREATE TABLE orders (year int) PARTITION BY RANGE (year);
--> CREATE TABLE
[a] CREATE TABLE recent PARTITION OF orders FOR VALUES FROM (2030) TO (2040) PARTITION BY RANGE (year);
--> CREATE TABLE
[a] CREATE TABLE first PARTITION OF recent FOR VALUES FROM (2030) TO (2031);
--> CREATE TABLE
[a] INSERT INTO orders VALUES (2030);
--> INSERT 0 1
[a] BEGIN;
--> BEGIN
[a] CREATE TABLE new_orders AS SELECT * FROM orders;
--> SELECT 1
[b] CREATE TABLE second PARTITION OF orders FOR VALUES FROM (2040) TO (2041); INSERT INTO second VALUES (2040);
--> CREATE TABLE
--> INSERT 0 1
[a] DROP TABLE orders;
--> ERROR 40001
[a] COMMIT;
--> ROLLBACK
[a] SELECT coalesce(to_regclass('orders')::text, 'new_orders');
--> coalesce:text
--> orders
[a] SELECT year FROM orders ORDER BY year;
--> year:int4
--> 2030
--> 2040
[a] DROP TABLE IF EXISTS orders, new_orders;
--> DROP TABLE
[a] CREATE TABLE orders (year int) PARTITION BY RANGE (year);
--> CREATE TABLE
[a] CREATE TABLE recent PARTITION OF orders FOR VALUES FROM (2030) TO (2040) PARTITION BY RANGE (year);
--> CREATE TABLE
[a] CREATE TABLE first PARTITION OF recent FOR VALUES FROM (2030) TO (2031);
--> CREATE TABLE
[a] INSERT INTO orders VALUES (2030);
--> INSERT 0 1
[a] BEGIN;
--> BEGIN
[a] ALTER TABLE orders RENAME TO old_orders;
--> ALTER TABLE
[a] CREATE TABLE new_orders AS SELECT * FROM old_orders;
--> SELECT 1
[b] CREATE TABLE second PARTITION OF recent FOR VALUES FROM (2031) TO (2032); INSERT INTO second VALUES (2031);
--> CREATE TABLE
--> INSERT 0 1
[a] DROP TABLE old_orders;
--> ERROR 40001
[a] COMMIT;
--> ROLLBACK
[a] SELECT coalesce(to_regclass('orders')::text, 'new_orders');
--> coalesce:text
--> orders
[a] SELECT year FROM orders ORDER BY year;
--> year:int4
--> 2030
--> 2031

=== a_migration_at_read_committed_keeps_a_row_that_was_acknowledged_meanwhile
-- Fixed (S1): Under PostgreSQL's READ COMMITTED, a migration that copies a table and drops it destroys a row that was committed in between.
[b] \connect
[a] CREATE TABLE orders (id int PRIMARY KEY);
--> CREATE TABLE
[a] CREATE TABLE new_orders (id bigint PRIMARY KEY);
--> CREATE TABLE
[a] INSERT INTO orders VALUES (1);
--> INSERT 0 1
[a] BEGIN;
--> BEGIN
[a] INSERT INTO new_orders SELECT * FROM orders;
--> INSERT 0 1
[b] INSERT INTO orders VALUES (2);
--> INSERT 0 1
[a] DROP TABLE orders;
--> DROP TABLE
[a] COMMIT;
--> ERROR 40001
--[postgres]> COMMIT
[a] SELECT coalesce(to_regclass('orders')::text, 'new_orders');
--> coalesce:text
--> orders
--[postgres]> coalesce:text
--[postgres]> new_orders
[a] SELECT id FROM orders ORDER BY id;
--> id:int4
--> 1
--> 2
--[postgres]> ERROR 42P01

=== a_migration_keeps_a_row_that_was_acknowledged_meanwhile
-- Fixed (S1): A migration that alters a table, copies its rows and drops the old ones destroys a row that was inserted meanwhile.
[b] \connect
[a] CREATE TABLE orders (id int PRIMARY KEY, cents int);
--> CREATE TABLE
[a] INSERT INTO orders VALUES (1, 100);
--> INSERT 0 1
[a] BEGIN;
--> BEGIN
[a] ALTER TABLE orders RENAME TO old_orders;
--> ALTER TABLE
[a] CREATE TABLE orders (id bigint PRIMARY KEY, cents bigint);
--> CREATE TABLE
[a] INSERT INTO orders SELECT * FROM old_orders;
--> INSERT 0 1
[b] INSERT INTO orders VALUES (2, 200);
--> INSERT 0 1
--[rc-postgresql]> waits
[a] DROP TABLE old_orders;
--> DROP TABLE
[a] COMMIT;
--> ERROR 40001
--[rc-postgresql]> COMMIT
[b] ...
--> idle
--[rc-postgresql]> INSERT 0 1
[a] SELECT * FROM orders ORDER BY id;
--> id:int4 | cents:int4
--> 1 | 100
--> 2 | 200
--[rc-postgresql]> id:int8 | cents:int8
--[rc-postgresql]> 1 | 100
--[rc-postgresql]> 2 | 200

=== a_migration_loses_no_write_to_a_table_that_was_replaced_meanwhile
-- Fixed (S1): Under PostgreSQL's READ COMMITTED, a migration that copies a table and then truncates or drops it commits, and wipes out acknowledged writes, if another migration has meanwhile replaced that table by a namesake.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[migration] \connect
[shop] \connect
[rival] SET lock_timeout = 1000;
--> SET
[shop] DROP TABLE IF EXISTS seats, kept;
--> DROP TABLE
[shop] CREATE TABLE seats (id int PRIMARY KEY, fan text);
--> CREATE TABLE
[shop] INSERT INTO seats VALUES (1, NULL);
--> INSERT 0 1
[migration] BEGIN;
--> BEGIN
[migration] CREATE TABLE kept AS SELECT * FROM seats;
--> SELECT 1
[rival] LOCK seats; CREATE TABLE fresh (LIKE seats INCLUDING ALL); INSERT INTO fresh SELECT * FROM seats;
           DROP TABLE seats; ALTER TABLE fresh RENAME TO seats;
--> LOCK TABLE
--> CREATE TABLE
--> INSERT 0 1
--> DROP TABLE
--> ALTER TABLE
--[postgres]> ERROR 55P03
[shop] UPDATE seats SET fan = 'ann' WHERE id = 1;
--> UPDATE 1
[migration] TRUNCATE seats; INSERT INTO seats SELECT * FROM kept;
--> ERROR 40001
--[postgres]> TRUNCATE TABLE
--[postgres]> INSERT 0 1
[migration] COMMIT;
--> ROLLBACK
--[postgres]> COMMIT
[shop] SELECT fan FROM seats;
--> fan:text
--> ann
--[postgres]> fan:text
--[postgres]> NULL
[shop] DROP TABLE IF EXISTS seats, kept;
--> DROP TABLE
[shop] CREATE TABLE seats (id int PRIMARY KEY, fan text);
--> CREATE TABLE
[shop] INSERT INTO seats VALUES (1, NULL);
--> INSERT 0 1
[migration] BEGIN;
--> BEGIN
[migration] CREATE TABLE kept AS SELECT * FROM seats;
--> SELECT 1
[rival] LOCK seats; CREATE TABLE fresh (LIKE seats INCLUDING ALL); INSERT INTO fresh SELECT * FROM seats;
           DROP TABLE seats; ALTER TABLE fresh RENAME TO seats;
--> LOCK TABLE
--> CREATE TABLE
--> INSERT 0 1
--> DROP TABLE
--> ALTER TABLE
--[postgres]> ERROR 55P03
[shop] UPDATE seats SET fan = 'ann' WHERE id = 1;
--> UPDATE 1
[migration] DROP TABLE seats; ALTER TABLE kept RENAME TO seats;
--> ERROR 40001
--[postgres]> DROP TABLE
--[postgres]> ALTER TABLE
[migration] COMMIT;
--> ROLLBACK
--[postgres]> COMMIT
[shop] SELECT fan FROM seats;
--> fan:text
--> ann
--[postgres]> fan:text
--[postgres]> NULL

=== a_migration_that_first_drops_an_index_keeps_a_row_that_was_acknowledged_meanwhile
-- Fixed (S1): Under PostgreSQL's READ COMMITTED, a migration that copies rows by an index, drops that index and then the table destroys a row that was committed in between.
[b] \connect
[a] CREATE TABLE orders (id int PRIMARY KEY, state text);
--> CREATE TABLE
[a] CREATE INDEX by_state ON orders (state);
--> CREATE INDEX
[a] CREATE TABLE new_orders (id bigint PRIMARY KEY, state text);
--> CREATE TABLE
[a] INSERT INTO orders VALUES (1, 'open');
--> INSERT 0 1
[a] INSERT INTO orders SELECT g, 'closed ' || g FROM generate_series(10, 300) g;
--> INSERT 0 291
[a] ANALYZE orders;
--> ANALYZE
[a] BEGIN;
--> BEGIN
[a] INSERT INTO new_orders SELECT * FROM orders WHERE state = 'open';
--> INSERT 0 1
[b] INSERT INTO orders VALUES (2, 'open');
--> INSERT 0 1
[a] DROP INDEX by_state;
--> DROP INDEX
[a] CREATE INDEX by_state ON new_orders (state);
--> CREATE INDEX
[a] DROP TABLE orders;
--> DROP TABLE
[a] COMMIT;
--> ERROR 40001
--[postgres]> COMMIT
[a] SELECT coalesce(to_regclass('orders')::text, 'new_orders');
--> coalesce:text
--> orders
--[postgres]> coalesce:text
--[postgres]> new_orders
[a] SELECT id FROM orders WHERE state = 'open' ORDER BY id;
--> id:int4
--> 1
--> 2
--[postgres]> ERROR 42P01

=== a_migration_that_swaps_schemas_keeps_a_row_that_was_acknowledged_meanwhile
-- Fixed (S1): A migration that copies a table to a new schema and swaps the schemas' names leaves behind a row that was committed in between.
[b] \connect
[a] CREATE SCHEMA live;
--> CREATE SCHEMA
[a] CREATE SCHEMA staged;
--> CREATE SCHEMA
[a] CREATE TABLE live.orders (id int PRIMARY KEY);
--> CREATE TABLE
[a] CREATE TABLE staged.orders (id bigint PRIMARY KEY);
--> CREATE TABLE
[a] INSERT INTO live.orders VALUES (1);
--> INSERT 0 1
[a] BEGIN;
--> BEGIN
[a] INSERT INTO staged.orders TABLE live.orders;
--> INSERT 0 1
[b] INSERT INTO live.orders VALUES (2);
--> INSERT 0 1
[a] ALTER SCHEMA live RENAME TO retired; ALTER SCHEMA staged RENAME TO live;
--> ALTER SCHEMA
--> ALTER SCHEMA
[a] COMMIT;
--> ERROR 40001
--[postgres]> COMMIT
[a] DROP SCHEMA IF EXISTS retired CASCADE;
--> DROP SCHEMA
[a] SELECT id FROM live.orders ORDER BY id;
--> id:int4
--> 1
--> 2
--[postgres]> id:int8
--[postgres]> 1

=== a_routine_at_read_committed_follows_a_view_that_was_replaced
-- Fixed (S5): At PostgreSQL's READ COMMITTED, a block that has changed the schema gets 40001 if its routine waits, and then reads a replaced view.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[rival] \connect
[migration] \connect
[shop] CREATE TABLE stock (id int PRIMARY KEY, sold int);
--> CREATE TABLE
[shop] INSERT INTO stock VALUES (1, 0);
--> INSERT 0 1
[shop] CREATE TABLE prices (price int);
--> CREATE TABLE
[shop] CREATE VIEW offers AS TABLE prices;
--> CREATE VIEW
[shop] CREATE FUNCTION sell() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
                     UPDATE stock SET sold = sold + 1 WHERE id = 1; RETURN (SELECT count(*) FROM offers); END $$;
--> CREATE FUNCTION
[rival] BEGIN;
--> BEGIN
[rival] UPDATE stock SET sold = sold + 1 WHERE id = 1 RETURNING sold;
--> sold:int4
--> 1
[shop] BEGIN;
--> BEGIN
[shop] CREATE TABLE visits (id int);
--> CREATE TABLE
[shop] SELECT sell();
--> waits
[migration] SELECT pg_blocking_pids({shop.pid});
--> pg_blocking_pids:int4[]
--> {{rival.pid}}
[shop] ...
--> waits
[migration] CREATE OR REPLACE VIEW offers AS SELECT 1 AS price;
--> CREATE VIEW
[rival] COMMIT;
--> COMMIT
[shop] ...
--> sell:int8
--> 1
[shop] COMMIT;
--> COMMIT

=== a_swap_by_renaming_misses_no_reload_of_a_partition
-- Fixed (S1): A migration that copies a partitioned table and swaps the copy in by renaming commits without acknowledged rows, if their partition was truncated and loaded meanwhile.
\except postgres: there, the `TRUNCATE day_1` of session shop has to wait
[migration] \connect
[shop] DROP SCHEMA IF EXISTS live, fresh, former CASCADE;
--> DROP SCHEMA
[shop] CREATE SCHEMA live;
--> CREATE SCHEMA
[shop] CREATE SCHEMA fresh;
--> CREATE SCHEMA
[shop] CREATE TABLE live.orders (day int, fan text) PARTITION BY LIST (day);
--> CREATE TABLE
[shop] CREATE TABLE day_1 PARTITION OF live.orders FOR VALUES IN (1);
--> CREATE TABLE
[shop] CREATE VIEW live.sold AS SELECT * FROM live.orders;
--> CREATE VIEW
[migration] BEGIN;
--> BEGIN
[migration] CREATE TABLE fresh.orders AS SELECT * FROM live.orders;
--> SELECT 0
[shop] TRUNCATE day_1;
--> TRUNCATE TABLE
[shop] INSERT INTO live.orders VALUES (1, 'ann');
--> INSERT 0 1
[migration] ALTER TABLE live.orders RENAME TO former; ALTER TABLE fresh.orders SET SCHEMA live;
--> ALTER TABLE
--> ALTER TABLE
--[rc-postgresql]> ERROR 40001
[migration] COMMIT;
--> ERROR 40001
--[rc-postgresql]> ROLLBACK
[shop] SELECT fan FROM live.orders;
--> fan:text
--> ann
[shop] DROP SCHEMA IF EXISTS live, fresh, former CASCADE;
--> DROP SCHEMA
[shop] CREATE SCHEMA live;
--> CREATE SCHEMA
[shop] CREATE SCHEMA fresh;
--> CREATE SCHEMA
[shop] CREATE TABLE live.orders (day int, fan text) PARTITION BY LIST (day);
--> CREATE TABLE
[shop] CREATE TABLE day_1 PARTITION OF live.orders FOR VALUES IN (1);
--> CREATE TABLE
[shop] CREATE VIEW live.sold AS SELECT * FROM live.orders;
--> CREATE VIEW
[migration] BEGIN;
--> BEGIN
[migration] CREATE TABLE fresh.orders AS SELECT * FROM live.orders;
--> SELECT 0
[shop] TRUNCATE day_1;
--> TRUNCATE TABLE
[shop] INSERT INTO live.orders VALUES (1, 'ann');
--> INSERT 0 1
[migration] ALTER SCHEMA live RENAME TO former; ALTER SCHEMA fresh RENAME TO live;
--> ALTER SCHEMA
--> ALTER SCHEMA
--[rc-postgresql]> ERROR 40001
[migration] COMMIT;
--> ERROR 40001
--[rc-postgresql]> ROLLBACK
[shop] SELECT fan FROM live.orders;
--> fan:text
--> ann
[shop] DROP SCHEMA IF EXISTS live, fresh, former CASCADE;
--> DROP SCHEMA
[shop] CREATE SCHEMA live;
--> CREATE SCHEMA
[shop] CREATE SCHEMA fresh;
--> CREATE SCHEMA
[shop] CREATE TABLE live.orders (day int, fan text) PARTITION BY LIST (day);
--> CREATE TABLE
[shop] CREATE TABLE day_1 PARTITION OF live.orders FOR VALUES IN (1);
--> CREATE TABLE
[shop] CREATE VIEW live.sold AS SELECT * FROM live.orders;
--> CREATE VIEW
[migration] BEGIN;
--> BEGIN
[migration] CREATE TABLE fresh.orders AS SELECT * FROM live.orders;
--> SELECT 0
[shop] TRUNCATE day_1;
--> TRUNCATE TABLE
[shop] INSERT INTO live.sold VALUES (1, 'ann');
--> INSERT 0 1
[migration] CREATE OR REPLACE VIEW live.sold AS SELECT * FROM fresh.orders;
--> CREATE VIEW
--[rc-postgresql]> ERROR 40001
[migration] COMMIT;
--> ERROR 40001
--[rc-postgresql]> ROLLBACK
[shop] SELECT fan FROM live.sold;
--> fan:text
--> ann

=== a_swap_by_renaming_misses_no_row_of_a_new_subpartition
-- Fixed (S1): A migration that copies a table of two levels of partitions and swaps the copy in by renaming commits without an acknowledged row, if that went into a subpartition that was added meanwhile.
\except postgres: there, the `CREATE TABLE IF` of session shop has to wait
[migration] \connect
[shop] CREATE TABLE orders (region int, day int) PARTITION BY LIST (region);
--> CREATE TABLE
[shop] CREATE TABLE east PARTITION OF orders FOR VALUES IN (1) PARTITION BY LIST (day);
--> CREATE TABLE
[shop] CREATE TABLE east_1 PARTITION OF east FOR VALUES IN (1);
--> CREATE TABLE
[shop] INSERT INTO orders VALUES (1, 1);
--> INSERT 0 1
[migration] BEGIN;
--> BEGIN
[migration] CREATE TABLE fresh AS SELECT * FROM orders;
--> SELECT 1
[shop] CREATE TABLE IF NOT EXISTS east_2 PARTITION OF east FOR VALUES IN (2);
--> CREATE TABLE
[shop] INSERT INTO orders VALUES (1, 2);
--> INSERT 0 1
[migration] ALTER TABLE orders RENAME TO former; ALTER TABLE fresh RENAME TO orders;
--> ALTER TABLE
--> ALTER TABLE
--[rc-postgresql]> ERROR 40001
[migration] COMMIT;
--> ERROR 40001
--[rc-postgresql]> ROLLBACK
[shop] DROP TABLE IF EXISTS former;
--> DROP TABLE
[shop] SELECT * FROM orders ORDER BY day;
--> region:int4 | day:int4
--> 1 | 1
--> 1 | 2

=== a_swap_of_a_view_at_read_committed_misses_no_turn_of_a_view
-- Fixed (S1): At PostgreSQL's READ COMMITTED, a migration that points a view at its copy loses a row, if it or a view below was pointed elsewhere and written meanwhile.
\except postgres: there, the `CREATE OR REPLACE` of session shop has to wait
[setup] DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET ledgerline.read_committed = postgresql', current_database()); END $$;
--> DO
[setup] \disconnect
[migration] \connect
[shop] CREATE TABLE first0 (fan text);
--> CREATE TABLE
[shop] CREATE TABLE second0 (fan text);
--> CREATE TABLE
[shop] CREATE VIEW latest0 AS TABLE first0;
--> CREATE VIEW
[shop] CREATE VIEW orders0 AS TABLE latest0;
--> CREATE VIEW
[migration] BEGIN;
--> BEGIN
[migration] CREATE TABLE fresh0 AS TABLE orders0;
--> SELECT 0
[shop] CREATE OR REPLACE VIEW latest0 AS TABLE second0;
--> CREATE VIEW
[shop] INSERT INTO orders0 VALUES ('ann');
--> INSERT 0 1
[migration] CREATE OR REPLACE VIEW orders0 AS TABLE fresh0;
--> ERROR 40001
[migration] COMMIT;
--> ROLLBACK
[shop] TABLE orders0;
--> fan:text
--> ann
[shop] CREATE TABLE first1 (fan text);
--> CREATE TABLE
[shop] CREATE TABLE second1 (fan text);
--> CREATE TABLE
[shop] CREATE VIEW latest1 AS TABLE first1;
--> CREATE VIEW
[shop] CREATE VIEW orders1 AS TABLE latest1;
--> CREATE VIEW
[migration] BEGIN;
--> BEGIN
[migration] CREATE TABLE fresh1 AS TABLE orders1;
--> SELECT 0
[shop] CREATE OR REPLACE VIEW orders1 AS TABLE second1;
--> CREATE VIEW
[shop] INSERT INTO orders1 VALUES ('ann');
--> INSERT 0 1
[migration] CREATE OR REPLACE VIEW orders1 AS TABLE fresh1;
--> ERROR 40001
[migration] COMMIT;
--> ROLLBACK
[shop] TABLE orders1;
--> fan:text
--> ann

=== a_swap_of_a_view_misses_no_row_behind_a_replaced_inner_view
-- Fixed (S1): A migration that copies a view of a view, and points the outer one at the copy, commits without an acknowledged row, if the inner view was pointed at another table and written meanwhile.
\except postgres: there, the `CREATE OR REPLACE` of session shop has to wait
[migration] \connect
[shop] CREATE TABLE first (fan text);
--> CREATE TABLE
[shop] CREATE TABLE second (fan text);
--> CREATE TABLE
[shop] CREATE VIEW latest AS TABLE first;
--> CREATE VIEW
[shop] CREATE VIEW orders AS TABLE latest;
--> CREATE VIEW
[migration] BEGIN;
--> BEGIN
[migration] CREATE TABLE fresh AS TABLE orders;
--> SELECT 0
[shop] CREATE OR REPLACE VIEW latest AS TABLE second;
--> CREATE VIEW
[shop] INSERT INTO orders VALUES ('ann');
--> INSERT 0 1
[migration] CREATE OR REPLACE VIEW orders AS TABLE fresh;
--> CREATE VIEW
--[rc-postgresql]> ERROR 40001
[migration] COMMIT;
--> ERROR 40001
--[rc-postgresql]> ROLLBACK
[shop] TABLE orders;
--> fan:text
--> ann

=== a_write_that_waited_for_a_change_of_type_stores_the_right_value
-- Fixed (S1): A write that waits for ALTER COLUMN … TYPE stores its literal in the old type's form.
[setup] CREATE TABLE wallets (id int PRIMARY KEY, cents int);
--> CREATE TABLE
[setup] INSERT INTO wallets VALUES (1, 0);
--> INSERT 0 1
[setup] CREATE FUNCTION pay() RETURNS int LANGUAGE plpgsql AS 'BEGIN UPDATE wallets SET cents = cents * 2; RETURN 1; END';
--> CREATE FUNCTION
[setup] \disconnect
[other] \connect
[a] CREATE TABLE orders (id int PRIMARY KEY, v text);
--> CREATE TABLE
[a] BEGIN;
--> BEGIN
[a] UPDATE wallets SET cents = 5;
--> UPDATE 1
[a] ALTER TABLE orders ALTER v TYPE int USING v::int;
--> ALTER TABLE
[other] WITH placed AS (INSERT INTO orders VALUES (1, '42')) SELECT pay();
--> waits 1000 ms
[a] COMMIT;
--> COMMIT
[other] ...
--> pay:int4
--> 1
[a] SELECT v::text FROM orders;
--> v:text
--> 42
[a] \disconnect
[other] \disconnect
[other2] ALTER DATABASE story SET ledgerline.read_committed = 'postgresql';
--> ALTER DATABASE
--[postgres,ordinary]> ERROR 42501
[other2] \disconnect
[other3] \connect
[a2] CREATE TABLE seats (id int PRIMARY KEY, v text);
--> CREATE TABLE
[a2] BEGIN;
--> BEGIN
[a2] UPDATE wallets SET cents = 5;
--> UPDATE 1
[a2] ALTER TABLE seats ALTER v TYPE int USING v::int;
--> ALTER TABLE
[other3] INSERT INTO seats VALUES (1, '42');
--> waits 1000 ms
[a2] COMMIT;
--> COMMIT
[other3] ...
--> INSERT 0 1
[a2] SELECT v::text FROM seats;
--> v:text
--> 42
[a2] \disconnect
[other3] \disconnect
[other4] \connect
[a3] CREATE TABLE events (id int PRIMARY KEY, v timestamp);
--> CREATE TABLE
[a3] BEGIN;
--> BEGIN
[a3] UPDATE wallets SET cents = 5;
--> UPDATE 1
[a3] ALTER TABLE events ALTER v TYPE date USING v::date;
--> ALTER TABLE
[other4] INSERT INTO events VALUES (1, '2028-07-01');
--> waits 1000 ms
[a3] COMMIT;
--> COMMIT
[other4] ...
--> INSERT 0 1
[a3] SELECT v::text FROM events;
--> v:text
--> 2028-07-01

=== an_index_is_not_found_on_a_column_that_is_being_swapped_out
-- Fixed (S5): Beside an open migration that retires a column and its index, `CREATE UNIQUE INDEX IF NOT EXISTS` finds the old index at once. The new column gets none, and admits duplicates.
[migration] \connect
[swap] CREATE TABLE t (n int);
--> CREATE TABLE
[swap] CREATE UNIQUE INDEX IF NOT EXISTS by_n ON t (n);
--> CREATE INDEX
[swap] BEGIN;
--> BEGIN
[swap] ALTER TABLE t RENAME n TO old_n;
--> ALTER TABLE
[swap] ALTER INDEX by_n RENAME TO by_old_n;
--> ALTER INDEX
[swap] ALTER TABLE t ADD n bigint;
--> ALTER TABLE
[migration] CREATE UNIQUE INDEX IF NOT EXISTS by_n ON t (n);
--> waits
[swap] COMMIT;
--> COMMIT
[migration] ...
--> CREATE INDEX
[migration] INSERT INTO t (n) VALUES (1), (1);
--> ERROR 23505

=== an_index_is_not_found_on_a_table_that_is_being_swapped_out
-- Fixed (S5): Beside an open swap of its table, `CREATE UNIQUE INDEX IF NOT EXISTS` finds the old table's index at once. The new table gets none, and admits duplicates.
[migration] \connect
[rotation] CREATE SCHEMA archive;
--> CREATE SCHEMA
[rotation] CREATE TABLE t (n int);
--> CREATE TABLE
[rotation] CREATE UNIQUE INDEX IF NOT EXISTS by_n ON t (n);
--> CREATE INDEX
[rotation] BEGIN; ALTER TABLE t SET SCHEMA archive; CREATE TABLE t (n int);
--> BEGIN
--> ALTER TABLE
--> CREATE TABLE
[migration] CREATE UNIQUE INDEX IF NOT EXISTS by_n ON t (n);
--> waits
[rotation] COMMIT;
--> COMMIT
[migration] ...
--> CREATE INDEX
[migration] INSERT INTO t VALUES (1), (1);
--> ERROR 23505
[rotation] DROP SCHEMA archive CASCADE;
--> DROP SCHEMA
[rotation] DROP TABLE IF EXISTS t, t_old;
--> DROP TABLE
[rotation] CREATE SCHEMA archive;
--> CREATE SCHEMA
[rotation] CREATE TABLE t (n int);
--> CREATE TABLE
[rotation] CREATE UNIQUE INDEX IF NOT EXISTS by_n ON t (n);
--> CREATE INDEX
[rotation] BEGIN; ALTER TABLE t RENAME TO t_old; ALTER INDEX by_n RENAME TO old_n; CREATE TABLE t (n int);
--> BEGIN
--> ALTER TABLE
--> ALTER INDEX
--> CREATE TABLE
[migration] CREATE UNIQUE INDEX IF NOT EXISTS by_n ON t (n);
--> waits
[rotation] COMMIT;
--> COMMIT
[migration] ...
--> CREATE INDEX
[migration] INSERT INTO t VALUES (1), (1);
--> ERROR 23505
[rotation] DROP SCHEMA archive CASCADE;
--> DROP SCHEMA
[rotation] DROP TABLE IF EXISTS t, t_old;
--> DROP TABLE

=== idle_changes_that_keep_no_lock_in_postgresql_do_not_deadlock
-- Fixed (S5): Two blocks end in 40P01 if each finds nothing to do for two objects, in opposite orders, where PostgreSQL keeps no lock for that.
[b] \connect
[a] CREATE TABLE t (n int);
--> CREATE TABLE
[a] CREATE DOMAIN t_code AS int;
--> CREATE DOMAIN
[a] CREATE INDEX IF NOT EXISTS t_n ON t (n);
--> CREATE INDEX
[a] CREATE TABLE u (n int);
--> CREATE TABLE
[a] CREATE DOMAIN u_code AS int;
--> CREATE DOMAIN
[a] CREATE INDEX IF NOT EXISTS u_n ON u (n);
--> CREATE INDEX
[a] BEGIN;
--> BEGIN
[a] DROP TRIGGER IF EXISTS absent ON t;
--> DROP TRIGGER
[b] BEGIN;
--> BEGIN
[b] DROP TRIGGER IF EXISTS absent ON u;
--> DROP TRIGGER
[a] DROP TRIGGER IF EXISTS absent ON u;
--> DROP TRIGGER
[b] DROP TRIGGER IF EXISTS absent ON t;
--> DROP TRIGGER
[a] COMMIT;
--> COMMIT
[b] COMMIT;
--> COMMIT
[a] BEGIN;
--> BEGIN
[a] DROP POLICY IF EXISTS absent ON t;
--> DROP POLICY
[b] BEGIN;
--> BEGIN
[b] DROP POLICY IF EXISTS absent ON u;
--> DROP POLICY
[a] DROP POLICY IF EXISTS absent ON u;
--> DROP POLICY
[b] DROP POLICY IF EXISTS absent ON t;
--> DROP POLICY
[a] COMMIT;
--> COMMIT
[b] COMMIT;
--> COMMIT
[a] BEGIN;
--> BEGIN
[a] ALTER DOMAIN t_code DROP CONSTRAINT IF EXISTS absent;
--> ALTER DOMAIN
[b] BEGIN;
--> BEGIN
[b] ALTER DOMAIN u_code DROP CONSTRAINT IF EXISTS absent;
--> ALTER DOMAIN
[a] ALTER DOMAIN u_code DROP CONSTRAINT IF EXISTS absent;
--> ALTER DOMAIN
[b] ALTER DOMAIN t_code DROP CONSTRAINT IF EXISTS absent;
--> ALTER DOMAIN
[a] COMMIT;
--> COMMIT
[b] COMMIT;
--> COMMIT
[a] BEGIN;
--> BEGIN
[a] ALTER DOMAIN t_code DROP NOT NULL;
--> ALTER DOMAIN
[b] BEGIN;
--> BEGIN
[b] ALTER DOMAIN u_code DROP NOT NULL;
--> ALTER DOMAIN
[a] ALTER DOMAIN u_code DROP NOT NULL;
--> ALTER DOMAIN
[b] ALTER DOMAIN t_code DROP NOT NULL;
--> ALTER DOMAIN
[a] COMMIT;
--> COMMIT
[b] COMMIT;
--> COMMIT
[a] BEGIN;
--> BEGIN
[a] ALTER DOMAIN t_code OWNER TO CURRENT_USER;
--> ALTER DOMAIN
[b] BEGIN;
--> BEGIN
[b] ALTER DOMAIN u_code OWNER TO CURRENT_USER;
--> ALTER DOMAIN
[a] ALTER DOMAIN u_code OWNER TO CURRENT_USER;
--> ALTER DOMAIN
[b] ALTER DOMAIN t_code OWNER TO CURRENT_USER;
--> ALTER DOMAIN
[a] COMMIT;
--> COMMIT
[b] COMMIT;
--> COMMIT
[a] BEGIN;
--> BEGIN
[a] CREATE INDEX ON t (n);
--> CREATE INDEX
[b] BEGIN;
--> BEGIN
[b] CREATE INDEX ON u (n);
--> CREATE INDEX
[a] CREATE INDEX IF NOT EXISTS u_n ON u (n);
--> CREATE INDEX
[b] CREATE INDEX IF NOT EXISTS t_n ON t (n);
--> CREATE INDEX
[a] COMMIT;
--> COMMIT
[b] COMMIT;
--> COMMIT
[a] BEGIN;
--> BEGIN
[a] CREATE INDEX IF NOT EXISTS t_n ON t (n);
--> CREATE INDEX
[b] BEGIN; CREATE INDEX IF NOT EXISTS t_n ON t (n);
--> BEGIN
--> CREATE INDEX
[a] CREATE INDEX IF NOT EXISTS later ON t (n); COMMIT;
--> CREATE INDEX
--> COMMIT
[b] CREATE INDEX IF NOT EXISTS later ON t (n); COMMIT;
--> CREATE INDEX
--> COMMIT
[b] ROLLBACK;
--> ROLLBACK
[b] DROP INDEX later;
--> DROP INDEX
[a] BEGIN;
--> BEGIN
[a] DROP TRIGGER IF EXISTS absent ON t;
--> DROP TRIGGER
[b] BEGIN; DROP TRIGGER IF EXISTS absent ON t;
--> BEGIN
--> DROP TRIGGER
[a] CREATE INDEX IF NOT EXISTS later ON t (n); COMMIT;
--> CREATE INDEX
--> COMMIT
[b] CREATE INDEX IF NOT EXISTS later ON t (n); COMMIT;
--> CREATE INDEX
--> COMMIT
[b] ROLLBACK;
--> ROLLBACK
[b] DROP INDEX later;
--> DROP INDEX
[a] BEGIN;
--> BEGIN
[a] DROP POLICY IF EXISTS absent ON t;
--> DROP POLICY
[b] BEGIN; DROP POLICY IF EXISTS absent ON t;
--> BEGIN
--> DROP POLICY
[a] CREATE INDEX IF NOT EXISTS later ON t (n); COMMIT;
--> CREATE INDEX
--> COMMIT
[b] CREATE INDEX IF NOT EXISTS later ON t (n); COMMIT;
--> CREATE INDEX
--> COMMIT
[b] ROLLBACK;
--> ROLLBACK
[b] DROP INDEX later;
--> DROP INDEX

=== two_migrations_that_begin_with_a_change_that_does_nothing_do_not_deadlock
-- Fixed (S5): Two sessions that run one migration deadlock, if its first statement on a table does nothing and a later one changes that table.
[other] \connect
[one] CREATE TABLE seats (id int, price int);
--> CREATE TABLE
[one] BEGIN; ALTER TABLE seats ADD IF NOT EXISTS price int;
--> BEGIN
--> ALTER TABLE
[other] BEGIN; ALTER TABLE seats ADD IF NOT EXISTS price int;
--> waits 1000 ms
[one] ALTER TABLE seats ADD IF NOT EXISTS zone int;
--> ALTER TABLE
[one] COMMIT;
--> COMMIT
[other] ...
--> BEGIN
--> ALTER TABLE
[other] ALTER TABLE seats ADD IF NOT EXISTS zone int;
--> ALTER TABLE
[other] COMMIT;
--> COMMIT

=== two_migrations_that_find_an_index_and_rename_it_do_not_deadlock
-- Fixed (S5): Two copies of a migration end in 40P01 if each finds its index by `CREATE INDEX IF NOT EXISTS` and then renames it.
[b] \connect
[a] CREATE TABLE t (n int);
--> CREATE TABLE
[a] CREATE INDEX by_n ON t (n);
--> CREATE INDEX
[a] BEGIN; CREATE INDEX IF NOT EXISTS by_n ON t (n);
--> BEGIN
--> CREATE INDEX
[b] BEGIN; CREATE INDEX IF NOT EXISTS by_n ON t (n);
--> BEGIN
--> CREATE INDEX
[a] ALTER INDEX IF EXISTS by_n RENAME TO t_n; COMMIT;
--> ALTER INDEX
--> COMMIT
[b] ALTER INDEX IF EXISTS by_n RENAME TO t_n; COMMIT;
--> ALTER INDEX
--> COMMIT

=== two_migrations_that_find_their_indexes_in_another_order_do_not_deadlock
-- Fixed (S5): Two blocks that say `CREATE INDEX IF NOT EXISTS` for two existing indexes, in opposite orders, end in 40P01.
[b] \connect
[a] CREATE TABLE t (n int);
--> CREATE TABLE
[a] CREATE TABLE u (n int);
--> CREATE TABLE
[a] CREATE INDEX IF NOT EXISTS ti ON t (n);
--> CREATE INDEX
[a] CREATE INDEX IF NOT EXISTS ui ON u (n);
--> CREATE INDEX
[a] BEGIN;
--> BEGIN
[a] CREATE INDEX IF NOT EXISTS ti ON t (n);
--> CREATE INDEX
[b] BEGIN;
--> BEGIN
[b] CREATE INDEX IF NOT EXISTS ui ON u (n);
--> CREATE INDEX
[a] CREATE INDEX IF NOT EXISTS ui ON u (n); COMMIT;
--> CREATE INDEX
--> COMMIT
[b] CREATE INDEX IF NOT EXISTS ti ON t (n); COMMIT;
--> CREATE INDEX
--> COMMIT
