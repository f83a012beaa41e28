=== lost_entries
-- Rows for which an index's expression fails by now can be deleted and mended, and leave no entry behind.
CREATE DOMAIN amount AS int;
--> CREATE DOMAIN
CREATE TABLE orders (id int PRIMARY KEY, total int, fan int, note text);
--> CREATE TABLE
CREATE UNIQUE INDEX ON orders ((total::amount % 100));
--> CREATE INDEX
CREATE UNIQUE INDEX ON orders (fan) WHERE total::amount > 0;
--> CREATE INDEX
INSERT INTO orders SELECT n, 500 + n, n FROM generate_series(1, 6) n;
--> INSERT 0 6
CREATE TABLE holds (id int PRIMARY KEY, total int, EXCLUDE ((total::amount % 100) WITH =));
--> CREATE TABLE
INSERT INTO holds VALUES (1, 501), (2, 502), (3, 503);
--> INSERT 0 3
ALTER DOMAIN amount ADD CHECK (VALUE < 100);
--> ALTER DOMAIN
DELETE FROM orders WHERE id = 1;
--> DELETE 1
INSERT INTO orders VALUES (11, 1, 1);
--> INSERT 0 1
-- The others keep their entries.
INSERT INTO orders VALUES (12, 2, 12);
--> ERROR 23505
UPDATE orders SET note = 'seen';
--> UPDATE 6
INSERT INTO orders VALUES (12, 2, 12);
--> ERROR 23505
INSERT INTO orders VALUES (12, 12, 2);
--> ERROR 23505
UPDATE orders SET total = total - 500 WHERE id IN (2, 3);
--> UPDATE 2
INSERT INTO orders VALUES (12, 2, 12);
--> ERROR 23505
INSERT INTO orders VALUES (4, 44, 44) ON CONFLICT (id) DO UPDATE SET total = 44, fan = 44;
--> INSERT 0 1
INSERT INTO orders VALUES (14, 4, 4);
--> INSERT 0 1
BEGIN;
--> BEGIN
DELETE FROM orders WHERE id = 5;
--> DELETE 1
ROLLBACK;
--> ROLLBACK
INSERT INTO orders VALUES (15, 5, 15);
--> ERROR 23505
MERGE INTO orders USING (VALUES (6)) gone (id) ON orders.id = gone.id WHEN MATCHED THEN DELETE;
--> MERGE 1
INSERT INTO orders VALUES (16, 6, 6);
--> INSERT 0 1
SELECT * FROM orders ORDER BY id;
--> id:int4 | total:int4 | fan:int4 | note:text
--> 2 | 2 | 2 | seen
--> 3 | 3 | 3 | seen
--> 4 | 44 | 44 | seen
--> 5 | 505 | 5 | seen
--> 11 | 1 | 1 | seen
--> 14 | 4 | 4 | NULL
--> 16 | 6 | 6 | NULL
DELETE FROM holds WHERE id = 1;
--> DELETE 1
UPDATE holds SET total = total - 490;
--> UPDATE 2
INSERT INTO holds VALUES (11, 1), (12, 2), (13, 3);
--> INSERT 0 3
INSERT INTO holds VALUES (14, 12);
--> ERROR 23P01
-- Likewise in an inverted index.
CREATE TEXT SEARCH CONFIGURATION ours (COPY = english);
--> CREATE TEXT SEARCH CONFIGURATION
CREATE TABLE events (id int PRIMARY KEY, language regconfig, title text);
--> CREATE TABLE
CREATE INDEX ON events USING gin (to_tsvector(language, title));
--> CREATE INDEX
INSERT INTO events VALUES (1, 'ours', 'cats and mice'), (2, 'ours', 'cats and dogs');
--> INSERT 0 2
DROP TEXT SEARCH CONFIGURATION ours;
--> DROP TEXT SEARCH CONFIGURATION
DELETE FROM events WHERE id = 1;
--> DELETE 1
UPDATE events SET language = 'english' WHERE id = 2;
--> UPDATE 1
INSERT INTO events VALUES (1, 'english', 'birds');
--> INSERT 0 1
SELECT id FROM events WHERE to_tsvector(language, title) @@ 'cat';
--> id:int4
--> 2
