=== functions
-- Functions and procedures in SQL: how they are found, what they return, and what depends on them.
CREATE TABLE seats (id int PRIMARY KEY, price numeric(6, 2), buyer text);
--> CREATE TABLE
INSERT INTO seats VALUES (1, 10, NULL), (2, 20, 'ann'), (3, 30, NULL);
--> INSERT 0 3
CREATE FUNCTION plus(a int, b int DEFAULT 10) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT a + $2';
--> CREATE FUNCTION
SELECT plus(1, 2), plus(1), plus(b => 5, a => 1), plus(1, b => 7), plus(NULL), public.plus('4');
--> plus:int4 | plus:int4 | plus:int4 | plus:int4 | plus:int4 | plus:int4
--> 3 | 11 | 6 | 8 | NULL | 14
SELECT plus();
--> ERROR 42883
SELECT plus(1, a => 2);
--> ERROR 42883
SELECT plus(a => 1, 2);
--> ERROR 42601
SELECT plus(1.5);
--> ERROR 42883
CREATE FUNCTION plus(a int, b int) RETURNS int LANGUAGE sql AS 'SELECT 1';
--> ERROR 42723
CREATE OR REPLACE FUNCTION plus(a int, b int DEFAULT 1) RETURNS text LANGUAGE sql AS 'SELECT 1';
--> ERROR 42P13
CREATE OR REPLACE FUNCTION plus(x int, b int DEFAULT 1) RETURNS int LANGUAGE sql AS 'SELECT 1';
--> ERROR 42P13
CREATE FUNCTION plus(a text, b text) RETURNS text LANGUAGE sql STRICT AS $$ SELECT coalesce(a, '') || b $$;
--> CREATE FUNCTION
SELECT plus('1', '2'), plus(NULL, 'b'), plus(1, '2');
--> plus:text | plus:text | plus:int4
--> 12 | NULL | 3
SELECT id FROM seats WHERE id = plus(1, 1);
--> id:int4
--> 2
-- A built-in function wins a tie, and only a tie.
CREATE FUNCTION length(int) RETURNS int LANGUAGE sql AS 'SELECT -1';
--> CREATE FUNCTION
CREATE FUNCTION upper(text) RETURNS text LANGUAGE sql AS $$ SELECT 'mine' $$;
--> CREATE FUNCTION
SELECT length(5), length('abc'), upper('a'), public.upper('a');
--> length:int4 | length:int4 | upper:text | upper:text
--> -1 | 3 | A | mine
-- A column wins over a parameter.
CREATE FUNCTION price_of(id int) RETURNS numeric LANGUAGE sql STABLE AS 'SELECT price FROM seats WHERE id = price_of.id';
--> CREATE FUNCTION
SELECT price_of(2), price_of(9);
--> price_of:numeric | price_of:numeric
--> 20.00 | NULL
CREATE FUNCTION free_seats() RETURNS SETOF seats LANGUAGE sql STABLE AS 'SELECT * FROM seats WHERE buyer IS NULL ORDER BY id';
--> CREATE FUNCTION
SELECT * FROM free_seats() WITH ORDINALITY;
--> id:int4 | price:numeric | buyer:text | ordinality:int8
--> 1 | 10.00 | NULL | 1
--> 3 | 30.00 | NULL | 2
CREATE FUNCTION cheaper(than numeric) RETURNS TABLE (seat int, saving numeric) LANGUAGE sql
  AS 'SELECT id, than - price FROM seats WHERE price < than';
--> CREATE FUNCTION
SELECT s.id, c.* FROM seats s, cheaper(s.price) c;
--> id:int4 | seat:int4 | saving:numeric
--> 2 | 1 | 10.00
--> 3 | 1 | 20.00
--> 3 | 2 | 10.00
SELECT cheaper(15);
--> cheaper:record
--> (1,5.00)
CREATE FUNCTION up_to(n int) RETURNS SETOF int LANGUAGE sql AS 'SELECT generate_series(1, n)';
--> CREATE FUNCTION
SELECT up_to(2), up_to(3);
--> up_to:int4 | up_to:int4
--> 1 | 1
--> 2 | 2
--> NULL | 3
SELECT x FROM up_to(2) x;
--> x:int4
--> 1
--> 2
CREATE FUNCTION halves(n int, OUT low int, OUT high int) LANGUAGE sql AS 'SELECT n / 2, n - n / 2';
--> CREATE FUNCTION
SELECT halves(5), (halves(7)).high;
--> halves:record | high:int4
--> (2,3) | 4
SELECT * FROM halves(5);
--> low:int4 | high:int4
--> 2 | 3
CREATE FUNCTION wrong() RETURNS int LANGUAGE sql AS 'SELECT 1, 2';
--> ERROR 42P13
CREATE FUNCTION wrong() RETURNS int LANGUAGE sql AS 'SELECT now()';
--> ERROR 42P13
CREATE FUNCTION wrong() RETURNS int LANGUAGE sql AS 'SELECT id FROM nowhere';
--> ERROR 42P01
CREATE FUNCTION wrong() RETURNS int LANGUAGE sql AS 'SELECT $1';
--> ERROR 42P02
CREATE FUNCTION wrong() RETURNS int LANGUAGE cobol AS 'SELECT 1';
--> ERROR 42704
CREATE FUNCTION wrong(a int DEFAULT 1, b int) RETURNS int LANGUAGE sql AS 'SELECT 1';
--> ERROR 42P13
-- Writes.
CREATE FUNCTION sell(seat int, fan text) RETURNS numeric LANGUAGE sql
  AS 'UPDATE seats SET buyer = fan WHERE id = seat AND buyer IS NULL RETURNING price';
