=== a_cascade_adds_nothing_to_a_partitions_transition_table
-- Fixed (S2): If a DELETE names a partition, the rows that its cascade deletes there are in both the partition's transition table and its parent's, so an audit has them twice.
CREATE TABLE posts (id int PRIMARY KEY, answers int REFERENCES posts ON DELETE CASCADE) PARTITION BY RANGE (id);
--> CREATE TABLE
CREATE TABLE early PARTITION OF posts DEFAULT;
--> CREATE TABLE
INSERT INTO posts VALUES (1, NULL), (2, 1);
--> INSERT 0 2
CREATE TABLE audit (id int, name text);
--> CREATE TABLE
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit SELECT id, TG_TABLE_NAME FROM gone; RETURN NULL; END $$;
--> CREATE FUNCTION
CREATE TRIGGER note AFTER DELETE ON posts REFERENCING OLD TABLE gone EXECUTE FUNCTION note();
--> CREATE TRIGGER
CREATE TRIGGER note AFTER DELETE ON early REFERENCING OLD TABLE gone EXECUTE FUNCTION note();
--> CREATE TRIGGER
DELETE FROM early WHERE id = 1;
--> DELETE 1
SELECT * FROM audit ORDER BY 1, 2;
--> id:int4 | name:text
--> 1 | early
--> 2 | posts

=== a_cascade_fills_a_partitioned_tables_transition_tables
-- Fixed (S2): when a foreign key's action changes a partitioned table, that table's statement triggers get empty transition tables.
CREATE TABLE shows (id int PRIMARY KEY);
--> CREATE TABLE
CREATE TABLE tickets (id int, show int REFERENCES shows ON DELETE CASCADE ON UPDATE CASCADE) PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF tickets FOR VALUES FROM (0) TO (10); CREATE TABLE rest PARTITION OF tickets DEFAULT;
--> CREATE TABLE
--> CREATE TABLE
--> CREATE TABLE
CREATE TABLE history (what text, id int);
--> CREATE TABLE
CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO history SELECT TG_OP, id FROM was; RETURN NULL; END';
--> CREATE FUNCTION
CREATE TRIGGER gone AFTER DELETE ON tickets REFERENCING OLD TABLE was EXECUTE FUNCTION keep();
--> CREATE TRIGGER
CREATE TRIGGER changed AFTER UPDATE ON tickets REFERENCING OLD TABLE was EXECUTE FUNCTION keep();
--> CREATE TRIGGER
INSERT INTO shows VALUES (1), (2);
--> INSERT 0 2
INSERT INTO tickets VALUES (1, 1), (11, 1), (2, 2), (12, 2);
--> INSERT 0 4
DELETE FROM shows WHERE id = 1;
--> DELETE 1
UPDATE shows SET id = 3;
--> UPDATE 1
SELECT array_agg(id ORDER BY id) FROM history WHERE what = $1;
<-- $1 "DELETE"
--> array_agg:int4[]
--> {1,11}
SELECT array_agg(id ORDER BY id) FROM history WHERE what = $1;
<-- $1 "UPDATE"
--> array_agg:int4[]
--> {2,12}

=== a_child_finds_a_parent_whose_partition_has_made_its_index_a_primary_key
-- Fixed (S5): under PostgreSQL's READ COMMITTED, every new child fails with XX001 ("an index entry cannot be read") once its parent's partition has made the referenced index its primary key.
CREATE TABLE orders (id int, price int) PARTITION BY RANGE (id);
--> CREATE TABLE
CREATE TABLE early PARTITION OF orders DEFAULT;
--> CREATE TABLE
CREATE UNIQUE INDEX ON orders (id);
--> CREATE INDEX
CREATE TABLE tickets (of_order int REFERENCES orders (id));
--> CREATE TABLE
INSERT INTO orders VALUES (1, 1);
--> INSERT 0 1
INSERT INTO tickets VALUES (1);
--> INSERT 0 1
ALTER TABLE early ADD PRIMARY KEY USING INDEX early_id_idx;
--> ALTER TABLE
INSERT INTO tickets VALUES (1);
--> INSERT 0 1

