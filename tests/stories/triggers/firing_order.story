=== a_before_trigger_of_a_generated_column_fires_at_each_update
-- Fixed (S2): a `BEFORE UPDATE OF` trigger of a generated column does not fire when the update sets none of that column's sources. In PostgreSQL it does.
CREATE TABLE orders (id int PRIMARY KEY, net int, note text, version int DEFAULT 0, gross int GENERATED ALWAYS AS (net * 2) STORED);
--> CREATE TABLE
CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.version := NEW.version + 1; RETURN NEW; END';
--> CREATE FUNCTION
CREATE TRIGGER stamp BEFORE UPDATE OF gross ON orders FOR EACH ROW EXECUTE FUNCTION stamp();
--> CREATE TRIGGER
INSERT INTO orders VALUES (1, 5);
--> INSERT 0 1
UPDATE orders SET net = 6 RETURNING version;
--> version:int4
--> 1
UPDATE orders SET note = 'gift' RETURNING version;
--> version:int4
--> 2

=== a_row_that_a_trigger_has_rewritten_is_not_changed_again
-- Fixed (S5): a statement changes a row that its BEFORE trigger has rewritten with the values that it had, where PostgreSQL fails with 27000. Nothing is lost.
CREATE TABLE parents (id int PRIMARY KEY);
--> CREATE TABLE
CREATE TABLE t (id int PRIMARY KEY, n int, parent int REFERENCES parents ON DELETE CASCADE);
--> CREATE TABLE
CREATE TABLE notes (id int REFERENCES t);
--> CREATE TABLE
INSERT INTO parents VALUES (1);
--> INSERT 0 1
INSERT INTO t VALUES (1, 0, 1), (2, 0, NULL);
--> INSERT 0 2
CREATE OR REPLACE FUNCTION meddle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                IF current_setting('my.busy') = 'no' THEN SET LOCAL my.busy = 'yes';  END IF; RETURN coalesce(NEW, OLD); END $$;
--> CREATE FUNCTION
CREATE TRIGGER meddle BEFORE UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION meddle();
--> CREATE TRIGGER
CREATE OR REPLACE FUNCTION meddle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                IF current_setting('my.busy') = 'no' THEN SET LOCAL my.busy = 'yes'; UPDATE t SET n = n WHERE id = OLD.id; END IF; RETURN coalesce(NEW, OLD); END $$;
--> CREATE FUNCTION
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
UPDATE t SET n = n + 1 WHERE id = 1;
--> ERROR 27000
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM t WHERE id = 1;
--> ERROR 27000
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM parents;
--> ERROR 27000
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 7;
--> ERROR 27000
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
MERGE INTO t USING parents ON t.id = parents.id WHEN MATCHED THEN UPDATE SET n = 7;
--> ERROR 27000
ROLLBACK;
--> ROLLBACK
CREATE OR REPLACE FUNCTION meddle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                IF current_setting('my.busy') = 'no' THEN SET LOCAL my.busy = 'yes'; BEGIN UPDATE t SET n = n WHERE id = OLD.id; RAISE 'undo'; EXCEPTION WHEN others THEN END; END IF; RETURN coalesce(NEW, OLD); END $$;
--> CREATE FUNCTION
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
UPDATE t SET n = n + 1 WHERE id = 1;
--> UPDATE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
UPDATE t SET n = n + 1 WHERE id = 1;
--> UPDATE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM t WHERE id = 1;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM t WHERE id = 1;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM parents;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM parents;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 7;
--> INSERT 0 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 7;
--> INSERT 0 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
MERGE INTO t USING parents ON t.id = parents.id WHEN MATCHED THEN UPDATE SET n = 7;
--> MERGE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
MERGE INTO t USING parents ON t.id = parents.id WHEN MATCHED THEN UPDATE SET n = 7;
--> MERGE 1
ROLLBACK;
--> ROLLBACK
CREATE OR REPLACE FUNCTION meddle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                IF current_setting('my.busy') = 'no' THEN SET LOCAL my.busy = 'yes'; PERFORM FROM t WHERE id = OLD.id FOR UPDATE; END IF; RETURN coalesce(NEW, OLD); END $$;
--> CREATE FUNCTION
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
UPDATE t SET n = n + 1 WHERE id = 1;
--> UPDATE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
UPDATE t SET n = n + 1 WHERE id = 1;
--> UPDATE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM t WHERE id = 1;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM t WHERE id = 1;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM parents;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM parents;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 7;
--> INSERT 0 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 7;
--> INSERT 0 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
MERGE INTO t USING parents ON t.id = parents.id WHEN MATCHED THEN UPDATE SET n = 7;
--> MERGE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
MERGE INTO t USING parents ON t.id = parents.id WHEN MATCHED THEN UPDATE SET n = 7;
--> MERGE 1
ROLLBACK;
--> ROLLBACK
CREATE OR REPLACE FUNCTION meddle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                IF current_setting('my.busy') = 'no' THEN SET LOCAL my.busy = 'yes'; INSERT INTO notes VALUES (OLD.id); DELETE FROM notes; END IF; RETURN coalesce(NEW, OLD); END $$;
--> CREATE FUNCTION
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
UPDATE t SET n = n + 1 WHERE id = 1;
--> UPDATE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
UPDATE t SET n = n + 1 WHERE id = 1;
--> UPDATE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM t WHERE id = 1;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM t WHERE id = 1;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM parents;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM parents;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 7;
--> INSERT 0 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 7;
--> INSERT 0 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
MERGE INTO t USING parents ON t.id = parents.id WHEN MATCHED THEN UPDATE SET n = 7;
--> MERGE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
MERGE INTO t USING parents ON t.id = parents.id WHEN MATCHED THEN UPDATE SET n = 7;
--> MERGE 1
ROLLBACK;
--> ROLLBACK
CREATE OR REPLACE FUNCTION meddle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                IF current_setting('my.busy') = 'no' THEN SET LOCAL my.busy = 'yes'; UPDATE t SET n = n + 1 WHERE id = 2; END IF; RETURN coalesce(NEW, OLD); END $$;
--> CREATE FUNCTION
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
UPDATE t SET n = n + 1 WHERE id = 1;
--> UPDATE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
UPDATE t SET n = n + 1 WHERE id = 1;
--> UPDATE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM t WHERE id = 1;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM t WHERE id = 1;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM parents;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM parents;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 7;
--> INSERT 0 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 7;
--> INSERT 0 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
MERGE INTO t USING parents ON t.id = parents.id WHEN MATCHED THEN UPDATE SET n = 7;
--> MERGE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
MERGE INTO t USING parents ON t.id = parents.id WHEN MATCHED THEN UPDATE SET n = 7;
--> MERGE 1
ROLLBACK;
--> ROLLBACK
CREATE OR REPLACE FUNCTION meddle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                IF current_setting('my.busy') = 'no' THEN SET LOCAL my.busy = 'yes'; INSERT INTO t VALUES (OLD.id, 0) ON CONFLICT (id) DO UPDATE SET n = 5 WHERE false; END IF; RETURN coalesce(NEW, OLD); END $$;
--> CREATE FUNCTION
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
UPDATE t SET n = n + 1 WHERE id = 1;
--> UPDATE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
UPDATE t SET n = n + 1 WHERE id = 1;
--> UPDATE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM t WHERE id = 1;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM t WHERE id = 1;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM parents;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM parents;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 7;
--> INSERT 0 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 7;
--> INSERT 0 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
MERGE INTO t USING parents ON t.id = parents.id WHEN MATCHED THEN UPDATE SET n = 7;
--> MERGE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
MERGE INTO t USING parents ON t.id = parents.id WHEN MATCHED THEN UPDATE SET n = 7;
--> MERGE 1
ROLLBACK;
--> ROLLBACK