--> CREATE FUNCTION
SELECT sell(1, 'bob'), sell(1, 'cy');
--> sell:numeric | sell:numeric
--> 10.00 | NULL
-- The statement does not see what its functions write.
SELECT id, buyer, sell(3, 'di') FROM seats ORDER BY id;
--> id:int4 | buyer:text | sell:numeric
--> 1 | bob | 30.00
--> 2 | ann | NULL
--> 3 | NULL | NULL
SELECT * FROM seats;
--> id:int4 | price:numeric | buyer:text
--> 1 | 10.00 | bob
--> 2 | 20.00 | ann
--> 3 | 30.00 | di
-- They do see what it has written.
CREATE FUNCTION next_id() RETURNS int LANGUAGE sql AS 'SELECT max(id) + 1 FROM seats';
--> CREATE FUNCTION
INSERT INTO seats (id) SELECT next_id() FROM generate_series(1, 3) RETURNING id;
--> id:int4
--> 4
--> 5
--> 6
CREATE FUNCTION seat_count() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM seats';
--> CREATE FUNCTION
INSERT INTO seats SELECT n, seat_count() FROM generate_series(7, 8) n RETURNING price;
--> price:numeric
--> 6.00
--> 6.00
CREATE FUNCTION sneaky() RETURNS void LANGUAGE sql STABLE AS 'DELETE FROM seats';
--> CREATE FUNCTION
SELECT sneaky();
--> ERROR 0A000
BEGIN READ ONLY;
--> BEGIN
SELECT next_id();
--> next_id:int4
--> 9
SELECT sell(4, 'ed');
--> ERROR 25006
ROLLBACK;
--> ROLLBACK
CREATE FUNCTION forever(n int) RETURNS int LANGUAGE sql AS 'SELECT forever(n + 1)';
--> CREATE FUNCTION
SELECT forever(1);
--> ERROR 54001
-- Procedures.
CREATE PROCEDURE reprice(factor int, INOUT total numeric DEFAULT NULL) LANGUAGE sql AS $$
  UPDATE seats SET price = price * factor;
  SELECT sum(price) FROM seats;
