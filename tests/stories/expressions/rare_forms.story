=== rare_forms
-- Forms that are seldom written: first those that are rejected, each beside its kin that are not.
CREATE TYPE mood AS ENUM ('calm');
--> CREATE TYPE
CREATE TABLE t (a int, b int, name varchar(5), mood mood);
--> CREATE TABLE
INSERT INTO t VALUES (1, 1, 'a', 'calm');
--> INSERT 0 1
ALTER TYPE mood ADD VALUE 'glad'; INSERT INTO t (mood) VALUES ('glad');
--> ERROR 55P04
BEGIN;
--> BEGIN
ALTER TYPE mood ADD VALUE 'glad';
--> ALTER TYPE
UPDATE t SET mood = 'calm';
--> UPDATE 1
COMMIT;
--> COMMIT
BEGIN;
--> BEGIN
ALTER TYPE mood ADD VALUE IF NOT EXISTS 'glad';
--> ALTER TYPE
UPDATE t SET mood = 'glad';
--> UPDATE 1
COMMIT;
--> COMMIT
WITH RECURSIVE r (n) AS (SELECT name FROM t UNION ALL SELECT (n || 'a')::varchar FROM r WHERE n < 'aa') TABLE r;
--> ERROR 42804
WITH RECURSIVE r (n) AS (SELECT name FROM t UNION ALL SELECT (n || 'a')::varchar(5) FROM r WHERE n < 'aa') TABLE r;
--> n:varchar
--> a
--> aa
WITH RECURSIVE r (n, m) AS (SELECT name, name FROM t UNION SELECT n, coalesce(t.name, m) FROM r, t) TABLE r;
--> n:varchar | m:varchar
--> a | a
WITH RECURSIVE r (n) AS (SELECT name::varchar FROM t UNION SELECT name FROM r, t) TABLE r;
--> n:varchar
--> a
WITH RECURSIVE r (n) AS (SELECT ARRAY[name] FROM t UNION SELECT (n || name)::varchar(5)[] FROM r, t WHERE false) TABLE r;
--> n:varchar[]
--> {a}
WITH RECURSIVE r (n) AS (SELECT max(name)::varchar FROM t UNION SELECT 'b' FROM r) TABLE r;
--> n:varchar
--> a
--> b
WITH RECURSIVE r (n) AS (SELECT name FROM t UNION SELECT CASE WHEN a = 1 THEN name ELSE n END FROM r, t) TABLE r;
--> n:varchar
--> a
WITH RECURSIVE r (n) AS (SELECT name FROM t UNION SELECT (SELECT nullif(name, n) FROM t) FROM r) TABLE r;
--> ERROR 42804
CREATE VIEW unfit AS WITH RECURSIVE r (n) AS (SELECT name FROM t UNION SELECT 'b'::varchar FROM r) TABLE r;
--> ERROR 42804
SELECT a FROM t GROUP BY a::int8;
--> ERROR 42803
SELECT a::int8, a::int8 + 1, sum(a) FROM t GROUP BY a::int8;
--> a:int8 | ?column?:int8 | sum:int8
--> 1 | 2 | 1
SELECT a::int8, a FROM t GROUP BY a::int8, a;
--> a:int8 | a:int4
--> 1 | 1
SELECT n, n + 1 FROM (SELECT a::int8 FROM t) s (n) GROUP BY n;
--> n:int8 | ?column?:int8
--> 1 | 2
SELECT a FROM t LEFT JOIN (SELECT 1::int8) s (a) USING (a) GROUP BY a;
--> a:int8
--> 1
-- Then those that have an answer.
SELECT day > timestamp '2000-01-01', day < timestamp 'infinity', day = timestamptz 'infinity', now() <= day FROM (VALUES (date '3000000-01-01'), ('infinity'), ('1999-01-01')) v (day);
--> ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool
--> f | t | f | f
--> t | f | t | t
--> t | t | f | t
SELECT date '3000000-01-01'::timestamp > timestamp '2000-01-01';
--> ERROR 22008
CREATE TABLE days AS SELECT date '3000000-01-01' AS day;
--> SELECT 1
SELECT count(*) FROM days WHERE day > timestamp '2000-01-01';
--> count:int8
--> 1
CREATE VIEW extremes AS SELECT * FROM (VALUES ('-Infinity'::float8), (0), ('Infinity'), ('NaN'), (NULL)) v (n);
--> CREATE VIEW
SELECT n, count(*) OVER (ORDER BY n RANGE BETWEEN 'Infinity' PRECEDING AND 'Infinity' FOLLOWING) FROM extremes;
--> n:float8 | count:int8
--> -Infinity | 3
--> 0 | 3
--> Infinity | 3
--> NaN | 1
--> NULL | 1
SELECT n, count(*) OVER (ORDER BY n RANGE BETWEEN 'Infinity' PRECEDING AND 'Infinity' PRECEDING) FROM extremes;
--> n:float8 | count:int8
--> -Infinity | 1
--> 0 | 1
--> Infinity | 3
--> NaN | 1
--> NULL | 1
SELECT n, count(*) OVER (ORDER BY n DESC RANGE BETWEEN 'Infinity' FOLLOWING AND 'Infinity' FOLLOWING) FROM extremes;
--> n:float8 | count:int8
--> NULL | 1
--> NaN | 1
--> Infinity | 3
--> 0 | 1
--> -Infinity | 1
SELECT n, count(*) OVER (ORDER BY n::numeric DESC RANGE BETWEEN 'Infinity' PRECEDING AND 1 FOLLOWING) FROM extremes;
--> n:float8 | count:int8
--> NULL | 1
--> NaN | 1
--> Infinity | 1
--> 0 | 2
--> -Infinity | 3
SELECT n, count(*) OVER (ORDER BY n RANGE BETWEEN 1 FOLLOWING AND 2 FOLLOWING) FROM (VALUES (9223372036854775807), (9223372036854775806), (NULL)) v (n);
--> n:int8 | count:int8
--> 9223372036854775806 | 1
--> 9223372036854775807 | 0
--> NULL | 1
SELECT n, count(*) OVER (ORDER BY n RANGE 9223372036854775807 PRECEDING) FROM generate_series(-3, -2) n;
--> n:int4 | count:int8
--> -3 | 1
--> -2 | 2
SELECT count(*) OVER (ORDER BY 1::int8 RANGE -1 PRECEDING);
--> ERROR 22013
SELECT bit_and(b), bit_or(b), bit_xor(b) FROM (VALUES (B'011'), (B'110'), (NULL)) v (b);
--> bit_and:bit | bit_or:bit | bit_xor:bit
--> 010 | 111 | 101
SELECT bit_or(b) FROM (VALUES (B'011'), (B'1')) v (b);
--> ERROR 22026
SELECT '10.001.0.010'::inet, '10.1/16'::inet, '10/8'::inet, '1.2.3.4.'::inet;
--> inet:inet | inet:inet | inet:inet | inet:inet
--> 10.1.0.10 | 10.1.0.0/16 | 10.0.0.0/8 | 1.2.3.4
SELECT '10.1/24'::inet;
--> ERROR 22P02
SELECT '10.1'::inet;
--> ERROR 22P02
SELECT '1.2.3.256'::inet;
--> ERROR 22P02
SELECT '1.2.3.4.5'::inet;
--> ERROR 22P02
SELECT '4294967303'::xid8::xid;
--> xid:xid
--> 7
SELECT jsonb '1' @? '$missing', jsonb '1' @@ '$missing == null';
--> ?column?:bool | ?column?:bool
--> t | t
--[postgres18]> ERROR 42704
SELECT jsonb_path_exists('1', '$missing');
--> ERROR 42704
CREATE UNIQUE INDEX ON t (a) WHERE b > 0;
--> CREATE INDEX
INSERT INTO t VALUES (1, 9) ON CONFLICT (a) WHERE b > 5 DO NOTHING;
--> INSERT 0 0
INSERT INTO t VALUES (1, 9) ON CONFLICT (a) WHERE b > -5 DO NOTHING;
--> ERROR 42P10
INSERT INTO t VALUES (1, 9) ON CONFLICT (a) WHERE b >= 0 DO NOTHING;
--> ERROR 42P10
INSERT INTO t VALUES (1, 9) ON CONFLICT (a) WHERE 1 <= b DO NOTHING;
--> INSERT 0 0
INSERT INTO t VALUES (1, 9) ON CONFLICT (a) WHERE b = 1 OR b = 9 AND a = 1 DO NOTHING;
--> INSERT 0 0
INSERT INTO t VALUES (1, 9) ON CONFLICT (a) WHERE b = 1 OR a = 1 DO NOTHING;
--> ERROR 42P10
INSERT INTO t VALUES (1, 9) ON CONFLICT (a) WHERE b < 5 DO NOTHING;
--> ERROR 42P10
SELECT x.a, j.n FROM t x, ((SELECT 2) x (n) JOIN t y ON x.n > y.a) j;
--> a:int4 | n:int4
--> 1 | 2
SELECT count(*) FROM t j, (t x CROSS JOIN t y) j;
--> ERROR 42712
SELECT count(*) FROM t y, (t x CROSS JOIN t x) j;
--> ERROR 42712
SELECT count(*) FROM t x, (t x CROSS JOIN t y);
--> ERROR 42712
CREATE VIEW twice AS SELECT t.a, j.n FROM t, (t JOIN (SELECT 2) x (n) ON x.n > t.a) j;
--> CREATE VIEW
ALTER TABLE t RENAME TO renamed;
--> ALTER TABLE
TABLE twice;
--> a:int4 | n:int4
--> 1 | 2
