=== foreign_keys
CREATE TABLE events (id bigint PRIMARY KEY, code text UNIQUE);
--> CREATE TABLE
CREATE TABLE plain (event int REFERENCES events);
--> CREATE TABLE
CREATE TABLE cascading (id int PRIMARY KEY, event int REFERENCES events ON DELETE CASCADE ON UPDATE CASCADE, parent int REFERENCES cascading ON DELETE CASCADE);
--> CREATE TABLE
CREATE TABLE nulled (code varchar(5) DEFAULT 'z' REFERENCES events (code) ON DELETE SET NULL ON UPDATE SET DEFAULT);
--> CREATE TABLE
CREATE TABLE late (event bigint REFERENCES events DEFERRABLE INITIALLY DEFERRED);
--> CREATE TABLE
CREATE TABLE wrong (event text REFERENCES events);
--> ERROR 42804
CREATE TABLE wrong (event int REFERENCES cascading (event));
--> ERROR 42830
INSERT INTO events VALUES (1, 'a'), (2, 'b'), (3, 'c'), (9, 'z');
--> INSERT 0 4
INSERT INTO plain VALUES (1), (NULL);
--> INSERT 0 2
INSERT INTO plain VALUES (4);
--> ERROR 23503
DELETE FROM events WHERE id = 1;
--> ERROR 23503
UPDATE events SET id = 5 WHERE id = 1;
--> ERROR 23503
UPDATE plain SET event = event + 5;
--> ERROR 23503
INSERT INTO cascading VALUES (21, NULL, 20), (20, 2, NULL), (22, 3, 21), (30, 3, NULL);
--> INSERT 0 4
INSERT INTO nulled VALUES ('b'), ('c');
--> INSERT 0 2
UPDATE events SET id = 4, code = 'd' WHERE id = 3;
--> UPDATE 1
DELETE FROM events WHERE id = 2;
--> DELETE 1
SELECT * FROM cascading;
--> id:int4 | event:int4 | parent:int4
--> 30 | 4 | NULL
SELECT * FROM nulled;
--> code:varchar
--> NULL
--> z
UPDATE events SET code = 'y' WHERE code = 'z';
--> ERROR 23503
BEGIN;
--> BEGIN
INSERT INTO late VALUES (7);
--> INSERT 0 1
INSERT INTO events VALUES (7);
--> INSERT 0 1
COMMIT;
--> COMMIT
BEGIN;
--> BEGIN
DELETE FROM events WHERE id = 7;
--> DELETE 1
COMMIT;
--> ERROR 23503
BEGIN;
--> BEGIN
INSERT INTO late VALUES (8);
--> INSERT 0 1
DELETE FROM late WHERE event = 8;
--> DELETE 1
SET CONSTRAINTS ALL IMMEDIATE;
--> SET CONSTRAINTS
INSERT INTO late VALUES (8);
--> ERROR 23503
ROLLBACK;
--> ROLLBACK
INSERT INTO late VALUES (8);
--> ERROR 23503
CREATE TABLE pairs (a int, b int, PRIMARY KEY (a, b));
--> CREATE TABLE
CREATE TABLE uses (x int, y int);
--> CREATE TABLE
INSERT INTO pairs VALUES (1, 2);
--> INSERT 0 1
INSERT INTO uses VALUES (2, 1), (1, 2), (NULL, 5);
--> INSERT 0 3
ALTER TABLE uses ADD FOREIGN KEY (x, y) REFERENCES pairs (b, a);
--> ERROR 23503
ALTER TABLE uses ADD CONSTRAINT paired FOREIGN KEY (x, y) REFERENCES pairs (b, a) ON DELETE RESTRICT NOT VALID;
--> ALTER TABLE
ALTER TABLE uses VALIDATE CONSTRAINT paired;
--> ERROR 23503
DELETE FROM uses WHERE x = 1;
--> DELETE 1
ALTER TABLE uses VALIDATE CONSTRAINT paired;
--> ALTER TABLE
ALTER TABLE uses ADD FOREIGN KEY (y, x) REFERENCES pairs MATCH FULL;
--> ERROR 23503
DELETE FROM pairs;
--> ERROR 23503
--[postgres18]> ERROR 23001
TRUNCATE pairs;
--> ERROR 0A000
DROP TABLE pairs;
--> ERROR 2BP01
ALTER TABLE pairs DROP CONSTRAINT pairs_pkey;
--> ERROR 2BP01
TRUNCATE pairs CASCADE;
--> TRUNCATE TABLE
SELECT count(*) FROM uses;
--> count:int8
--> 0
DROP TABLE pairs, uses;
--> DROP TABLE
DROP TABLE events CASCADE;
--> DROP TABLE
INSERT INTO plain VALUES (44);
--> INSERT 0 1
-- A cascade carries the key as it is written, fitted to the child's column.
CREATE TABLE amounts (n numeric PRIMARY KEY, f float8 UNIQUE);
--> CREATE TABLE
CREATE TABLE followers (n numeric REFERENCES amounts ON UPDATE CASCADE, short numeric(5, 1) REFERENCES amounts ON UPDATE CASCADE, f float8 REFERENCES amounts (f) ON UPDATE CASCADE);
--> CREATE TABLE
INSERT INTO amounts VALUES (1.0, 0);
--> INSERT 0 1
INSERT INTO followers VALUES (1.0, 1.0, 0);
--> INSERT 0 1
UPDATE amounts SET n = 1.00, f = '-0';
--> UPDATE 1
TABLE followers;
--> n:numeric | short:numeric | f:float8
--> 1.00 | 1.0 | -0
UPDATE amounts SET n = 1.25;
--> ERROR 23503
