=== pending_checks
-- A check that has been put off is made, whatever is said of other constraints meanwhile.
CREATE TABLE seats (id int PRIMARY KEY, place int CONSTRAINT one_each UNIQUE INITIALLY DEFERRED);
--> CREATE TABLE
CREATE TABLE stays (days int4range, CONSTRAINT apart EXCLUDE USING gist (days WITH &&) INITIALLY DEFERRED);
--> CREATE TABLE
CREATE TABLE scans (seat int CONSTRAINT scanned REFERENCES seats INITIALLY DEFERRED);
--> CREATE TABLE
INSERT INTO seats VALUES (1, 1), (2, 2);
--> INSERT 0 2
INSERT INTO stays VALUES ('[1,5)');
--> INSERT 0 1
DO $$ BEGIN INSERT INTO seats VALUES (3, 1); SET CONSTRAINTS ALL DEFERRED; END $$;
--> ERROR 23505
DO $$ BEGIN INSERT INTO seats VALUES (3, 1); SET CONSTRAINTS scanned, apart IMMEDIATE; END $$;
--> ERROR 23505
DO $$ BEGIN INSERT INTO stays VALUES ('[3,9)'); SET CONSTRAINTS one_each IMMEDIATE; END $$;
--> ERROR 23P01
DO $$ BEGIN INSERT INTO scans VALUES (9); SET CONSTRAINTS one_each IMMEDIATE; END $$;
--> ERROR 23503
-- A check covers only what came before it.
DO $$ BEGIN INSERT INTO seats VALUES (3, 3); SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS ALL DEFERRED; INSERT INTO seats VALUES (4, 3); END $$;
--> ERROR 23505
DO $$ BEGIN INSERT INTO scans VALUES (1); SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS ALL DEFERRED; DELETE FROM seats; END $$;
--> ERROR 23503
-- One that has failed, or has been rolled back, is made again.
DO $$ BEGIN INSERT INTO seats VALUES (3, 1); BEGIN SET CONSTRAINTS ALL IMMEDIATE; EXCEPTION WHEN unique_violation THEN END; END $$;
--> ERROR 23505
BEGIN;
--> BEGIN
INSERT INTO scans VALUES (9);
--> INSERT 0 1
SAVEPOINT orphaned;
--> SAVEPOINT
INSERT INTO seats VALUES (9, 9);
--> INSERT 0 1
SET CONSTRAINTS ALL IMMEDIATE;
--> SET CONSTRAINTS
ROLLBACK TO orphaned;
--> ROLLBACK
COMMIT;
--> ERROR 23503
-- A table is busy until its own checks have been made.
BEGIN;
--> BEGIN
INSERT INTO seats VALUES (3, 1);
--> INSERT 0 1
SET CONSTRAINTS scanned IMMEDIATE;
--> SET CONSTRAINTS
ALTER TABLE seats ADD note text;
--> ERROR 55006
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
INSERT INTO seats VALUES (3, 3);
--> INSERT 0 1
SET CONSTRAINTS one_each IMMEDIATE;
--> SET CONSTRAINTS
ALTER TABLE seats ADD note text;
--> ALTER TABLE
ROLLBACK;
--> ROLLBACK
-- A deferred trigger runs under the modes that are set. The commit then checks everything, whatever those are.
CREATE TABLE requests (steps text[]);
--> CREATE TABLE
CREATE FUNCTION serve() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE new.steps[1]; EXECUTE new.steps[2]; RETURN NULL; END $$;
--> CREATE FUNCTION
CREATE CONSTRAINT TRIGGER serve AFTER INSERT ON requests INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION serve();
--> CREATE TRIGGER
INSERT INTO requests VALUES (ARRAY['SET CONSTRAINTS ALL DEFERRED', 'INSERT INTO scans VALUES (9)']);
--> ERROR 23503
INSERT INTO requests VALUES (ARRAY['SET CONSTRAINTS ALL DEFERRED', 'INSERT INTO seats VALUES (9, 1)']);
--> ERROR 23505
INSERT INTO requests VALUES (ARRAY['SET CONSTRAINTS ALL DEFERRED', 'INSERT INTO requests VALUES (''{SELECT 1, SELECT 1 / 0}'')']);
--> ERROR 22012
INSERT INTO requests VALUES (ARRAY['INSERT INTO scans VALUES (9)', 'SET CONSTRAINTS ALL IMMEDIATE']);
--> ERROR 23503
INSERT INTO requests VALUES (ARRAY['INSERT INTO scans VALUES (9)', 'INSERT INTO seats VALUES (9, 9)']);
--> INSERT 0 1
INSERT INTO requests VALUES (ARRAY['UPDATE seats SET place = 2 WHERE id = 1', 'UPDATE seats SET place = 1 WHERE id = 2']);
--> INSERT 0 1
TABLE seats;
--> id:int4 | place:int4
--> 1 | 2
--> 2 | 1
--> 9 | 9
TABLE scans;
--> seat:int4
--> 9
-- A constraint that is dropped meanwhile needs no check.
BEGIN;
--> BEGIN
INSERT INTO scans VALUES (77);
--> INSERT 0 1
DROP TABLE seats CASCADE;
--> DROP TABLE
COMMIT;
--> COMMIT
-- A row without a rival keeps nobody from changing its table.
CREATE TABLE acts (id int PRIMARY KEY, place int UNIQUE INITIALLY DEFERRED);
--> CREATE TABLE
BEGIN;
--> BEGIN
INSERT INTO acts VALUES (1, 1), (2, 2);
--> INSERT 0 2
ALTER TABLE acts DROP CONSTRAINT acts_pkey;
--> ALTER TABLE
INSERT INTO acts VALUES (3, 2);
--> INSERT 0 1
SAVEPOINT s;
--> SAVEPOINT
CREATE INDEX ON acts (id);
--> ERROR 55006
ROLLBACK TO s;
--> ROLLBACK
DELETE FROM acts WHERE id = 2;
--> DELETE 1
CREATE TABLE unrelated ();
--> CREATE TABLE
ROLLBACK TO s;
--> ROLLBACK
COMMIT;
--> ERROR 23505
-- A deferrable constraint may be broken in the middle of a statement, but hides no rival then.
CREATE TABLE visits (id int PRIMARY KEY, days int4range, EXCLUDE USING gist (days WITH &&) DEFERRABLE);
--> CREATE TABLE
INSERT INTO visits VALUES (1, '[1,100)');
--> INSERT 0 1
CREATE FUNCTION rebook(int4range) RETURNS int4range LANGUAGE sql AS $$ INSERT INTO visits VALUES (3, $1); DELETE FROM visits WHERE id % 2 = 0; SELECT '[200,201)'::int4range $$;
--> CREATE FUNCTION
INSERT INTO visits SELECT i * 2, CASE WHEN i < 80 THEN int4range(i + 1, i + 2) ELSE rebook('[90,91)') END FROM generate_series(1, 80) i;
--> ERROR 23P01
INSERT INTO visits SELECT i * 5, CASE i WHEN 1 THEN '[2,3)' ELSE rebook('[150,151)') END FROM generate_series(1, 2) i;
--> ERROR 23P01
INSERT INTO visits SELECT i * 2, CASE i WHEN 1 THEN '[2,3)' ELSE rebook('[150,151)') END FROM generate_series(1, 2) i;
--> INSERT 0 2
TABLE visits;
--> id:int4 | days:int4range
--> 1 | [1,100)
--> 3 | [150,151)
--> 4 | [200,201)
INSERT INTO visits SELECT i, int4range(i, i + 1) FROM generate_series(1001, 1080) i;
--> INSERT 0 80
BEGIN;
--> BEGIN
DELETE FROM visits;
--> DELETE 83
INSERT INTO visits VALUES (1, '[1000,2000)');
--> INSERT 0 1
INSERT INTO visits SELECT i * 2, CASE WHEN i < 1180 THEN int4range(i, i + 1) ELSE rebook('[1900,1901)') END FROM generate_series(1101, 1180) i;
--> ERROR 23P01
ROLLBACK;
--> ROLLBACK
-- A key that is declared twice is made once.
CREATE TABLE twice (a int UNIQUE PRIMARY KEY, b int UNIQUE, c int, CONSTRAINT named UNIQUE (a), UNIQUE (b), UNIQUE (b) DEFERRABLE,
    UNIQUE (b, c), UNIQUE (c, b), CONSTRAINT pair UNIQUE (b, c), UNIQUE (b) INCLUDE (c));