=== a_detach_does_not_mind_an_old_orphan_under_a_key_that_is_not_valid
-- Fixed (S5): An empty partition cannot be detached while a NOT VALID foreign key to its table has an old orphan that has nothing to do with it. It gets 23503.
CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY RANGE (id);
--> CREATE TABLE
CREATE TABLE early PARTITION OF orders FOR VALUES FROM (0) TO (10);
--> CREATE TABLE
CREATE TABLE late PARTITION OF orders FOR VALUES FROM (10) TO (20);
--> CREATE TABLE
CREATE TABLE items AS SELECT 15 AS order_id;
--> SELECT 1
ALTER TABLE items ADD FOREIGN KEY (order_id) REFERENCES orders NOT VALID;
--> ALTER TABLE
ALTER TABLE orders DETACH PARTITION early;
--> ALTER TABLE

=== a_merge_fires_a_partitions_before_trigger_for_the_columns_of_all_its_clauses
-- Fixed (S2): A MERGE with two UPDATE clauses skips a partitioned table's BEFORE UPDATE OF trigger for some rows, and stores them without its changes.
CREATE TABLE plain (id int, status text, total int, version int);
--> CREATE TABLE
CREATE TABLE parted (LIKE plain) PARTITION BY RANGE (id);
--> CREATE TABLE
CREATE TABLE part PARTITION OF parted FOR VALUES FROM (0) TO (10);
--> CREATE TABLE
CREATE FUNCTION bump() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.version := OLD.version + 1; RETURN NEW; END $$;
--> CREATE FUNCTION
INSERT INTO plain VALUES (1, 'new', 10, 0), (2, 'new', 20, 0);
--> INSERT 0 2
CREATE TRIGGER bump BEFORE UPDATE OF status ON plain FOR EACH ROW EXECUTE FUNCTION bump();
--> CREATE TRIGGER
MERGE INTO plain t USING (VALUES (1, true), (2, false)) s (id, paid) ON t.id = s.id
                   WHEN MATCHED AND paid THEN UPDATE SET status = 'paid' WHEN MATCHED THEN UPDATE SET total = total + 5;
--> MERGE 2
SELECT * FROM plain ORDER BY id;
--> id:int4 | status:text | total:int4 | version:int4
--> 1 | paid | 10 | 1
--> 2 | new | 25 | 1
INSERT INTO parted VALUES (1, 'new', 10, 0), (2, 'new', 20, 0);
--> INSERT 0 2
CREATE TRIGGER bump BEFORE UPDATE OF status ON parted FOR EACH ROW EXECUTE FUNCTION bump();
--> CREATE TRIGGER
MERGE INTO parted t USING (VALUES (1, true), (2, false)) s (id, paid) ON t.id = s.id
                   WHEN MATCHED AND paid THEN UPDATE SET status = 'paid' WHEN MATCHED THEN UPDATE SET total = total + 5;
--> MERGE 2
SELECT * FROM parted ORDER BY id;
--> id:int4 | status:text | total:int4 | version:int4
--> 1 | paid | 10 | 1
--> 2 | new | 25 | 1

=== a_move_between_partitions_obeys_on_update_restrict
-- Fixed (S5): a key change that moves a parent row to another partition obeys the foreign key's ON DELETE RESTRICT, and not its ON UPDATE RESTRICT. No orphan is left.
CREATE TABLE shows (id int PRIMARY KEY) PARTITION BY RANGE (id);
--> CREATE TABLE
CREATE TABLE low PARTITION OF shows FOR VALUES FROM (0) TO (10);
--> CREATE TABLE
CREATE TABLE rest PARTITION OF shows DEFAULT;
--> CREATE TABLE
INSERT INTO shows VALUES (1), (2);
--> INSERT 0 2
CREATE TABLE tickets_1 (show int REFERENCES shows ON DELETE RESTRICT INITIALLY DEFERRED);
--> CREATE TABLE
INSERT INTO tickets_1 VALUES (1);
--> INSERT 0 1
UPDATE shows SET id = id + 50 WHERE id = 1; UPDATE tickets_1 SET show = show + 50;
--> UPDATE 1
--> UPDATE 1
CREATE TABLE tickets_2 (show int REFERENCES shows ON UPDATE RESTRICT INITIALLY DEFERRED);
--> CREATE TABLE
INSERT INTO tickets_2 VALUES (2);
--> INSERT 0 1
UPDATE shows SET id = id + 50 WHERE id = 2; UPDATE tickets_2 SET show = show + 50;
--> ERROR 23503
--[postgres18]> ERROR 23001