=== a_trigger_may_touch_a_row_that_postgresql_changes_first
-- Fixed (S5): a statement or a cascade that PostgreSQL runs fails with 27000, if a row's trigger sets a flag that its parent already has.
CREATE TABLE disks (id int PRIMARY KEY);
--> CREATE TABLE
CREATE TABLE folders (name text PRIMARY KEY, parent text, is_dirty bool, disk int REFERENCES disks ON DELETE CASCADE ON UPDATE CASCADE);
--> CREATE TABLE
INSERT INTO disks VALUES (1);
--> INSERT 0 1
INSERT INTO folders VALUES ('root', NULL, true, 1), ('leaf', 'root', true, 1);
--> INSERT 0 2
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                UPDATE folders SET is_dirty = true WHERE name = OLD.parent; RETURN coalesce(NEW, OLD); END $$;
--> CREATE FUNCTION
CREATE TRIGGER touch BEFORE DELETE OR UPDATE OF disk ON folders FOR EACH ROW EXECUTE FUNCTION touch();
--> CREATE TRIGGER
BEGIN;
--> BEGIN
DELETE FROM folders;
--> DELETE 2
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
UPDATE folders SET disk = NULL;
--> UPDATE 2
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DELETE FROM disks;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
UPDATE disks SET id = 2;
--> UPDATE 1
ROLLBACK;
--> ROLLBACK

