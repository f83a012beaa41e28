=== declarations
-- Domains and VARIADIC in routines.
CREATE DOMAIN amount AS numeric CHECK (VALUE >= 0);
--> CREATE DOMAIN
CREATE FUNCTION less(face amount, off numeric DEFAULT 1) RETURNS amount LANGUAGE sql AS 'SELECT face - off';
--> CREATE FUNCTION
CREATE FUNCTION steps(face amount, OUT step amount) RETURNS SETOF amount LANGUAGE sql AS 'VALUES (face), (face - 1)';
--> CREATE FUNCTION
SELECT less(5), pg_typeof(less(5)), (SELECT * FROM less(3));
--> less:numeric | pg_typeof:regtype | less:numeric
--> 4 | amount | 2
SELECT less(-1, -5);
--> ERROR 23514
SELECT less(0);
--> ERROR 23514
SELECT * FROM steps(1);
--> step:numeric
--> 0
--> 1
SELECT * FROM steps(0);
--> ERROR 23514
DROP DOMAIN amount;
--> ERROR 2BP01
CREATE FUNCTION joined(glue text, VARIADIC parts int[] DEFAULT '{0}') RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT array_to_string(parts, glue)';
--> CREATE FUNCTION
CREATE FUNCTION joined(glue text, part int) RETURNS text LANGUAGE sql AS 'SELECT ''one''';
--> CREATE FUNCTION
SELECT joined('-'), joined('-', 1), joined('-', 1, '2', NULL), joined('-', VARIADIC ARRAY[3, 4]);
--> joined:text | joined:text | joined:text | joined:text
--> 0 | one | 1-2 | 3-4
SELECT joined('-', ARRAY[3, 4]);
--> ERROR 42883
CREATE VIEW labels AS SELECT joined('+', 1, 2) a, joined('+', VARIADIC '{5,6}'::int[]) b;
--> CREATE VIEW
TABLE labels;
--> a:text | b:text
--> 1+2 | 5+6
CREATE FUNCTION odd(VARIADIC n int) RETURNS int LANGUAGE sql AS 'SELECT 1';
--> ERROR 42P13
SELECT oid::regprocedure, pg_get_function_identity_arguments(oid), pg_get_function_result(oid), proargmodes FROM pg_proc WHERE pronamespace = 'public'::regnamespace ORDER BY oid;
--> oid:regprocedure | pg_get_function_identity_arguments:text | pg_get_function_result:text | proargmodes:char[]
--> less(amount,numeric) | face amount, off numeric | amount | NULL
--> steps(amount) | face amount, OUT step amount | SETOF amount | {i,o}
--> joined(text,integer[]) | glue text, VARIADIC parts integer[] | text | {i,v}
--> joined(text,integer) | glue text, part integer | text | NULL
DROP FUNCTION less(amount, numeric);
--> DROP FUNCTION

-- Bodies that are not strings.
CREATE TABLE sales (face numeric);
--> CREATE TABLE
CREATE FUNCTION fee(face numeric) RETURNS numeric IMMUTABLE RETURN round(face / 10, 2);
--> CREATE FUNCTION
CREATE INDEX ON sales (fee(face));
--> CREATE INDEX
CREATE FUNCTION sell(price numeric) RETURNS numeric BEGIN ATOMIC INSERT INTO sales VALUES (price); SELECT sum(face + fee(face)) FROM sales; END;
--> CREATE FUNCTION
CREATE FUNCTION odd() RETURNS int RETURN (SELECT 1 FROM missing);
--> ERROR 42P01
CREATE TEMPORARY TABLE sales (face numeric);
--> CREATE TABLE
SET search_path = '';
--> SET
SELECT public.sell(50);
--> sell:numeric
--> 55.00
SELECT count(*) FROM public.sales;
--> count:int8
--> 1
RESET search_path;
--> RESET

-- Attributes.
CREATE TYPE job AS (priority int, gone int);
--> CREATE TYPE
CREATE FUNCTION urgency(j job) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN j.priority / 2; END';
--> CREATE FUNCTION
SELECT urgency('(1,2)');
--> urgency:text
--> 0
ALTER TYPE job ALTER ATTRIBUTE priority TYPE smallint, ADD ATTRIBUTE queue text, DROP ATTRIBUTE gone;
--> ALTER TYPE
SELECT (j).*, pg_typeof((j).priority) FROM (SELECT '(3,mail)'::job j) s;
--> priority:int2 | queue:text | pg_typeof:regtype
--> 3 | mail | smallint
ALTER TYPE job ADD ATTRIBUTE next job;
--> ERROR 42P16
ALTER TYPE job DROP ATTRIBUTE gone;
--> ERROR 42703

-- Networks.
SELECT c::cidr, c::cidr::text, c::cidr::inet FROM unnest('{10,10.1,10.1.2.3,128,192.168,224,240,10/16,::1,2001:db8::/32}'::text[]) c;
--> c:cidr | c:text | c:inet
--> 10.0.0.0/16 | 10.0.0.0/16 | 10.0.0.0/16
--> 10.0.0.0/8 | 10.0.0.0/8 | 10.0.0.0/8
--> 10.1.0.0/16 | 10.1.0.0/16 | 10.1.0.0/16
--> 10.1.2.3/32 | 10.1.2.3/32 | 10.1.2.3
--> 128.0.0.0/16 | 128.0.0.0/16 | 128.0.0.0/16
--> 192.168.0.0/24 | 192.168.0.0/24 | 192.168.0.0/24
--> 2001:db8::/32 | 2001:db8::/32 | 2001:db8::/32
--> 224.0.0.0/4 | 224.0.0.0/4 | 224.0.0.0/4
--> 240.0.0.0/32 | 240.0.0.0/32 | 240.0.0.0
--> ::1/128 | ::1/128 | ::1
SELECT '10.1.2.3/8'::cidr;
--> ERROR 22P02
SELECT '10.1.2.3/8'::inet::cidr, network('10.1.2.3/16'), '10/8'::cidr >> '10.1.2.3', '10/8'::cidr = '10.0.0.0/8'::inet, '{10/8}'::cidr[], '10.1.1.1' << ANY ('{10/8}'::cidr[]);
--> cidr:cidr | network:cidr | ?column?:bool | ?column?:bool | cidr:cidr[] | ?column?:bool
--> 10.0.0.0/8 | 10.1.0.0/16 | t | t | {10.0.0.0/8} | t
SELECT * FROM pg_timezone_names WHERE name = 'Asia/Tokyo';
--> name:text | abbrev:text | utc_offset:interval | is_dst:bool
--> Asia/Tokyo | JST | 09:00:00 | f