=== a_partition_cannot_drop_not_null_while_its_parent_sets_it
-- Fixed (S1): SET NOT NULL on a partitioned table and DROP NOT NULL on its partition both commit if they overlap. The table then takes NULLs in a column that is NOT NULL.
[b] \connect
[a] CREATE TABLE orders (id int, total int) PARTITION BY LIST (id);
--> CREATE TABLE
[a] CREATE TABLE part PARTITION OF orders (total NOT NULL) DEFAULT;
--> CREATE TABLE
[a] BEGIN;
--> BEGIN
[a] ALTER TABLE orders ALTER total SET NOT NULL;
--> ALTER TABLE
[b] ALTER TABLE part ALTER total DROP NOT NULL;
--> waits 1000 ms
[a] COMMIT;
--> COMMIT
[b] ...
--> ERROR 42P16
[a] SELECT attnotnull FROM pg_attribute WHERE attrelid = 'orders'::regclass AND attname = 'total';
--> attnotnull:bool
--> t
[a] INSERT INTO orders VALUES (1, NULL);
--> ERROR 23502

=== a_partitioned_tables_trigger_replaces_a_partitions_own
-- Fixed (S5): `CREATE OR REPLACE TRIGGER` gets 42710 if a partition has a trigger of that name.
CREATE TABLE orders (id int, total int CHECK (total > 0)) PARTITION BY LIST (id);
--> CREATE TABLE
CREATE TABLE orders_1 PARTITION OF orders FOR VALUES IN (1);
--> CREATE TABLE
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
--> CREATE FUNCTION
CREATE TRIGGER audit AFTER INSERT ON orders_1 FOR EACH ROW EXECUTE FUNCTION audit();
--> CREATE TRIGGER
CREATE OR REPLACE TRIGGER audit AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION audit();
--> CREATE TRIGGER

=== a_primary_key_using_an_index_of_a_partitioned_table_admits_no_null
-- Fixed (S1): ADD PRIMARY KEY USING INDEX succeeds on a partitioned table whose rows have NULLs there, which leaves a primary key with several NULLs in it.
CREATE TABLE orders (id int, year int) PARTITION BY LIST (year);
--> CREATE TABLE
CREATE TABLE orders_2030 PARTITION OF orders FOR VALUES IN (2030);
--> CREATE TABLE
INSERT INTO orders VALUES (NULL, 2030), (NULL, 2030);
--> INSERT 0 2
CREATE UNIQUE INDEX by_id ON orders (id, year);
--> CREATE INDEX
ALTER TABLE orders ADD PRIMARY KEY (id, year);
--> ERROR 23502
ALTER TABLE orders ADD PRIMARY KEY USING INDEX by_id;
--> ERROR 0A000

=== a_row_that_a_trigger_keeps_out_of_its_new_partition_is_not_reported_as_updated
-- Fixed (S2): an UPDATE counts a row, and returns it with its old values, although a trigger has kept it out of its new partition and it is gone.
CREATE TABLE orders (id int, state text) PARTITION BY LIST (state);
--> CREATE TABLE
CREATE TABLE live PARTITION OF orders FOR VALUES IN ('open');
--> CREATE TABLE
CREATE TABLE done PARTITION OF orders FOR VALUES IN ('paid');
--> CREATE TABLE
CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$;
--> CREATE FUNCTION
CREATE TRIGGER skip BEFORE INSERT ON done FOR EACH ROW EXECUTE FUNCTION skip();
--> CREATE TRIGGER
INSERT INTO orders VALUES (1, 'open'), (2, 'open');
--> INSERT 0 2
UPDATE orders SET state = 'paid' WHERE id = 1;
--> UPDATE 0
UPDATE orders SET state = 'paid' WHERE id = 2 RETURNING *;
--> id:int4 | state:text

