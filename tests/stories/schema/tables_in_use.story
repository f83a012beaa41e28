=== tables_in_use
-- A table cannot be changed under a check that has been put off, or under a loop that reads it.
CREATE TABLE parents (id int PRIMARY KEY);
--> CREATE TABLE
CREATE TABLE children (parent int, note text);
--> CREATE TABLE
ALTER TABLE children ADD FOREIGN KEY (parent) REFERENCES parents INITIALLY DEFERRED NOT VALID;
--> ALTER TABLE
INSERT INTO parents VALUES (1), (2);
--> INSERT 0 2
INSERT INTO children VALUES (1);
--> INSERT 0 1
-- The check would look for 7, and miss the orphan.
INSERT INTO children VALUES (7); ALTER TABLE children ALTER parent TYPE int USING parent + 1;
--> ERROR 55006
INSERT INTO children VALUES (NULL); ALTER TABLE children ADD more int;
--> ERROR 55006
INSERT INTO children VALUES (1); CREATE INDEX ON children (note);
--> ERROR 55006
INSERT INTO children VALUES (1); TRUNCATE children;
--> ERROR 55006
INSERT INTO children VALUES (1); DROP TABLE children;
--> ERROR 55006
DELETE FROM parents WHERE id = 1; ALTER TABLE children DROP CONSTRAINT children_parent_fkey;
--> ERROR 55006
DELETE FROM parents WHERE id = 2; ALTER TABLE parents ADD name text;
--> ERROR 55006
BEGIN;
--> BEGIN
-- These leave no check behind, or change nothing that it needs.
UPDATE children SET note = 'kept';
--> UPDATE 1
UPDATE children SET parent = NULL;
--> UPDATE 1
ALTER TABLE children ADD first int;
--> ALTER TABLE
INSERT INTO children VALUES (2);
--> INSERT 0 1
ALTER TABLE children RENAME note TO remark;
--> ALTER TABLE
COMMENT ON TABLE children IS 'busy';
--> COMMENT
ALTER TABLE parents ADD name text;
--> ALTER TABLE
SAVEPOINT pending;
--> SAVEPOINT
SET CONSTRAINTS children_parent_fkey IMMEDIATE;
--> SET CONSTRAINTS
SET CONSTRAINTS ALL DEFERRED;
--> SET CONSTRAINTS
ALTER TABLE children ADD second int;
--> ALTER TABLE
ROLLBACK TO pending;
--> ROLLBACK
ALTER TABLE children ADD second int;
--> ERROR 55006
ROLLBACK TO pending;
--> ROLLBACK
COMMIT;
--> COMMIT
ALTER TABLE children ADD second int;
--> ALTER TABLE
DO $$ DECLARE r record; BEGIN FOR r IN TABLE parents LOOP ALTER TABLE parents ADD more int; EXIT; END LOOP; END $$;
--> ERROR 55006
DO $$ DECLARE r record; BEGIN FOR r IN TABLE children LOOP DROP TABLE children; END LOOP; END $$;
--> ERROR 55006
DO $$ DECLARE r record; BEGIN FOR r IN TABLE parents LOOP TRUNCATE children; END LOOP; ALTER TABLE parents ADD more int; END $$;
--> DO
DO $$ DECLARE r record; BEGIN FOR r IN TABLE parents LOOP RAISE 'stop'; END LOOP; EXCEPTION WHEN OTHERS THEN ALTER TABLE parents DROP more; END $$;
--> DO