-- Collations.
CREATE COLLATION seat_order (provider = icu, locale = 'en-u-kn-true');
--> CREATE COLLATION
CREATE COLLATION seat_order FROM "C";
--> ERROR 42710
CREATE COLLATION plain FROM "C";
--> CREATE COLLATION
CREATE TABLE seats (label text COLLATE seat_order PRIMARY KEY);
--> CREATE TABLE
CREATE INDEX by_bytes ON seats (label COLLATE plain);
--> CREATE INDEX
INSERT INTO seats VALUES ('A10'), ('A2'), ('a3');
--> INSERT 0 3
SELECT array_agg(label ORDER BY label), array_agg(label ORDER BY label COLLATE plain) FROM seats;
--> array_agg:text[] | array_agg:text[]
--> {A2,a3,A10} | {A10,A2,a3}
SELECT collation_schema::text, collation_name::text FROM information_schema.columns WHERE table_name = 'seats';
--> collation_schema:text | collation_name:text
--> public | seat_order
DROP COLLATION plain;
--> ERROR 2BP01
DROP INDEX by_bytes;
--> DROP INDEX
DROP COLLATION plain;
--> DROP COLLATION

-- Publications of some columns and rows.
CREATE TABLE fans (id int PRIMARY KEY, country text, secret text);
--> CREATE TABLE
CREATE PUBLICATION odd FOR TABLE fans WHERE (id > random());
--> ERROR 0A000
CREATE PUBLICATION odd FOR TABLE fans (id, id);
--> ERROR 42710
CREATE PUBLICATION warehouse FOR TABLE fans (country, id) WHERE (id > 100);
--> CREATE PUBLICATION
SELECT attnames, rowfilter FROM pg_publication_tables;
--> attnames:name[] | rowfilter:text
--> {id,country} | (id > 100)
SELECT attrs::text, pg_get_expr(qual, relid) FROM pg_get_publication_tables('warehouse');
--> attrs:text | pg_get_expr:text
--> 1 2 | (id > 100)
UPDATE fans SET secret = '';
--> UPDATE 0
ALTER TABLE fans DROP country;
--> ERROR 2BP01
ALTER PUBLICATION warehouse SET TABLE fans WHERE (country IS NULL);
--> ALTER PUBLICATION
UPDATE fans SET secret = '';
--> ERROR 42P10
ALTER TABLE fans REPLICA IDENTITY FULL;
--> ALTER TABLE
DELETE FROM fans;
--> DELETE 0

-- hstore, as far as old migrations need it.
CREATE EXTENSION hstore;
--> CREATE EXTENSION
CREATE TABLE products (facts hstore NOT NULL DEFAULT '');
--> CREATE TABLE
INSERT INTO products VALUES (DEFAULT), (' size => L, a=>NULL,"b c"=>"NULL", a=>2, "q\""=>\\');
--> INSERT 0 2
INSERT INTO products VALUES ('a=>');
--> ERROR 42601
--[postgres15]> ERROR XX000
SELECT facts, to_json(facts) FROM products ORDER BY facts::text;
--> facts:hstore | to_json:json
-->  | {}
--> "a"=>NULL, "q\""=>"\\", "b c"=>"NULL", "size"=>"L" | {"a": null, "q\"": "\\", "b c": "NULL", "size": "L"}
ALTER TABLE products ALTER facts DROP DEFAULT, ALTER facts TYPE jsonb USING facts::jsonb;
--> ALTER TABLE
SELECT facts FROM products ORDER BY 1;
--> facts:jsonb
--> {}
--> {"a": null, "q\"": "\\", "b c": "NULL", "size": "L"}

-- The built-in trigger for a search vector.
CREATE TABLE articles (title text, body text, words tsvector);
--> CREATE TABLE
CREATE TRIGGER words BEFORE INSERT OR UPDATE ON articles FOR EACH ROW EXECUTE FUNCTION tsvector_update_trigger(words, 'pg_catalog.english', title, body);
--> CREATE TRIGGER
INSERT INTO articles VALUES ('Foxes of the', 'copper hills'), (NULL, 'dancing'), (NULL, NULL) RETURNING words;
--> words:tsvector
-->
--> 'copper':4 'fox':1 'hill':5
--> 'danc':1
UPDATE articles SET words = 'kept' WHERE body = 'dancing' RETURNING words;
--> words:tsvector
--> 'kept'
UPDATE articles SET title = 'Bears' WHERE body = 'dancing' RETURNING words;
--> words:tsvector
--> 'bear':1 'danc':2
SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgname = 'words';
--> pg_get_triggerdef:text
--> CREATE TRIGGER words BEFORE INSERT OR UPDATE ON public.articles FOR EACH ROW EXECUTE FUNCTION tsvector_update_trigger('words', 'pg_catalog.english', 'title', 'body')