=== a_row_that_moves_has_left_its_partition_before_the_next_ones_trigger_runs
-- Fixed (S1): an UPDATE that moves a row between partitions reports one row and deletes it, if a BEFORE INSERT trigger skips rows whose id the table has already.
CREATE TABLE orders (id int, state text) PARTITION BY LIST (state);
--> CREATE TABLE
CREATE TABLE live PARTITION OF orders FOR VALUES IN ('open', 'held');
--> CREATE TABLE
CREATE TABLE done PARTITION OF orders FOR VALUES IN ('paid');
--> CREATE TABLE
CREATE FUNCTION once() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                IF NOT EXISTS (SELECT FROM orders WHERE id = new.id) THEN RETURN new; END IF;
                IF new.id = 3 THEN RAISE unique_violation; END IF;
                RETURN NULL; END $$;
--> CREATE FUNCTION
CREATE TRIGGER once BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION once();
--> CREATE TRIGGER
INSERT INTO orders SELECT generate_series(1, 3), 'open';
--> INSERT 0 3
UPDATE orders SET state = 'held' WHERE id = 1;
--> UPDATE 1
SELECT state FROM orders WHERE id = 1;
--> state:text
--> held
UPDATE orders SET state = 'paid' WHERE id = 2;
--> UPDATE 1
SELECT state FROM orders WHERE id = 2;
--> state:text
--> paid
UPDATE orders SET state = 'paid' WHERE id = 3;
--> UPDATE 1
SELECT state FROM orders WHERE id = 3;
--> state:text
--> paid

=== a_table_that_cannot_be_a_partition_is_not_attached
-- Fixed (S5): ATTACH PARTITION takes a table that PostgreSQL rejects: one whose check of the parent's name is NO INHERIT, or whose row trigger has a transition table.
CREATE TABLE orders (year int CONSTRAINT modern CHECK (year > 0)) PARTITION BY LIST (year);
--> CREATE TABLE
CREATE TABLE private (year int CONSTRAINT modern CHECK (year > 0) NO INHERIT);
--> CREATE TABLE
CREATE TABLE watched (LIKE orders INCLUDING CONSTRAINTS);
--> CREATE TABLE
CREATE FUNCTION watch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
--> CREATE FUNCTION
CREATE TRIGGER watch AFTER INSERT ON watched REFERENCING NEW TABLE AS added FOR EACH ROW EXECUTE FUNCTION watch();
--> CREATE TRIGGER
ALTER TABLE orders ATTACH PARTITION private FOR VALUES IN (1);
--> ERROR 42P17
ALTER TABLE orders ATTACH PARTITION watched FOR VALUES IN (2);
--> ERROR 0A000

=== a_table_that_lacks_its_parents_check_is_not_attached
-- Fixed (S5): a table that lacks its parent's check is attached, and is given the check, where PostgreSQL fails with 42804. No row is wrong.
CREATE TABLE orders (id int, total int CHECK (total > 0)) PARTITION BY LIST (id);
--> CREATE TABLE
CREATE TABLE orders_2 (id int, total int);
--> CREATE TABLE
ALTER TABLE orders ATTACH PARTITION orders_2 FOR VALUES IN (2);
--> ERROR 42804

=== an_attached_table_with_an_unfinished_index_gets_its_parents_unique_constraint
-- Fixed (S1): after ATTACH of a partitioned table whose own unique constraint was made with ONLY and not yet finished, the parent's constraint admits duplicates.
CREATE TABLE orders (id int UNIQUE) PARTITION BY RANGE (id);
--> CREATE TABLE
CREATE TABLE tickets (of_order int REFERENCES orders (id));
--> CREATE TABLE
CREATE TABLE year (id int) PARTITION BY RANGE (id);
--> CREATE TABLE
CREATE TABLE month PARTITION OF year FOR VALUES FROM (0) TO (10);
--> CREATE TABLE
ALTER TABLE ONLY year ADD UNIQUE (id);
--> ALTER TABLE
INSERT INTO year VALUES (1);
--> INSERT 0 1
ALTER TABLE orders ATTACH PARTITION year FOR VALUES FROM (0) TO (100);
--> ALTER TABLE
INSERT INTO orders VALUES (1);
--> ERROR 23505
INSERT INTO tickets VALUES (1);
--> INSERT 0 1

