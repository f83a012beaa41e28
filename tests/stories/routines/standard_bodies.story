=== standard_bodies
-- A body that is written as BEGIN ATOMIC or RETURN is bound when it is made.
CREATE TABLE carts (cart int CONSTRAINT by_cart PRIMARY KEY, items int, note text);
--> CREATE TABLE
CREATE TABLE extras (owner int, more int);
--> CREATE TABLE
INSERT INTO extras VALUES (1, 100);
--> INSERT 0 1
CREATE FUNCTION forget(cart int) RETURNS int BEGIN ATOMIC WITH gone AS (DELETE FROM carts WHERE cart = forget.cart RETURNING items) SELECT sum(items)::int FROM gone; END;
--> CREATE FUNCTION
CREATE FUNCTION fill(id int, n int) RETURNS int BEGIN ATOMIC INSERT INTO carts AS c (cart, items) VALUES (id, n) ON CONFLICT (cart) DO UPDATE SET items = c.items + excluded.items RETURNING items; END;
--> CREATE FUNCTION
CREATE FUNCTION ensure(id int) RETURNS void BEGIN ATOMIC INSERT INTO carts VALUES (id, 0) ON CONFLICT ON CONSTRAINT by_cart DO NOTHING; END;
--> CREATE FUNCTION
CREATE PROCEDURE top_up(n int) BEGIN ATOMIC UPDATE carts SET (items) = ROW(items + more + n) FROM extras WHERE owner = cart; SELECT fill(9, n); END;
--> CREATE PROCEDURE
CREATE PROCEDURE blend() BEGIN ATOMIC MERGE INTO carts USING extras ON cart = owner WHEN MATCHED THEN UPDATE SET items = items + 1 WHEN NOT MATCHED THEN INSERT (cart) VALUES (owner); END;
--> CREATE PROCEDURE
CREATE FUNCTION total() RETURNS bigint RETURN (SELECT sum(items) FROM carts);
--> CREATE FUNCTION
CREATE FUNCTION twice() RETURNS bigint RETURN total() * 2;
--> CREATE FUNCTION
CREATE FUNCTION every_extra() RETURNS TABLE (a int, b int) BEGIN ATOMIC SELECT * FROM extras; END;
--> CREATE FUNCTION
CREATE PROCEDURE idle() BEGIN ATOMIC END;
--> CREATE PROCEDURE
SELECT fill(1, 1), fill(2, 2), fill(3, 3), fill(1, 10);
--> fill:int4 | fill:int4 | fill:int4 | fill:int4
--> 1 | 2 | 3 | 11

-- Renames change nothing, and neither do newcomers that take the old names.
ALTER TABLE carts RENAME cart TO id;
--> ALTER TABLE
ALTER TABLE carts RENAME items TO n;
--> ALTER TABLE
ALTER TABLE carts ADD items int DEFAULT 7, ADD more int DEFAULT 8;
--> ALTER TABLE
ALTER TABLE carts RENAME CONSTRAINT by_cart TO by_id;
--> ALTER TABLE
ALTER TABLE carts RENAME TO baskets;
--> ALTER TABLE
CREATE TABLE carts (cart int PRIMARY KEY, items int);
--> CREATE TABLE
ALTER TABLE extras ADD later int;
--> ALTER TABLE
ALTER FUNCTION forget RENAME TO discard_cart;
--> ALTER FUNCTION
ALTER FUNCTION total RENAME TO all_items;
--> ALTER FUNCTION
CREATE FUNCTION total() RETURNS bigint RETURN 0;
--> CREATE FUNCTION
SELECT discard_cart(2);
--> discard_cart:int4
--> 2
SELECT fill(3, 30), fill(4, 4), ensure(4), ensure(5);
--> fill:int4 | fill:int4 | ensure:void | ensure:void
--> 33 | 4 | NULL | NULL
CALL top_up(1000);
--> CALL
CALL blend();
--> CALL
CALL idle();
--> CALL
SELECT * FROM baskets;
--> id:int4 | n:int4 | note:text | items:int4 | more:int4
--> 1 | 1112 | NULL | 7 | 8
--> 3 | 33 | NULL | 7 | 8
--> 4 | 4 | NULL | 7 | 8
--> 5 | 0 | NULL | 7 | 8
--> 9 | 1000 | NULL | 7 | 8
SELECT * FROM carts;
--> cart:int4 | items:int4
SELECT twice();
--> twice:int8
--> 4298
SELECT * FROM every_extra();
--> a:int4 | b:int4
--> 1 | 100