=== a_trigger_that_leaves_its_row_alone_fails_nothing
-- Fixed (S5): a trigger that only locks its row, refers to it or undoes its write must fail neither a statement nor a cascade.
CREATE TABLE parents (id int PRIMARY KEY);
--> CREATE TABLE
CREATE TABLE t (id int PRIMARY KEY, n int, parent int REFERENCES parents ON DELETE CASCADE);
--> CREATE TABLE
CREATE TABLE notes (id int REFERENCES t);
--> CREATE TABLE
INSERT INTO parents VALUES (1);
--> INSERT 0 1
INSERT INTO t VALUES (1, 0, 1), (2, 0, NULL);
--> INSERT 0 2
CREATE OR REPLACE FUNCTION meddle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                IF current_setting('my.busy') = 'no' THEN SET LOCAL my.busy = 'yes';  END IF; RETURN coalesce(NEW, OLD); END $$;
--> CREATE FUNCTION
CREATE TRIGGER meddle BEFORE UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION meddle();
--> CREATE TRIGGER
CREATE OR REPLACE FUNCTION meddle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                IF current_setting('my.busy') = 'no' THEN SET LOCAL my.busy = 'yes'; BEGIN UPDATE t SET n = n WHERE id = OLD.id; RAISE 'undo'; EXCEPTION WHEN others THEN END; END IF; RETURN coalesce(NEW, OLD); END $$;
--> CREATE FUNCTION
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
UPDATE t SET n = n + 1 WHERE id = 1;
--> UPDATE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
UPDATE t SET n = n + 1 WHERE id = 1;
--> UPDATE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM t WHERE id = 1;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM t WHERE id = 1;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM parents;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM parents;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 7;
--> INSERT 0 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 7;
--> INSERT 0 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
MERGE INTO t USING parents ON t.id = parents.id WHEN MATCHED THEN UPDATE SET n = 7;
--> MERGE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
MERGE INTO t USING parents ON t.id = parents.id WHEN MATCHED THEN UPDATE SET n = 7;
--> MERGE 1
ROLLBACK;
--> ROLLBACK
CREATE OR REPLACE FUNCTION meddle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                IF current_setting('my.busy') = 'no' THEN SET LOCAL my.busy = 'yes'; PERFORM FROM t WHERE id = OLD.id FOR UPDATE; END IF; RETURN coalesce(NEW, OLD); END $$;
--> CREATE FUNCTION
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
UPDATE t SET n = n + 1 WHERE id = 1;
--> UPDATE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
UPDATE t SET n = n + 1 WHERE id = 1;
--> UPDATE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM t WHERE id = 1;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM t WHERE id = 1;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM parents;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM parents;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 7;
--> INSERT 0 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 7;
--> INSERT 0 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
MERGE INTO t USING parents ON t.id = parents.id WHEN MATCHED THEN UPDATE SET n = 7;
--> MERGE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
MERGE INTO t USING parents ON t.id = parents.id WHEN MATCHED THEN UPDATE SET n = 7;
--> MERGE 1
ROLLBACK;
--> ROLLBACK
CREATE OR REPLACE FUNCTION meddle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                IF current_setting('my.busy') = 'no' THEN SET LOCAL my.busy = 'yes'; INSERT INTO notes VALUES (OLD.id); DELETE FROM notes; END IF; RETURN coalesce(NEW, OLD); END $$;
--> CREATE FUNCTION
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
UPDATE t SET n = n + 1 WHERE id = 1;
--> UPDATE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
UPDATE t SET n = n + 1 WHERE id = 1;
--> UPDATE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM t WHERE id = 1;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM t WHERE id = 1;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM parents;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM parents;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 7;
--> INSERT 0 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 7;
--> INSERT 0 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
MERGE INTO t USING parents ON t.id = parents.id WHEN MATCHED THEN UPDATE SET n = 7;
--> MERGE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
MERGE INTO t USING parents ON t.id = parents.id WHEN MATCHED THEN UPDATE SET n = 7;
--> MERGE 1
ROLLBACK;
--> ROLLBACK
CREATE OR REPLACE FUNCTION meddle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                IF current_setting('my.busy') = 'no' THEN SET LOCAL my.busy = 'yes'; UPDATE t SET n = n + 1 WHERE id = 2; END IF; RETURN coalesce(NEW, OLD); END $$;
--> CREATE FUNCTION
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
UPDATE t SET n = n + 1 WHERE id = 1;
--> UPDATE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
UPDATE t SET n = n + 1 WHERE id = 1;
--> UPDATE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM t WHERE id = 1;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM t WHERE id = 1;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM parents;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM parents;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 7;
--> INSERT 0 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 7;
--> INSERT 0 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
MERGE INTO t USING parents ON t.id = parents.id WHEN MATCHED THEN UPDATE SET n = 7;
--> MERGE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
MERGE INTO t USING parents ON t.id = parents.id WHEN MATCHED THEN UPDATE SET n = 7;
--> MERGE 1
ROLLBACK;
--> ROLLBACK
CREATE OR REPLACE FUNCTION meddle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                IF current_setting('my.busy') = 'no' THEN SET LOCAL my.busy = 'yes'; INSERT INTO t VALUES (OLD.id, 0) ON CONFLICT (id) DO UPDATE SET n = 5 WHERE false; END IF; RETURN coalesce(NEW, OLD); END $$;
--> CREATE FUNCTION
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
UPDATE t SET n = n + 1 WHERE id = 1;
--> UPDATE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
UPDATE t SET n = n + 1 WHERE id = 1;
--> UPDATE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM t WHERE id = 1;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM t WHERE id = 1;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM parents;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
DELETE FROM parents;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 7;
--> INSERT 0 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 7;
--> INSERT 0 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
SELECT 1;
--> ?column?:int4
--> 1
SET LOCAL my.busy = 'no';
--> SET
MERGE INTO t USING parents ON t.id = parents.id WHEN MATCHED THEN UPDATE SET n = 7;
--> MERGE 1
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET LOCAL my.busy = 'yes';
--> SET
UPDATE t SET n = n + 1;
--> UPDATE 2
SET LOCAL my.busy = 'no';
--> SET
MERGE INTO t USING parents ON t.id = parents.id WHEN MATCHED THEN UPDATE SET n = 7;
--> MERGE 1
ROLLBACK;
--> ROLLBACK

