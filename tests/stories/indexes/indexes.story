=== indexes
\except tiny: its tables of thousands of rows would take minutes
CREATE TABLE grid (a int, b int, c text, d numeric, PRIMARY KEY (a, b));
--> CREATE TABLE
CREATE INDEX ON grid (c, d DESC);
--> CREATE INDEX
CREATE UNIQUE INDEX ON grid (d) WHERE a = 0;
--> CREATE INDEX
CREATE INDEX ON grid (upper(c));
--> CREATE INDEX
INSERT INTO grid SELECT a, b, nullif('k' || (a * b) % 7, 'k3'), nullif(a * 1000 + b, 5) / 4.0 FROM generate_series(-20, 279) a, generate_series(0, 99) b;
--> INSERT 0 30000
SELECT count(*), sum(d) FROM grid;
--> count:int8 | sum:numeric
--> 30000 | 971621248.75000000000000000000
SELECT b FROM grid WHERE a = 3 AND b > 96;
--> b:int4
--> 97
--> 98
--> 99
SELECT b FROM grid WHERE a = 3 AND b >= 2 AND b > 2 AND b <= 5 AND b < 9 ORDER BY b DESC;
--> b:int4
--> 5
--> 4
--> 3
SELECT count(*) FROM grid WHERE a BETWEEN -1 AND 1;
--> count:int8
--> 300
SELECT count(*) FROM grid WHERE a > 277 OR a = 0;
--> count:int8
--> 300
SELECT count(*) FROM grid WHERE a < 5000000000 AND a > -5000000000;
--> count:int8
--> 30000
SELECT count(*) FROM grid WHERE a = NULL OR a > 2.5 AND a < 3.5;
--> count:int8
--> 100
SELECT a, b FROM grid WHERE a IN (5, 1, 5, NULL) AND b IN (2, 1) ORDER BY a, b;
--> a:int4 | b:int4
--> 1 | 1
--> 1 | 2
--> 5 | 1
--> 5 | 2
SELECT a, b FROM grid WHERE (a, b) IN ((1, 1), (2, 2), (1, 1), (999, 1));
--> a:int4 | b:int4
--> 1 | 1
--> 2 | 2
SELECT count(*) FROM grid WHERE a = 1 AND b < 50 OR a = 1 AND b > 40 OR a = 1 AND b = 45;
--> count:int8
--> 100
SELECT a, b FROM grid WHERE (a, b) > (7, 98) ORDER BY a, b LIMIT 3;
--> a:int4 | b:int4
--> 7 | 99
--> 8 | 0
--> 8 | 1
SELECT a, b FROM grid ORDER BY a DESC, b DESC LIMIT 2 OFFSET 20000;
--> a:int4 | b:int4
--> 79 | 99
--> 79 | 98
SELECT a, b FROM grid ORDER BY a, b DESC LIMIT 2;
--> a:int4 | b:int4
--> -20 | 99
--> -20 | 98
SELECT md5(string_agg(a || ',' || b, ';')) FROM (SELECT a, b FROM grid ORDER BY a, b) sorted;
--> md5:text
--> a2854f90a2295ea5836554a175772169
SELECT md5(string_agg(a || ',' || b, ';')) FROM (SELECT a, b FROM grid ORDER BY d DESC, a, b) sorted;
--> md5:text
--> a19994cf7a69cdb1ed89d367de502dee
SELECT count(*) FROM grid WHERE c IS NULL;
--> count:int8
--> 3400
SELECT count(*) FROM grid WHERE c > 'k4';
--> count:int8
--> 6800
SELECT count(*) FROM grid WHERE upper(c) = 'K2';
--> count:int8
--> 3400
SELECT d FROM grid WHERE c = 'k0' ORDER BY d DESC LIMIT 3;
--> d:numeric
--> NULL
--> 69774.500000000000
--> 69772.750000000000
SELECT d FROM grid WHERE c = 'k0' ORDER BY d DESC NULLS LAST LIMIT 3;
--> d:numeric
--> 69774.500000000000
--> 69772.750000000000
--> 69771.000000000000
SELECT c, d FROM grid ORDER BY c, d LIMIT 2 OFFSET 9000;
--> c:text | d:numeric
--> k0 | 64251.750000000000
--> k0 | 64253.500000000000
SELECT b FROM grid WHERE a = 0 AND d = 2;
--> b:int4
--> 8
SELECT count(*), sum(other.b) FROM grid JOIN grid other ON other.a = grid.b AND other.b = grid.a;
--> count:int8 | sum:int8
--> 10000 | 495000
SELECT count(*) FROM generate_series(1, 400) n LEFT JOIN grid ON a = n AND b < n;
--> count:int8
--> 23071
UPDATE grid SET a = a + 1000, c = 'moved' WHERE a = 1;
--> UPDATE 100
DELETE FROM grid WHERE c = 'k2';
--> DELETE 3386
SELECT count(*), min(a) FROM grid WHERE c = 'moved';
--> count:int8 | min:int4
--> 100 | 1001
SELECT count(*) FROM grid WHERE upper(c) = 'K2';
--> count:int8
--> 0
UPDATE grid SET d = 2 WHERE a = 0 AND b = 1;
--> ERROR 23505
CREATE UNIQUE INDEX too_strict ON grid (b);
--> ERROR 23505
DROP INDEX too_strict;
--> ERROR 42704
CREATE UNIQUE INDEX CONCURRENTLY just_right ON grid (b, a);
--> CREATE INDEX
SELECT count(*) FROM grid WHERE b = 7;
--> count:int8
--> 300
BEGIN;
--> BEGIN
DELETE FROM grid WHERE a = 2 AND b > 1;
--> DELETE 84
INSERT INTO grid VALUES (2, 500, 'k0', 1e9);
--> INSERT 0 1
SELECT b FROM grid WHERE a = 2 ORDER BY b DESC;
--> b:int4
--> 500
--> 0
SELECT max(d) FROM grid WHERE c = 'k0';
--> max:numeric
--> 1000000000
ROLLBACK;
--> ROLLBACK
SELECT count(*) FROM grid WHERE c LIKE 'k%';
--> count:int8
--> 23128
SELECT count(*) FROM grid WHERE c LIKE 'k1' AND c > 'k';
--> count:int8
--> 3385
SELECT count(*) FROM grid WHERE c LIKE '\k_' OR c LIKE NULL;
--> count:int8
--> 21598
SELECT count(*) FROM grid WHERE c LIKE 'm\ove_';
--> count:int8
--> 100
WITH held AS (UPDATE grid SET c = 'held' WHERE (a, b) IN (SELECT a, b FROM grid WHERE a = 9 AND c IS NULL ORDER BY b LIMIT 2 FOR UPDATE SKIP LOCKED) RETURNING b) SELECT b FROM held ORDER BY b;
--> b:int4
--> 5
--> 12