-- Its definition says the same with today's names.
DO $$ DECLARE definition text; BEGIN
  FOR definition IN SELECT pg_get_functiondef(oid) FROM pg_proc WHERE pronamespace = 'public'::regnamespace LOOP EXECUTE definition; END LOOP;
END $$;
--> DO
SELECT discard_cart(3);
--> discard_cart:int4
--> 33
SELECT fill(4, 40), ensure(4), ensure(6);
--> fill:int4 | ensure:void | ensure:void
--> 44 | NULL | NULL
CALL top_up(1);
--> CALL
CALL blend();
--> CALL
SELECT * FROM baskets;
--> id:int4 | n:int4 | note:text | items:int4 | more:int4
--> 1 | 1214 | NULL | 7 | 8
--> 4 | 44 | NULL | 7 | 8
--> 5 | 0 | NULL | 7 | 8
--> 6 | 0 | NULL | 7 | 8
--> 9 | 1001 | NULL | 7 | 8
SELECT twice();
--> twice:int8
--> 4518

-- It depends on what it names.
DROP TABLE baskets;
--> ERROR 2BP01
DROP FUNCTION all_items;
--> ERROR 2BP01
ALTER TABLE baskets DROP n;
--> ERROR 2BP01
ALTER TABLE baskets DROP CONSTRAINT by_id;
--> ERROR 2BP01
ALTER TABLE baskets ALTER n TYPE bigint;
--> ERROR 0A000
SELECT fill(4, 1), ensure(7);
--> fill:int4 | ensure:void
--> 45 | NULL
ALTER TABLE extras DROP more CASCADE;
--> ALTER TABLE
SELECT proname FROM pg_proc WHERE pronamespace = 'public'::regnamespace;
--> proname:name
--> all_items
--> blend
--> discard_cart
--> ensure
--> fill
--> idle
--> total
--> twice

-- Through a view.
CREATE VIEW small AS SELECT id, n FROM baskets WHERE n < 10;
--> CREATE VIEW
CREATE FUNCTION bump(id int) RETURNS int BEGIN ATOMIC UPDATE small SET n = n + 1 WHERE id = bump.id RETURNING n; END;
--> CREATE FUNCTION
ALTER VIEW small RENAME TO little;
--> ALTER VIEW
SELECT bump(7);
--> bump:int4
--> 1

-- The caller's path does not count.
CREATE FUNCTION quiet(word text) RETURNS text IMMUTABLE RETURN lower(word);
--> CREATE FUNCTION
CREATE SCHEMA own;
--> CREATE SCHEMA
CREATE FUNCTION own.lower(text) RETURNS text RETURN 'mine';
--> CREATE FUNCTION
CREATE TEMP TABLE baskets (id int, n int);
--> CREATE TABLE
SET search_path = own, pg_catalog;
--> SET
SELECT public.quiet('ABC'), public.all_items(), lower('ABC');
--> quiet:text | all_items:int8 | lower:text
--> abc | 2261 | mine
RESET search_path;
--> RESET
DROP TABLE public.baskets CASCADE;
--> DROP TABLE
SELECT proname FROM pg_proc WHERE pronamespace = 'public'::regnamespace;
--> proname:name
--> idle
--> quiet
--> total

-- A dump restores a body before the index that its upsert needs.
CREATE TABLE tags (name text);
--> CREATE TABLE
SET check_function_bodies = off;
--> SET
CREATE FUNCTION tag(word text) RETURNS text BEGIN ATOMIC INSERT INTO tags VALUES (word) ON CONFLICT (name) DO NOTHING RETURNING name; END;
--> CREATE FUNCTION
SELECT tag('a');
--> ERROR 42P10
ALTER TABLE tags ADD PRIMARY KEY (name);
--> ALTER TABLE
SELECT tag('a'), tag('a');
--> tag:text | tag:text
--> a | NULL