$$;
--> CREATE PROCEDURE
CALL reprice(2);
--> total:numeric
--> 144.00
CREATE PROCEDURE clear(above int) LANGUAGE sql AS 'DELETE FROM seats WHERE id > above';
--> CREATE PROCEDURE
CALL clear(above => 3);
--> CALL
SELECT clear(1);
--> ERROR 42809
CALL next_id();
--> ERROR 42809
CALL nothing();
--> ERROR 42883
DROP FUNCTION clear;
--> ERROR 42883
DROP PROCEDURE clear;
--> DROP PROCEDURE
-- Dependencies.
CREATE VIEW priced AS SELECT id, price_of(id) FROM seats;
--> CREATE VIEW
CREATE TABLE tickets (number int DEFAULT plus(40, 2), note text);
--> CREATE TABLE
INSERT INTO tickets (note) VALUES ('a') RETURNING number;
--> number:int4
--> 42
ALTER TABLE tickets ADD fee numeric DEFAULT price_of(2);
--> ALTER TABLE
CREATE TABLE single (n int);
--> CREATE TABLE
CREATE FUNCTION one_row() RETURNS single LANGUAGE sql AS 'SELECT 1';
--> CREATE FUNCTION
SELECT whole::text, n, fee FROM one_row() whole, tickets;
--> whole:text | n:int4 | fee:numeric
--> (1) | 1 | 40.00
CREATE FUNCTION nothing() RETURNS void LANGUAGE sql AS 'SELECT 1';
--> CREATE FUNCTION
SELECT nothing();
--> nothing:void
--> NULL
DROP FUNCTION price_of;
--> ERROR 2BP01
DROP FUNCTION plus;
--> ERROR 42725
DROP FUNCTION plus(int, int);
--> ERROR 2BP01
DROP FUNCTION plus(int, int), price_of(int) CASCADE;
--> DROP FUNCTION
INSERT INTO tickets (note) VALUES ('b') RETURNING number;
--> number:int4
--> NULL
SELECT * FROM priced;
--> ERROR 42P01
DROP FUNCTION IF EXISTS price_of(int), nowhere.f(), g(no_type);
--> DROP FUNCTION
DROP TABLE seats;
--> ERROR 2BP01
CREATE TYPE tier AS ENUM ('floor', 'box');
--> CREATE TYPE
CREATE FUNCTION better(t tier) RETURNS tier LANGUAGE sql AS $$ SELECT 'box'::tier $$;
--> CREATE FUNCTION
SELECT better('floor');
--> better:enum
--> box
DROP TYPE tier;
--> ERROR 2BP01
DROP TYPE tier CASCADE;
--> DROP TYPE
SELECT count(*) FROM pg_proc WHERE proname = 'better';
--> count:int8
--> 0
-- A stored call keeps its meaning under any search path.
CREATE SCHEMA shop;
--> CREATE SCHEMA
CREATE FUNCTION shop.fee() RETURNS int LANGUAGE sql AS 'SELECT 3';
--> CREATE FUNCTION
SET search_path = shop, public;
--> SET
CREATE VIEW public.fees AS SELECT fee();
--> CREATE VIEW
RESET search_path;
--> RESET
CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 4';
--> CREATE FUNCTION
SELECT fee, fee() FROM fees;
--> fee:int4 | fee:int4
--> 3 | 4
ALTER FUNCTION fee RENAME TO charge;
--> ALTER FUNCTION
ALTER FUNCTION charge() SET SCHEMA shop;
--> ALTER FUNCTION
ALTER FUNCTION shop.charge() STABLE STRICT COST 5;
--> ALTER FUNCTION
COMMENT ON FUNCTION shop.charge IS 'per order';
--> COMMENT
SELECT shop.charge(), obj_description('shop.charge'::regproc, 'pg_proc'), 'halves(int)'::regprocedure;
--> charge:int4 | obj_description:text | regprocedure:regprocedure
--> 4 | per order | halves(integer)
SELECT pg_get_functiondef('shop.charge'::regproc);
--> pg_get_functiondef:text
--> CREATE OR REPLACE FUNCTION shop.charge()\n RETURNS integer\n LANGUAGE sql\n STABLE STRICT COST 5\nAS $function$SELECT 4$function$\n
SELECT proname, prokind, provolatile, proretset, pronargs, proargnames, proargmodes, pg_get_function_arguments(oid),
  pg_get_function_result(oid) FROM pg_proc WHERE proname IN ('cheaper', 'halves', 'free_seats', 'up_to');
--> proname:name | prokind:char | provolatile:char | proretset:bool | pronargs:int2 | proargnames:text[] | proargmodes:char[] | pg_get_function_arguments:text | pg_get_function_result:text
--> cheaper | f | v | t | 1 | {than,seat,saving} | {i,t,t} | than numeric | TABLE(seat integer, saving numeric)
--> free_seats | f | s | t | 0 | NULL | NULL |  | SETOF seats
--> halves | f | v | f | 1 | {n,low,high} | {i,o,o} | n integer, OUT low integer, OUT high integer | record
--> up_to | f | v | t | 1 | {n} | NULL | n integer | SETOF integer
-- Rights, and settings.
CREATE ROLE usher;
--> CREATE ROLE
GRANT usher TO CURRENT_USER;
--> GRANT ROLE
CREATE FUNCTION whoami() RETURNS text LANGUAGE sql SECURITY DEFINER SET search_path = shop, public
  AS $$ SELECT (current_user = session_user) || ' ' || charge() || ' ' || count(*) FROM seats $$;
--> CREATE FUNCTION
REVOKE EXECUTE ON FUNCTION up_to FROM PUBLIC;
--> REVOKE
SET ROLE usher;
--> SET
SELECT whoami(), current_user, current_setting('search_path');
--> whoami:text | current_user:name | current_setting:text
--> true 4 3 | usher | "$user", public
SELECT next_id();
--> ERROR 42501
SELECT up_to(1);
--> ERROR 42501
DROP FUNCTION whoami;
--> ERROR 42501
RESET ROLE;
--> RESET
SELECT has_function_privilege('usher', 'up_to(int)', 'EXECUTE');
--> has_function_privilege:bool
--> f
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA public TO usher;
--> GRANT
SET ROLE usher;
--> SET
SELECT up_to(1);
--> up_to:int4
--> 1
RESET ROLE;
--> RESET
REVOKE ALL ON ALL FUNCTIONS IN SCHEMA public FROM usher;
--> REVOKE
DROP ROLE usher;
--> DROP ROLE
-- A plain SET outlasts the function's own SET clause, and a field may be written as a call.
CREATE FUNCTION roomier() RETURNS text LANGUAGE sql SET work_mem = '1MB' AS $$ SELECT set_config('work_mem', '2MB', false) $$;
--> CREATE FUNCTION
SELECT roomier(), current_setting('work_mem');
--> roomier:text | current_setting:text
--> 2MB | 2MB
CREATE TABLE acts AS SELECT 'clowns' AS name, 3 AS minutes;
--> SELECT 1
SELECT name(acts), minutes(acts) FROM acts;
--> name:text | minutes:int4
--> clowns | 3