--> CREATE TABLE
ALTER TABLE twice ADD d int UNIQUE UNIQUE;
--> ALTER TABLE
SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'twice'::regclass;
--> conname:name | pg_get_constraintdef:text
--> named | PRIMARY KEY (a)
--> pair | UNIQUE (b, c)
--> twice_b_c_key | UNIQUE (b) INCLUDE (c)
--> twice_b_key | UNIQUE (b)
--> twice_b_key1 | UNIQUE (b) DEFERRABLE
--> twice_c_b_key | UNIQUE (c, b)
--> twice_d_key | UNIQUE (d)
--[postgres18]> conname:name | pg_get_constraintdef:text
--[postgres18]> named | PRIMARY KEY (a)
--[postgres18]> pair | UNIQUE (b, c)
--[postgres18]> twice_a_not_null | NOT NULL a
--[postgres18]> twice_b_c_key | UNIQUE (b) INCLUDE (c)
--[postgres18]> twice_b_key | UNIQUE (b)
--[postgres18]> twice_b_key1 | UNIQUE (b) DEFERRABLE
--[postgres18]> twice_c_b_key | UNIQUE (c, b)
--[postgres18]> twice_d_key | UNIQUE (d)
CREATE TABLE two_keys (a int PRIMARY KEY, PRIMARY KEY (a));
--> ERROR 42P16
