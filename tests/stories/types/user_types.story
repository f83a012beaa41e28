=== user_types
-- Composite types, in columns, parameters and FROM.
CREATE TYPE mood AS ENUM ('low', 'high');
--> CREATE TYPE
CREATE TYPE item AS (name varchar(5), price numeric(4, 1), mood mood, tags text[]);
--> CREATE TYPE
CREATE TABLE orders (id int PRIMARY KEY, one item, many item[]);
--> CREATE TABLE
INSERT INTO orders VALUES (1, ROW('a b', 1.26, 'low', '{x,NULL}'), ARRAY[ROW('"', NULL, NULL, NULL)]::item[]), (2, '(,2,high,)', '{"(q,3,,{})",NULL}'), (3, NULL, '{}');
--> INSERT 0 3
SELECT id, one::text, many::text, (one).price, (many[1]).name, one IS NULL, one IS NOT NULL FROM orders;
--> id:int4 | one:text | many:text | price:numeric | name:varchar | ?column?:bool | ?column?:bool
--> 1 | ("a b",1.3,low,"{x,NULL}") | {"(\"\"\"\",,,)"} | 1.3 | " | f | t
--> 2 | (,2.0,high,) | {"(q,3.0,,{})",NULL} | 2.0 | q | f | f
--> 3 | NULL | {} | NULL | NULL | t | f
SELECT (one).* FROM orders WHERE one = '(,2,high,)'::item;
--> name:varchar | price:numeric | mood:enum | tags:text[]
--> NULL | 2.0 | high | NULL
SELECT id FROM orders ORDER BY one DESC;
--> id:int4
--> 3
--> 2
--> 1
SELECT id, (it).name, it.price, to_json(it) FROM orders, unnest(many) it WHERE id = 1;
--> id:int4 | name:varchar | price:numeric | to_json:json
--> 1 | " | NULL | {"name":"\"","price":null,"mood":null,"tags":null}
SELECT '(toolong,1,low,{})'::item;
--> ERROR 22001
SELECT '(a,1)'::item;
--> ERROR 22P02
SELECT ROW(1, 2)::item;
--> ERROR 42846
CREATE FUNCTION total(items item[]) RETURNS numeric LANGUAGE sql AS 'SELECT sum(price) FROM unnest(items)';
--> CREATE FUNCTION
CREATE FUNCTION dearer(it item) RETURNS item LANGUAGE plpgsql AS $$ BEGIN it.price := it.price * 2; RETURN it; END $$;
--> CREATE FUNCTION
SELECT id, total(many), dearer(one), (dearer(one)).price FROM orders WHERE id < 3;
--> id:int4 | total:numeric | dearer:record | price:numeric
--> 1 | NULL | ("a b",2.6,low,"{x,NULL}") | 2.6
--> 2 | 3.0 | (,4.0,high,) | 4.0
SELECT * FROM dearer(ROW('z', 4, NULL, NULL));
--> name:varchar | price:numeric | mood:enum | tags:text[]
--> z | 8.0 | NULL | NULL
DROP TYPE item;
--> ERROR 2BP01
DROP TYPE mood;
--> ERROR 2BP01
-- A table's rows have a type too.
CREATE TABLE seats (id int PRIMARY KEY, price numeric(4, 1));
--> CREATE TABLE
INSERT INTO seats SELECT * FROM jsonb_populate_recordset(NULL::seats, '[{"id": 1, "price": 2.26, "other": 0}, {"id": "2"}]');
--> INSERT 0 2
CREATE FUNCTION label(seat seats) RETURNS text LANGUAGE sql AS $$ SELECT seat.id || ':' || coalesce(seat.price, 0) $$;
--> CREATE FUNCTION
SELECT s, pg_typeof(s), label(s), (s).id FROM seats s;
--> s:record | pg_typeof:regtype | label:text | id:int4
--> (1,2.3) | seats | 1:2.3 | 1
--> (2,) | seats | 2:0 | 2
SELECT json_populate_record(ROW('k', 1, 'low', NULL)::item, '{"tags": [["a"], ["b"]], "mood": null}');
--> json_populate_record:record
--> (k,1.0,,"{{a},{b}}")
SELECT * FROM jsonb_to_recordset('[{"a": 1.26, "b": {"c": 1}, "c": [1, 2]}, {}]') AS x(a numeric(3, 1), b jsonb, c int[]);
--> a:numeric | b:jsonb | c:int4[]
--> 1.3 | {"c": 1} | {1,2}
--> NULL | NULL | NULL
SELECT * FROM json_to_record('[1]') AS x(a int);
--> ERROR 22023
CREATE FUNCTION pair() RETURNS record LANGUAGE sql AS $$ SELECT 1, 'x'::text $$;
--> CREATE FUNCTION
SELECT * FROM pair() AS p(n int, t text);
--> n:int4 | t:text
--> 1 | x
SELECT * FROM pair();
--> ERROR 42601
DROP TABLE seats;
--> ERROR 2BP01
-- Domains.
CREATE DOMAIN amount AS numeric(5, 1) DEFAULT 7 CHECK (VALUE >= 0);
--> CREATE DOMAIN
CREATE DOMAIN small AS amount NOT NULL CONSTRAINT few CHECK (VALUE < 10);
--> CREATE DOMAIN
CREATE TABLE stock (id int PRIMARY KEY, left_over amount, batch small);
--> CREATE TABLE
INSERT INTO stock (id) VALUES (1) RETURNING *, pg_typeof(batch), pg_typeof(batch + 1);
--> id:int4 | left_over:numeric | batch:numeric | pg_typeof:regtype | pg_typeof:regtype
--> 1 | 7.0 | 7.0 | small | numeric
INSERT INTO stock VALUES (2, -1, 1);
--> ERROR 23514
INSERT INTO stock VALUES (2, 1, -1);
--> ERROR 23514
INSERT INTO stock VALUES (2, NULL, NULL);
--> ERROR 23502
UPDATE stock SET left_over = left_over - 8;
--> ERROR 23514
UPDATE stock SET left_over = left_over - 2;
--> UPDATE 1
SELECT 1.26::small, NULL::amount;
--> small:numeric | amount:numeric
--> 1.3 | NULL
SELECT 11::small;
--> ERROR 23514
SELECT NULL::small;
--> ERROR 23502
ALTER DOMAIN amount ADD CONSTRAINT large CHECK (VALUE > 6);
--> ERROR 23514
ALTER DOMAIN amount ADD CONSTRAINT large CHECK (VALUE > 4);
--> ALTER DOMAIN
ALTER TABLE stock RENAME batch TO lot;
--> ALTER TABLE
UPDATE stock SET lot = 3;
--> ERROR 23514
ALTER DOMAIN amount DROP CONSTRAINT large;
--> ALTER DOMAIN
UPDATE stock SET lot = 3;
--> UPDATE 1
ALTER TABLE stock ADD other amount DEFAULT -1;
--> ERROR 23514
ALTER TABLE stock ADD other small;
--> ALTER TABLE
ALTER TABLE stock ALTER lot TYPE int;
--> ALTER TABLE
UPDATE stock SET lot = NULL RETURNING *;
--> id:int4 | left_over:numeric | lot:int4 | other:numeric
--> 1 | 5.0 | NULL | 7.0
CREATE TABLE copied AS SELECT * FROM stock;
--> SELECT 1
UPDATE copied SET other = 10;
--> ERROR 23514
SELECT conname, pg_get_constraintdef(oid) LIKE 'CHECK (%VALUE%' FROM pg_constraint WHERE contypid = 'small'::regtype OR conrelid = 'copied'::regclass;
--> conname:name | ?column?:bool
--> few | t
--[postgres18]> conname:name | ?column?:bool
--[postgres18]> few | t
--[postgres18]> small_not_null | f
SELECT column_name, domain_name, is_nullable FROM information_schema.columns WHERE table_name = 'stock';
--> column_name:name | domain_name:name | is_nullable:varchar
--> id | NULL | NO
--> left_over | amount | YES
--> lot | NULL | YES
--> other | small | NO
SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'stock'::regclass AND attnum > 0;
--> attname:name | format_type:text
--> id | integer
--> left_over | amount
--> lot | integer
--> other | small
DROP DOMAIN amount;
--> ERROR 2BP01
DROP DOMAIN amount CASCADE;
--> DROP DOMAIN
SELECT * FROM stock;
--> id:int4 | lot:int4
--> 1 | NULL
-- Bit strings, an index that calls a function, and xmax: all as River has them.
CREATE FUNCTION is_in(mask bit(8), mood mood) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$ SELECT CASE mood WHEN 'low' THEN get_bit(mask, 7) ELSE get_bit(mask, 6) END = 1 $$;
--> CREATE FUNCTION
CREATE TABLE jobs (id serial PRIMARY KEY, key text, mask bit(8), mood mood DEFAULT 'low', args jsonb, tags text[]);
--> CREATE TABLE
CREATE UNIQUE INDEX ON jobs (key) WHERE is_in(mask, mood);
--> CREATE INDEX
CREATE INDEX ON jobs USING gin (args jsonb_path_ops);
--> CREATE INDEX
CREATE INDEX ON jobs USING gin (tags);
--> CREATE INDEX
CREATE INDEX ON jobs USING gin (id);
--> ERROR 42704
INSERT INTO jobs (key, mask, args) VALUES ('a', 1::bit(8), '{"n": 1}'), ('a', B'00000010', '{"n": 2}') RETURNING mask, xmax = 0;
--> mask:bit | ?column?:bool
--> 00000001 | t
--> 00000010 | t
INSERT INTO jobs (key, mask) VALUES ('a', X'01'), ('b', '00000001') ON CONFLICT (key) WHERE is_in(mask, mood) DO UPDATE SET key = jobs.key RETURNING key, xmax <> 0;
--> key:text | ?column?:bool
--> a | t
--> b | f
UPDATE jobs SET mood = 'high' WHERE id = 1 RETURNING id;
--> id:int4
--> 1
SELECT id FROM jobs WHERE args @> '{"n": 2}' OR args = '{"n": 1}';
--> id:int4
--> 1
--> 2
INSERT INTO jobs (mask) VALUES (B'1');
--> ERROR 22026
DROP FUNCTION is_in;
--> ERROR 2BP01
CREATE OR REPLACE FUNCTION is_in(mask bit(8), mood mood) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$ SELECT CASE mood WHEN 'low' THEN get_bit(mask, 7) ELSE get_bit(mask, 6) END > 0 $$;
--> CREATE FUNCTION
SELECT B'1100' & B'1010', B'1100' # B'1010', ~B'10', B'1011' << 1, B'1' || X'f', B'101'::int, (-2)::bit(3), B'101'::bit(5), B'101'::varbit(2), substring(B'10110' FROM 2 FOR 3), B'10' < B'100';
--> ?column?:bit | ?column?:bit | ?column?:bit | ?column?:bit | ?column?:varbit | int4:int4 | bit:bit | bit:bit | varbit:varbit | substring:bit | ?column?:bool
--> 1000 | 0110 | 01 | 0110 | 11111 | 5 | 110 | 10100 | 10 | 011 | t
REINDEX TABLE jobs;
--> REINDEX
-- LIKE.
ALTER TABLE jobs ADD CHECK (key <> ''), ADD UNIQUE (args), ADD number int GENERATED ALWAYS AS IDENTITY (START 5);
--> ALTER TABLE
CREATE TABLE bare (extra int, LIKE jobs);
--> CREATE TABLE
CREATE TABLE whole (extra int, LIKE jobs INCLUDING ALL);
--> CREATE TABLE
SELECT table_name, column_name, is_nullable, column_default IS NULL, is_identity FROM information_schema.columns WHERE table_name IN ('bare', 'whole') AND column_name IN ('id', 'number');
--> table_name:name | column_name:name | is_nullable:varchar | ?column?:bool | is_identity:varchar
--> bare | id | NO | t | NO
--> bare | number | NO | t | NO
--> whole | id | NO | f | NO
--> whole | number | NO | t | YES
SELECT indexname, substring(indexdef FROM 'USING [^)]*') FROM pg_indexes WHERE tablename IN ('bare', 'whole');
--> indexname:name | substring:text
--> whole_args_idx | USING gin (args jsonb_path_ops
--> whole_args_key | USING btree (args
--> whole_key_idx | USING btree (key
--> whole_pkey | USING btree (id
--> whole_tags_idx | USING gin (tags
INSERT INTO whole (key) VALUES ('k') RETURNING number, mood;
--> number:int4 | mood:enum
--> 5 | low
INSERT INTO whole (key) VALUES ('');
--> ERROR 23514
DROP FUNCTION is_in CASCADE;
--> DROP FUNCTION
-- Extensions.
SELECT uuid_generate_v4();
--> ERROR 42883
CREATE EXTENSION "uuid-ossp";
--> CREATE EXTENSION
CREATE EXTENSION pgcrypto WITH SCHEMA public;
--> CREATE EXTENSION
CREATE EXTENSION pgcrypto;
--> ERROR 42710
SELECT extname, extversion FROM pg_extension;
--> extname:name | extversion:text
--> pgcrypto | 1.3
--> plpgsql | 1.0
--> uuid-ossp | 1.1
--[postgres18]> extname:name | extversion:text
--[postgres18]> pgcrypto | 1.4
--[postgres18]> plpgsql | 1.0
--[postgres18]> uuid-ossp | 1.1
SELECT uuid_generate_v5(uuid_ns_url(), 'a'), public.uuid_generate_v3(uuid_ns_x500(), 'a'), substr(uuid_generate_v1()::text, 15, 1), substr(uuid_generate_v4()::text, 15, 1);
--> uuid_generate_v5:uuid | uuid_generate_v3:uuid | substr:text | substr:text
--> e1407479-3136-56c0-9908-bb02fb0339e2 | 501a4af4-b763-3357-87ea-eaac989f199d | 1 | 4
SELECT digest('a', 'sha1'), hmac('a', 'key', 'sha256'), length(gen_random_bytes(5)), crypt('pass', '$2a$04$abcdefghijklmnopqrstuv');
--> digest:bytea | hmac:bytea | length:int4 | crypt:text
--> \x86f7e437faa5a7fce15d1ddcb9eaeaea377667b8 | \x780c3db4ce3de5b9e55816fba98f590631d96c075271b26976238d5f4444219b | 5 | $2a$04$abcdefghijklmnopqrstuufznL8bkzdtHwLhca4To/v9Lo9bA7fR6
SELECT crypt('pass', hash) = hash, crypt('other', hash) = hash, left(hash, 7) FROM crypt('pass', gen_salt('bf', 4)) hash;
--> ?column?:bool | ?column?:bool | left:text
--> t | f | $2a$04$
CREATE TABLE tokens (id uuid DEFAULT uuid_generate_v4());
--> CREATE TABLE
DROP EXTENSION "uuid-ossp";
--> ERROR 2BP01
DROP EXTENSION pgcrypto;
--> DROP EXTENSION
SELECT digest('a', 'sha1');
--> ERROR 42883