=== changes_of_partitions_that_postgresql_rejects_are_rejected
-- Fixed (S5): some changes of a partitioned table run that PostgreSQL rejects. The worst, ALTER TABLE ONLY … DROP CONSTRAINT, also takes the check from every partition.
CREATE TABLE orders (year int, price int CONSTRAINT positive CHECK (price > 0), tax int GENERATED ALWAYS AS (price / 5) STORED) PARTITION BY LIST (year);
--> CREATE TABLE
CREATE TABLE early PARTITION OF orders FOR VALUES IN (2030);
--> CREATE TABLE
CREATE TABLE late (year int, price int CONSTRAINT positive CHECK (price > 0), tax int GENERATED ALWAYS AS (price / 10) STORED);
--> CREATE TABLE
BEGIN;
--> BEGIN
ALTER TABLE ONLY orders DROP CONSTRAINT positive;
--> ERROR 42P16
--[postgres18]> ALTER TABLE
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
ALTER TABLE ONLY orders ADD CHECK (price < 9);
--> ERROR 42P16
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
ALTER TABLE ONLY orders RENAME year TO season;
--> ERROR 42P16
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
ALTER TABLE early RENAME CONSTRAINT positive TO other;
--> ERROR 42P16
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
ALTER TABLE orders ATTACH PARTITION late FOR VALUES IN (2031);
--> ERROR 42804
--[postgres18]> ALTER TABLE
ROLLBACK;
--> ROLLBACK

=== dropping_a_parents_index_takes_no_partitions_primary_key
-- Fixed (S2): DROP INDEX of a partitioned table's unique index silently takes a partition's own primary key with it, and duplicates are then stored.
CREATE TABLE seats (id int NOT NULL) PARTITION BY RANGE (id);
--> CREATE TABLE
CREATE TABLE stalls PARTITION OF seats DEFAULT;
--> CREATE TABLE
CREATE UNIQUE INDEX one_each ON seats (id);
--> CREATE INDEX
ALTER TABLE stalls ADD PRIMARY KEY USING INDEX stalls_id_idx;
--> ALTER TABLE
DROP INDEX one_each;
--> ERROR 2BP01
INSERT INTO stalls VALUES (1), (1);
--> ERROR 23505