=== a_write_to_a_transition_table_spares_its_namesake
-- Fixed (S1): A trigger's DELETE from its transition table deletes the rows of a real table of that name, though its queries read the transition table.
CREATE TABLE orders (id int);
--> CREATE TABLE
CREATE TABLE new_orders (id int);
--> CREATE TABLE
TRUNCATE new_orders;
--> TRUNCATE TABLE
INSERT INTO new_orders VALUES (1);
--> INSERT 0 1
CREATE OR REPLACE FUNCTION sift() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN DELETE FROM new_orders; RETURN NULL; END $$;
--> CREATE FUNCTION
CREATE OR REPLACE TRIGGER sift AFTER INSERT ON orders REFERENCING NEW TABLE AS new_orders EXECUTE FUNCTION sift();
--> CREATE TRIGGER
INSERT INTO orders VALUES (7);
--> ERROR 0A000
SELECT array_agg(id) FROM new_orders;
--> array_agg:int4[]
--> {1}
TRUNCATE new_orders;
--> TRUNCATE TABLE
INSERT INTO new_orders VALUES (1);
--> INSERT 0 1
CREATE OR REPLACE FUNCTION sift() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE new_orders SET id = 0; RETURN NULL; END $$;
--> CREATE FUNCTION
CREATE OR REPLACE TRIGGER sift AFTER INSERT ON orders REFERENCING NEW TABLE AS new_orders EXECUTE FUNCTION sift();
--> CREATE TRIGGER
INSERT INTO orders VALUES (7);
--> ERROR 0A000
SELECT array_agg(id) FROM new_orders;
--> array_agg:int4[]
--> {1}
TRUNCATE new_orders;
--> TRUNCATE TABLE
INSERT INTO new_orders VALUES (1);
--> INSERT 0 1
CREATE OR REPLACE FUNCTION sift() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO new_orders VALUES (2); RETURN NULL; END $$;
--> CREATE FUNCTION
CREATE OR REPLACE TRIGGER sift AFTER INSERT ON orders REFERENCING NEW TABLE AS new_orders EXECUTE FUNCTION sift();
--> CREATE TRIGGER
INSERT INTO orders VALUES (7);
--> ERROR 0A000
SELECT array_agg(id) FROM new_orders;
--> array_agg:int4[]
--> {1}

=== an_after_triggers_condition_is_tested_as_the_row_changes
-- Fixed (S2): the WHEN of an AFTER trigger is tested when the trigger is about to fire, not when the row changes, so one that reads a setting skips rows.
CREATE TABLE orders (id int PRIMARY KEY);
--> CREATE TABLE
CREATE TABLE audit (id int);
--> CREATE TABLE
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql
                AS $$BEGIN PERFORM set_config('app.nested', 'on', true); INSERT INTO audit VALUES (NEW.id); RETURN NULL; END$$;
--> CREATE FUNCTION
CREATE TRIGGER note AFTER INSERT ON orders FOR EACH ROW
              WHEN (current_setting('app.nested', true) IS DISTINCT FROM 'on') EXECUTE FUNCTION note();
--> CREATE TRIGGER
INSERT INTO orders VALUES (1), (2), (3);
--> INSERT 0 3
SELECT count(*) FROM audit;
--> count:int8
--> 3
