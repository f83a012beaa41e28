=== first_errors
-- A statement with two reasons to fail reports that of its earlier row.
CREATE TABLE seats (id int PRIMARY KEY, place int UNIQUE, tries int CHECK (tries < 3), note int NOT NULL DEFAULT 0);
--> CREATE TABLE
INSERT INTO seats VALUES (1, 1, 0), (2, 2, 2), (9, 9, 0);
--> INSERT 0 3
INSERT INTO seats VALUES (9, 20, 0), (21, 21, 5);
--> ERROR 23505
INSERT INTO seats VALUES (21, 21, 5), (9, 20, 0);
--> ERROR 23514
INSERT INTO seats VALUES (9, 20, 5);
--> ERROR 23514
INSERT INTO seats VALUES (20, 20, 0), (21, 20, 0), (22, 22, 5);
--> ERROR 23505
INSERT INTO seats VALUES (20, 20, 0), (21, 21, 0), (22, 22, 5);
--> ERROR 23514
INSERT INTO seats VALUES (20, 9, 0, 0), (21, 21, 0, NULL);
--> ERROR 23505
INSERT INTO seats VALUES (9, 20, 0) RETURNING 1 / tries;
--> ERROR 23505
INSERT INTO seats VALUES (20, 20, 0), (9, 21, 1) RETURNING 1 / tries;
--> ERROR 22012
INSERT INTO seats SELECT g, g, g / 20 FROM generate_series(3, 90) g;
--> ERROR 23505
INSERT INTO seats SELECT g, g, g / 20 FROM generate_series(10, 90) g;
--> ERROR 23514
INSERT INTO seats SELECT g, g, 1 / (g - 70) FROM generate_series(3, 90) g;
--> ERROR 23505
INSERT INTO seats SELECT g, g, g / 20 FROM generate_series(3, 90) g RETURNING id;
--> ERROR 23505
EXPLAIN ANALYZE INSERT INTO seats VALUES (9, 20, 0), (21, 21, 5);
--> ERROR 23505
PREPARE add (int, int) AS INSERT INTO seats VALUES ($1, 20, 0), (21, 21, $2);
--> PREPARE
EXECUTE add(9, 5);
--> ERROR 23505
EXECUTE add(20, 5);
--> ERROR 23514
CREATE VIEW low AS SELECT * FROM seats WHERE id < 30 WITH CHECK OPTION;
--> CREATE VIEW
INSERT INTO low VALUES (9, 20, 0), (31, 31, 0);
--> ERROR 23505
-- Upserts.
INSERT INTO seats VALUES (1, 0, 0), (2, 0, 0) ON CONFLICT (id) DO UPDATE SET place = seats.id + 8, tries = seats.tries + 1;
--> ERROR 23505
INSERT INTO seats VALUES (2, 0, 0), (1, 0, 0) ON CONFLICT (id) DO UPDATE SET place = seats.id + 8, tries = seats.tries + 1;
--> ERROR 23514
INSERT INTO seats VALUES (20, 9, 0), (21, 21, 5) ON CONFLICT (id) DO NOTHING;
--> ERROR 23505
INSERT INTO seats VALUES (9, 9, 0), (21, 21, 5) ON CONFLICT (id) DO NOTHING;
--> ERROR 23514
INSERT INTO seats VALUES (1, 0, 0), (21, 21, 5) ON CONFLICT (id) DO UPDATE SET note = 1 / seats.tries;
--> ERROR 22012
INSERT INTO seats VALUES (1, 0, 0), (1, 0, 0), (21, 21, 5) ON CONFLICT (id) DO UPDATE SET note = 1;
--> ERROR 21000
-- An update, and a MERGE.
UPDATE seats SET place = 9, tries = tries + 1 WHERE id IN (1, 2);
--> ERROR 23505
UPDATE seats SET place = place + 8, tries = tries + 1 WHERE id < 3;
--> ERROR 23505
UPDATE seats SET place = place + 20, tries = tries + 1;
--> ERROR 23514
MERGE INTO seats s USING (VALUES (1, 0, 0), (20, 9, 0), (21, 21, 5)) v (id, place, tries) ON s.id = v.id
  WHEN MATCHED THEN UPDATE SET note = 1 WHEN NOT MATCHED THEN INSERT VALUES (v.id, v.place, v.tries);