=== enabling_a_partitioned_tables_trigger_enables_it_in_each_partition
-- Fixed (S2): ENABLE TRIGGER on a partitioned table reports success but leaves the trigger off in a partition where it was disabled, so writes there skip it.
CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.is_stamped := true; RETURN NEW; END';
--> CREATE FUNCTION
DROP TABLE IF EXISTS orders;
--> DROP TABLE
CREATE TABLE orders (id int, is_stamped bool DEFAULT false) PARTITION BY LIST (id);
--> CREATE TABLE
CREATE TABLE part PARTITION OF orders DEFAULT;
--> CREATE TABLE
CREATE TRIGGER stamp BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION stamp();
--> CREATE TRIGGER
ALTER TABLE part DISABLE TRIGGER stamp;
--> ALTER TABLE
ALTER TABLE orders ENABLE TRIGGER stamp;
--> ALTER TABLE
INSERT INTO orders VALUES (1) RETURNING is_stamped;
--> is_stamped:bool
--> t
DROP TABLE IF EXISTS orders;
--> DROP TABLE
CREATE TABLE orders (id int, is_stamped bool DEFAULT false) PARTITION BY LIST (id);
--> CREATE TABLE
CREATE TABLE part PARTITION OF orders DEFAULT;
--> CREATE TABLE
CREATE TRIGGER stamp BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION stamp();
--> CREATE TRIGGER
ALTER TABLE part DISABLE TRIGGER stamp;
--> ALTER TABLE
ALTER TABLE orders ENABLE TRIGGER USER;
--> ALTER TABLE
INSERT INTO orders VALUES (1) RETURNING is_stamped;
--> is_stamped:bool
--> t
DROP TABLE IF EXISTS orders;
--> DROP TABLE
CREATE TABLE orders (id int, is_stamped bool DEFAULT false) PARTITION BY LIST (id);
--> CREATE TABLE
CREATE TABLE part PARTITION OF orders DEFAULT;
--> CREATE TABLE
CREATE TRIGGER stamp BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION stamp();
--> CREATE TRIGGER
ALTER TABLE ONLY orders DISABLE TRIGGER stamp;
--> ALTER TABLE
INSERT INTO orders VALUES (1) RETURNING is_stamped;
--> is_stamped:bool
--> t
DROP TABLE IF EXISTS orders;
--> DROP TABLE
CREATE TABLE orders (id int, is_stamped bool DEFAULT false) PARTITION BY LIST (id);
--> CREATE TABLE
CREATE TABLE part PARTITION OF orders DEFAULT;
--> CREATE TABLE
CREATE TRIGGER stamp BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION stamp();
--> CREATE TRIGGER
ALTER TABLE orders DISABLE TRIGGER stamp;
--> ALTER TABLE
ALTER TABLE part ENABLE TRIGGER stamp;
--> ALTER TABLE
ALTER TABLE orders DISABLE TRIGGER stamp;
--> ALTER TABLE
INSERT INTO orders VALUES (1) RETURNING is_stamped;
--> is_stamped:bool
--> f
DROP TABLE IF EXISTS orders;
--> DROP TABLE
CREATE TABLE orders (id int, is_stamped bool DEFAULT false) PARTITION BY LIST (id);
--> CREATE TABLE
CREATE TABLE part PARTITION OF orders DEFAULT;
--> CREATE TABLE
CREATE TRIGGER stamp BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION stamp();
--> CREATE TRIGGER
ALTER TABLE part DISABLE TRIGGER stamp;
--> ALTER TABLE
COMMENT ON TRIGGER stamp ON orders IS 'marks new orders';
--> COMMENT
INSERT INTO orders VALUES (1) RETURNING is_stamped;
--> is_stamped:bool
--> f
DROP TABLE IF EXISTS orders;
--> DROP TABLE
CREATE TABLE orders (id int, is_stamped bool DEFAULT false) PARTITION BY LIST (id);
--> CREATE TABLE
CREATE TABLE part PARTITION OF orders DEFAULT;
--> CREATE TABLE
CREATE TRIGGER stamp BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION stamp();
--> CREATE TRIGGER
ALTER TABLE part DISABLE TRIGGER stamp;
--> ALTER TABLE
ALTER TRIGGER stamp ON orders RENAME TO mark;
--> ALTER TRIGGER
INSERT INTO orders VALUES (1) RETURNING is_stamped;
--> is_stamped:bool
--> f
DROP TABLE IF EXISTS orders;
--> DROP TABLE
CREATE TABLE orders (id int, is_stamped bool DEFAULT false) PARTITION BY LIST (id);
--> CREATE TABLE
CREATE TABLE part PARTITION OF orders DEFAULT;
--> CREATE TABLE
CREATE TRIGGER stamp BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION stamp();
--> CREATE TRIGGER
ALTER TABLE part DISABLE TRIGGER stamp;
--> ALTER TABLE
ALTER TABLE part ENABLE TRIGGER stamp;
--> ALTER TABLE
INSERT INTO orders VALUES (1) RETURNING is_stamped;
--> is_stamped:bool
--> t