-- What an index or a generated column keeps must not depend on the session.
CREATE TYPE tide AS ENUM ('low', 'high');
--> CREATE TYPE
CREATE TABLE moments (id int, at timestamptz, day date, span interval, words text, level tide, kind regclass);
--> CREATE TABLE
CREATE INDEX ON moments ((row(at)::text));
--> ERROR 42P17
CREATE INDEX ON moments ((ARRAY[row(at)]::text));
--> ERROR 42P17
CREATE INDEX ON moments ((ARRAY[row(at)]::text[]));
--> ERROR 42P17
CREATE INDEX ON moments ((ARRAY[at]::text));
--> ERROR 42P17
CREATE INDEX ON moments (id) WHERE row(span)::text = '';
--> ERROR 42P17
ALTER TABLE moments ADD shown text GENERATED ALWAYS AS (row(level)::varchar) STORED;
--> ERROR 42P17
CREATE INDEX ON moments ((level::text));
--> ERROR 42P17
CREATE INDEX ON moments ((words::tide));
--> ERROR 42P17
CREATE INDEX ON moments ((kind::text));
--> ERROR 42P17
CREATE INDEX ON moments ((words || at));
--> ERROR 42P17
CREATE INDEX ON moments ((words || level));
--> ERROR 42P17
CREATE INDEX ON moments ((words || row(at)));
--> ERROR 42P17
CREATE INDEX ON moments ((at::date));
--> ERROR 42P17
CREATE INDEX ON moments ((at + span));
--> ERROR 42P17
CREATE INDEX ON moments ((extract(day FROM at)));
--> ERROR 42P17
CREATE INDEX ON moments ((coalesce(at, day)));
--> ERROR 42P17
CREATE INDEX ON moments ((nullif(at, day)));
--> ERROR 42P17
CREATE INDEX ON moments (id) WHERE at > day;
--> ERROR 42P17
CREATE INDEX ON moments (id) WHERE at IN (day, day + 1);
--> ERROR 42P17
CREATE INDEX ON moments (id) WHERE at = ANY (ARRAY[day]);
--> ERROR 42P17
CREATE INDEX ON moments (id) WHERE (id, at) > (1, day);
--> ERROR 42P17
CREATE INDEX ON moments (id) WHERE at IS DISTINCT FROM day;
--> ERROR 42P17
CREATE INDEX ON moments (id) WHERE day > current_date;
--> ERROR 42P17
CREATE INDEX ON moments (id) WHERE day > localtimestamp;
--> ERROR 42P17
CREATE INDEX ON moments (id) WHERE words = current_user;
--> ERROR 42P17
CREATE INDEX ON moments (id) WHERE words = current_schema;
--> ERROR 42P17
CREATE INDEX ON moments (id) WHERE at > '2020-01-01'::date;
--> ERROR 42P17
CREATE INDEX ON moments (id) WHERE words = (ARRAY['2020-01-01'::timestamptz]::text);
--> ERROR 42P17
CREATE INDEX ON moments ((at AT TIME ZONE 'UTC'));
--> CREATE INDEX
CREATE INDEX ON moments ((words || id));
--> CREATE INDEX

-- A foreign key needs each of its columns in the parent's index.
CREATE TABLE pairs (x int, y int);
--> CREATE TABLE
CREATE UNIQUE INDEX ON pairs (x, x);
--> CREATE INDEX
CREATE TABLE halves (x int, y int, FOREIGN KEY (x, y) REFERENCES pairs (x, y));
--> ERROR 42830
CREATE TABLE halves (x int, y int, FOREIGN KEY (x, y) REFERENCES pairs (x, x));
--> ERROR 42830
INSERT INTO pairs VALUES (1, 1) ON CONFLICT (x, y) DO NOTHING;
--> ERROR 42P10
