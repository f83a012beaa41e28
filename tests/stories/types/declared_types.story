=== declared_types
-- What values keep of their columns' domains, modifiers and collations, on their way through queries and routines.
CREATE DOMAIN positive AS int CHECK (value > 0);
--> CREATE DOMAIN
CREATE DOMAIN english AS text COLLATE "en-x-icu";
--> CREATE DOMAIN
CREATE DOMAIN plain AS text;
--> CREATE DOMAIN
CREATE TABLE t (id int PRIMARY KEY, x positive, n text COLLATE "en-x-icu", m english, v varchar(5), q numeric(5, 2));
--> CREATE TABLE
INSERT INTO t VALUES (1, 1, 'a', 'a', 'a', 1), (2, 2, 'B', 'B', 'B', 2);
--> INSERT 0 2

-- A choice among values of one domain is in that domain.
SELECT pg_typeof(coalesce(4::positive, 7::positive)), pg_typeof(coalesce(4::positive, 7));
--> pg_typeof:regtype | pg_typeof:regtype
--> positive | integer
SELECT pg_typeof(CASE WHEN id = 1 THEN x ELSE x END), pg_typeof(CASE id WHEN 1 THEN x ELSE x END), pg_typeof(CASE WHEN id = 1 THEN x END) FROM t;
--> pg_typeof:regtype | pg_typeof:regtype | pg_typeof:regtype
--> positive | positive | integer
--> positive | positive | integer
SELECT pg_typeof(greatest(x, x)), pg_typeof(nullif(x, x)), pg_typeof(x::int), pg_typeof(m COLLATE "C") FROM t;
--> pg_typeof:regtype | pg_typeof:regtype | pg_typeof:regtype | pg_typeof:regtype
--> positive | integer | integer | english
--> positive | integer | integer | english
SELECT DISTINCT pg_typeof(x) FROM (SELECT x FROM t UNION ALL SELECT x FROM t) both_halves;
--> pg_typeof:regtype
--> positive
SELECT pg_typeof(x) FROM (VALUES (1::positive), (2::positive)) listed (x);
--> pg_typeof:regtype
--> positive
--> positive
SELECT pg_typeof((r).x) FROM (SELECT t AS r FROM t) whole;
--> pg_typeof:regtype
--> positive
--> positive
SELECT pg_typeof('x');
--> pg_typeof:regtype
--> unknown
CREATE TABLE chosen AS SELECT coalesce(x, x) AS kept, x::int AS dropped FROM t;
--> SELECT 2
INSERT INTO chosen VALUES (-1, 1);
--> ERROR 23514
INSERT INTO chosen VALUES (1, -1);
--> INSERT 0 1

-- So it is with a modifier.
CREATE TABLE rounded AS
SELECT coalesce(q, q) a, CASE WHEN id = 1 THEN q ELSE q END b, greatest(q, q) c, nullif(q, 0) d, ARRAY[q] e, (ARRAY[q])[1] f, (r).q g, coalesce(q, 0) h
FROM (SELECT *, t AS r FROM t) whole;
--> SELECT 2
INSERT INTO rounded VALUES (1.234, 1.234, 1.234, 1.234, '{1.234}', 1.234, 1.234, 1.234) RETURNING *;
--> a:numeric | b:numeric | c:numeric | d:numeric | e:numeric[] | f:numeric | g:numeric | h:numeric
--> 1.23 | 1.23 | 1.23 | 1.23 | {1.23} | 1.23 | 1.23 | 1.234
SELECT v::text = 'a', grouping(v::text) FROM t GROUP BY ROLLUP (v::text);
--> ?column?:bool | grouping:int4
--> NULL | 1
--> f | 0
--> t | 0
SELECT v::text = 'a', x::int + 1 FROM t GROUP BY v::text, x::int;
--> ?column?:bool | ?column?:int4
--> f | 3
--> t | 2

-- A value is tested as it enters a domain, also within a row.
SELECT ROW(1, -1, 'a', 'a', 'a', 1)::t;
--> ERROR 23514
CREATE TYPE pair AS (x int, y int);
--> CREATE TYPE
CREATE DOMAIN ordered_pair AS pair CHECK ((value).x < (value).y);
--> CREATE DOMAIN
SELECT json_populate_record(ROW(1, 2)::ordered_pair, '{"x": 0}');
--> json_populate_record:record
--> (0,2)
SELECT json_populate_record(ROW(1, 2)::ordered_pair, '{"x": 1, "y": 0}');
--> ERROR 23514
SELECT * FROM jsonb_populate_record(ROW(1, 2)::ordered_pair, '{"x": 1, "y": 0}');
--> ERROR 23514

-- A cast to a domain keeps the collation, unless the domain has one and the value's is implicit.
SELECT n::plain < 'B', v::english < 'B', (n COLLATE "C")::english < 'B' FROM t WHERE id = 1;
--> ?column?:bool | ?column?:bool | ?column?:bool
--> t | t | f