=== old_rows_of_partitions_get_the_default_with_which_their_column_was_added
-- Fixed (S1): one ALTER TABLE that adds a column, changes its default and adds or drops a partitioned table's primary key stores the wrong value in every old row.
DROP TABLE IF EXISTS orders;
--> DROP TABLE
CREATE TABLE orders (id int ) PARTITION BY RANGE (id);
--> CREATE TABLE
CREATE TABLE orders_1 PARTITION OF orders FOR VALUES FROM (0) TO (10);
--> CREATE TABLE
INSERT INTO orders VALUES (1);
--> INSERT 0 1
ALTER TABLE orders ADD state text DEFAULT 'paid', ALTER state SET DEFAULT 'unpaid';
--> ALTER TABLE
SELECT state FROM orders;
--> state:text
--> paid
DROP TABLE IF EXISTS orders;
--> DROP TABLE
CREATE TABLE orders (id int ) PARTITION BY RANGE (id);
--> CREATE TABLE
CREATE TABLE orders_1 PARTITION OF orders FOR VALUES FROM (0) TO (10);
--> CREATE TABLE
INSERT INTO orders VALUES (1);
--> INSERT 0 1
ALTER TABLE orders ADD state text DEFAULT 'paid', ALTER state SET DEFAULT 'unpaid', ADD PRIMARY KEY (id);
--> ALTER TABLE
SELECT state FROM orders;
--> state:text
--> paid
DROP TABLE IF EXISTS orders;
--> DROP TABLE
CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY RANGE (id);
--> CREATE TABLE
CREATE TABLE orders_1 PARTITION OF orders FOR VALUES FROM (0) TO (10);
--> CREATE TABLE
INSERT INTO orders VALUES (1);
--> INSERT 0 1
ALTER TABLE orders ADD state text DEFAULT 'paid', ALTER state SET DEFAULT 'unpaid', DROP CONSTRAINT orders_pkey;
--> ALTER TABLE
SELECT state FROM orders;
--> state:text
--> paid

=== set_default_gives_the_default_of_the_partitioned_table
-- Fixed (S2): ON DELETE SET DEFAULT on a partitioned table stores each partition's own default, so the rows of an attached partition get NULL.
CREATE TABLE agents (id int PRIMARY KEY);
--> CREATE TABLE
INSERT INTO agents VALUES (0), (5);
--> INSERT 0 2
CREATE TABLE orders (year int, agent int DEFAULT 0 REFERENCES agents ON DELETE SET DEFAULT) PARTITION BY LIST (year);
--> CREATE TABLE
CREATE TABLE orders_2030 PARTITION OF orders FOR VALUES IN (2030);
--> CREATE TABLE
CREATE TABLE orders_2031 (LIKE orders);
--> CREATE TABLE
ALTER TABLE orders ATTACH PARTITION orders_2031 FOR VALUES IN (2031);
--> ALTER TABLE
INSERT INTO orders VALUES (2030, 5), (2031, 5);
--> INSERT 0 2
DELETE FROM agents WHERE id = 5;
--> DELETE 1
SELECT * FROM orders ORDER BY year;
--> year:int4 | agent:int4
--> 2030 | 0
--> 2031 | 0

=== set_null_fires_the_statement_triggers_of_a_partitioned_table_alone
-- Fixed (S2): ON DELETE SET NULL passes by a partitioned table's guard that reads its transition table, and fires the statement triggers of its partitions.
CREATE TABLE fans (id int PRIMARY KEY);
--> CREATE TABLE
CREATE TABLE calls (name text);
--> CREATE TABLE
CREATE TABLE orders (fan int REFERENCES fans ON DELETE SET NULL, state text) PARTITION BY LIST (state);
--> CREATE TABLE
CREATE TABLE unpaid PARTITION OF orders FOR VALUES IN ('unpaid');
--> CREATE TABLE
CREATE TABLE paid PARTITION OF orders FOR VALUES IN ('paid');
--> CREATE TABLE
INSERT INTO fans VALUES (1), (2);
--> INSERT 0 2
INSERT INTO orders VALUES (1, 'paid'), (2, 'unpaid');
--> INSERT 0 2
CREATE FUNCTION guard() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                  IF EXISTS (SELECT FROM changed WHERE state = 'unpaid' AND fan IS NULL) THEN RAISE 'nobody would owe this order'; END IF;
                  RETURN NULL;
              END $$;
--> CREATE FUNCTION
CREATE TRIGGER guard AFTER UPDATE ON orders REFERENCING NEW TABLE changed EXECUTE FUNCTION guard();
--> CREATE TRIGGER
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO calls VALUES (TG_TABLE_NAME); RETURN NULL; END';
--> CREATE FUNCTION
CREATE TRIGGER note AFTER UPDATE ON paid EXECUTE FUNCTION note();
--> CREATE TRIGGER
DELETE FROM fans WHERE id = 1;
--> DELETE 1
TABLE calls;
--> name:text
DELETE FROM fans WHERE id = 2;
--> ERROR P0001