--> ERROR 23505
-- A routine's statement, and a routine's error.
CREATE FUNCTION refuse(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN IF n > 20 THEN RAISE 'no'; END IF; RETURN n; END $$;
--> CREATE FUNCTION
INSERT INTO seats VALUES (9, refuse(20), 0), (21, refuse(21), 0);
--> ERROR 23505
CREATE FUNCTION state_of(statement text) RETURNS text LANGUAGE plpgsql AS $$
  BEGIN EXECUTE statement; RETURN 'done'; EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE; END $$;
--> CREATE FUNCTION
SELECT state_of('INSERT INTO seats VALUES (19, 19, 0), (9, 20, 0), (21, 21, 5)'), state_of('INSERT INTO seats VALUES (19, 19, 0), (21, 21, 5)');
--> state_of:text | state_of:text
--> 23505 | 23514
-- The rows that were checked are gone with their statement.
BEGIN;
--> BEGIN
SAVEPOINT before;
--> SAVEPOINT
INSERT INTO seats VALUES (20, 20, 0), (21, 21, 5);
--> ERROR 23514
ROLLBACK TO before;
--> ROLLBACK
COMMIT;
--> COMMIT
SELECT * FROM seats ORDER BY id;
--> id:int4 | place:int4 | tries:int4 | note:int4
--> 1 | 1 | 0 | 0
--> 2 | 2 | 2 | 0
--> 9 | 9 | 0 | 0
-- Partitions, an exclusion constraint, and keys that are checked later.
CREATE TABLE days (day int PRIMARY KEY, n int CHECK (n > 0)) PARTITION BY RANGE (day);
--> CREATE TABLE
CREATE TABLE early PARTITION OF days FOR VALUES FROM (0) TO (10);
--> CREATE TABLE
CREATE TABLE late PARTITION OF days FOR VALUES FROM (10) TO (20);
--> CREATE TABLE
INSERT INTO days VALUES (1, 1), (11, 1), (11, 1), (2, 0);
--> ERROR 23505
INSERT INTO days VALUES (1, 1), (1, 1), (99, 1);
--> ERROR 23505
CREATE TABLE stays (nights int4range, n int CHECK (n > 0), room int UNIQUE DEFERRABLE, seat int REFERENCES seats, EXCLUDE USING gist (nights WITH &&));
--> CREATE TABLE
INSERT INTO stays VALUES ('[1,3)', 1, 1, 1), ('[2,4)', 1, 2, 1), ('[7,8)', 0, 3, 1);
--> ERROR 23P01
INSERT INTO stays VALUES ('[1,3)', 1, 1, 1), ('[3,4)', 1, 1, 1), ('[7,8)', 0, 3, 1);
--> ERROR 23514
INSERT INTO stays VALUES ('[1,3)', 1, 1, 77), ('[7,8)', 0, 3, 1);
--> ERROR 23514
-- A write in WITH takes turns with its reader.
CREATE TABLE t (id int PRIMARY KEY);
--> CREATE TABLE
WITH w AS (INSERT INTO t VALUES (5), (6), (NULL) RETURNING id) SELECT 1 / (id - 5) FROM w;
--> ERROR 22012
WITH w AS (INSERT INTO t VALUES (6), (NULL), (5) RETURNING id) SELECT 1 / (id - 5) FROM w;
--> ERROR 23502
WITH w AS (INSERT INTO t VALUES (5), (6), (6) RETURNING id) SELECT 1 / (id - 5) FROM w;
--> ERROR 22012
WITH w AS (INSERT INTO t VALUES (6), (6), (5) RETURNING id) SELECT 1 / (id - 5) FROM w;
--> ERROR 23505
WITH w AS (INSERT INTO t VALUES (5), (NULL) ON CONFLICT DO NOTHING RETURNING id) SELECT 1 / (id - 5) FROM w;
--> ERROR 22012
WITH w AS (INSERT INTO t VALUES (5), (NULL) RETURNING id) SELECT 1 / (id - 5) FROM w LIMIT 1;
--> ERROR 22012
WITH w AS (INSERT INTO t VALUES (5), (NULL) RETURNING id) SELECT sum(1 / (id - 5)) FROM w;
--> ERROR 22012
WITH w AS (INSERT INTO t VALUES (5), (NULL) RETURNING id) SELECT 1 / (id - 5) FROM w UNION ALL TABLE w;
--> ERROR 22012
WITH w AS (INSERT INTO t VALUES (5), (NULL) RETURNING id) SELECT 1 / (g - 5) FROM w, generate_series(id, id) g;
--> ERROR 22012
WITH w AS (INSERT INTO t VALUES (5), (NULL) RETURNING id) SELECT 1 / (g - 5) FROM w LEFT JOIN unnest(ARRAY[id]) g ON true;
--> ERROR 22012
WITH w AS (INSERT INTO t VALUES (5), (NULL) RETURNING id) SELECT generate_series(1, 1 / (id - 5)) FROM w;
--> ERROR 22012
WITH w AS (INSERT INTO t VALUES (5), (NULL) RETURNING id) INSERT INTO seats SELECT id, id, id FROM w;
--> ERROR 23514
WITH w AS (UPDATE seats SET tries = tries + 1 RETURNING id) SELECT 1 / (id - 1) FROM w;
--> ERROR 22012
WITH w AS (INSERT INTO t VALUES (NULL)) INSERT INTO seats VALUES (9, 20, 0);
--> ERROR 23505
SELECT state_of('WITH w AS (INSERT INTO t VALUES (5), (NULL) RETURNING id) SELECT 1 / (id - 5) FROM w');
--> state_of:text
--> 22012
CREATE FUNCTION total() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM t); END $$;
--> CREATE FUNCTION
WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) SELECT id, total() FROM w, generate_series(id, id + 1);
--> id:int4 | total:int4
--> 5 | 1
--> 5 | 1
--> 6 | 2
--> 6 | 2
--> 7 | 3
--> 7 | 3
WITH w AS (DELETE FROM t RETURNING id) SELECT id, n FROM w, LATERAL (SELECT total() + 0 * id OFFSET 0) l (n);
--> id:int4 | n:int4
--> 5 | 2
--> 6 | 1
--> 7 | 0
WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) SELECT id, total() FROM w, unnest(ARRAY[id]) u, generate_series(u, u) LIMIT 2;
--> id:int4 | total:int4
--> 5 | 1
--> 6 | 2
TABLE t;
--> id:int4
--> 5
--> 6
--> 7
-- An upsert beside another write.
WITH w AS (DELETE FROM t RETURNING id) INSERT INTO seats SELECT id + 20, 9, id - 4 FROM w ON CONFLICT (id) DO NOTHING;
--> ERROR 23505
WITH w AS (INSERT INTO t VALUES (1), (NULL) RETURNING id)
  INSERT INTO seats SELECT 1, 0, 0 UNION ALL SELECT id, 0, 0 FROM w ON CONFLICT (id) DO UPDATE SET note = (SELECT count(*) FROM w);
--> ERROR 23502