-- Each field of a row has its own collation.
SELECT (r).n < 'B', (r).v < 'B', r::text < '(1,1,B' FROM (SELECT t AS r FROM t WHERE id = 1) whole;
--> ?column?:bool | ?column?:bool | ?column?:bool
--> t | f | f
SELECT (v, n) < (SELECT 'B', 'x'), (n, v) < (SELECT 'B', 'x') FROM t WHERE id = 1;
--> ?column?:bool | ?column?:bool
--> f | t
CREATE FUNCTION all_rows() RETURNS SETOF t LANGUAGE sql AS 'SELECT * FROM t';
--> CREATE FUNCTION
SELECT n FROM all_rows() ORDER BY n;
--> n:text
--> a
--> B
SELECT v FROM all_rows() ORDER BY v;
--> v:varchar
--> B
--> a
SELECT (all_rows()).n < 'B';
--> ?column?:bool
--> f
--> t
SELECT n < 'B' FROM json_populate_record(NULL::t, '{"n": "a"}');
--> ?column?:bool
--> t
SELECT n < 'B' FROM json_to_record('{"n": "a"}') AS given (n text COLLATE "en-x-icu");
--> ?column?:bool
--> t

-- A routine's parameters and variables have the collation of its arguments.
CREATE FUNCTION inlined(a text, b text) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT a < b';
--> CREATE FUNCTION
CREATE FUNCTION called(a text, b text) RETURNS bool LANGUAGE sql AS 'SELECT a < b LIMIT 1';
--> CREATE FUNCTION
CREATE FUNCTION copied(a text, b text) RETURNS bool LANGUAGE plpgsql AS $$ DECLARE c text := a; BEGIN RETURN c < 'B'; END $$;
--> CREATE FUNCTION
SELECT inlined(n, 'B'), called(n, 'B'), copied(n, 'B'), inlined(v, 'B'), called(v, 'B'), copied(v, 'B') FROM t WHERE id = 1;
--> inlined:bool | called:bool | copied:bool | inlined:bool | called:bool | copied:bool
--> t | t | t | f | f | f
SELECT called('a' COLLATE "C", 'B' COLLATE "en-x-icu");
--> ERROR 42P21
CREATE FUNCTION spread(a text) RETURNS TABLE (p text, q int) LANGUAGE sql AS 'SELECT a, 1';
--> CREATE FUNCTION
SELECT p < 'B' FROM t, spread(n) WHERE id = 1;
--> ?column?:bool
--> f

-- But a variable that is declared like a column, or is given a row, has that column's.
CREATE FUNCTION of_rows(given t) RETURNS text LANGUAGE plpgsql AS $$
DECLARE typed t; loose record; copy record; single t.n%TYPE := 'a';
BEGIN
  SELECT * INTO typed FROM t WHERE id = 1;
  SELECT * INTO loose FROM t WHERE id = 1;
  copy := loose;
  loose.q := 1.23456;
  RETURN concat(given.n < 'B', typed.n < 'B', loose.n < 'B', copy.n < 'B', single < 'B', loose.v < 'B', loose.q);
END $$;
--> CREATE FUNCTION
SELECT of_rows(t) FROM t WHERE id = 1;
--> of_rows:text
--> tttttf1.23
CREATE FUNCTION judge() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.v := NEW.n < 'B'; RETURN NEW; END $$;
--> CREATE FUNCTION
CREATE TRIGGER judge BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION judge();
--> CREATE TRIGGER
INSERT INTO t (id, n) VALUES (3, 'a') RETURNING v;
--> v:varchar
--> true

-- Records of different shapes are neither compared nor returned for each other.
SELECT ROW(1, 2)::pair = ROW(1, 2), ROW(1, 2)::pair < ROW(1, 3);
--> ?column?:bool | ?column?:bool
--> t | t
SELECT ROW(1, 2)::pair = ROW(1, 2.0);
--> ERROR 42804
SELECT ROW(1, 2)::pair < ROW(1);
--> ERROR 42804
CREATE FUNCTION too_wide(OUT int, OUT numeric) LANGUAGE sql AS 'SELECT (1, 2.1, 3)';
--> CREATE FUNCTION
SELECT * FROM too_wide();
--> ERROR 42804

CREATE VIEW names AS SELECT n FROM t;
--> CREATE VIEW
CREATE OR REPLACE VIEW names AS SELECT n COLLATE "C" AS n FROM t;
--> ERROR 42P16

-- A cast that changes no value drops the modifier, and is otherwise as if it were not there.
CREATE TABLE widened AS SELECT q::numeric FROM t;
--> SELECT 3
INSERT INTO widened VALUES (1.234) RETURNING q;
--> q:numeric
--> 1.234
CREATE TABLE logins (name varchar(9), count int);
--> CREATE TABLE
CREATE UNIQUE INDEX ON logins ((name::text));
--> CREATE INDEX
CREATE UNIQUE INDEX ON logins (lower(name::text));
--> CREATE INDEX
INSERT INTO logins VALUES ('a', 1);
--> INSERT 0 1
INSERT INTO logins VALUES ('a', 1) ON CONFLICT ((name::text)) DO UPDATE SET count = 2 RETURNING *;
--> name:varchar | count:int4
--> a | 2
INSERT INTO logins VALUES ('A', 1) ON CONFLICT (lower(name)) DO UPDATE SET count = 3 RETURNING *;
--> name:varchar | count:int4
--> a | 3
SELECT array_agg(DISTINCT name::text ORDER BY name::text) FROM logins;
--> array_agg:text[]
--> {a}
SELECT json_populate_record(ROW(1, 2)::ordered_pair::pair, '{"y": 0}');
--> json_populate_record:record
--> (1,0)
CREATE DOMAIN present AS int NOT NULL;
--> CREATE DOMAIN
SELECT (SELECT 1::present WHERE false)::present;
--> present:int4
--> NULL
