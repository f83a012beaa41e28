=== a_function_with_one_output_of_a_row_type_takes_a_whole_row
-- Fixed (S5): an SQL function whose only `OUT` or `TABLE` parameter has a row type may fail with 42P13, where PostgreSQL runs it.
CREATE TABLE t (id int, v text);
--> CREATE TABLE
INSERT INTO t VALUES (1, 'a');
--> INSERT 0 1
CREATE FUNCTION by_columns(OUT a t) LANGUAGE sql AS 'TABLE t';
--> CREATE FUNCTION
SELECT by_columns()::text;
--> by_columns:text
--> (1,a)
SELECT * FROM by_columns();
--> id:int4 | v:text
--> 1 | a
CREATE FUNCTION by_rows() RETURNS TABLE (a t) LANGUAGE sql AS 'SELECT t FROM t';
--> CREATE FUNCTION
SELECT by_rows()::text;
--> by_rows:text
--> (1,a)
SELECT * FROM by_rows();
--> id:int4 | v:text
--> 1 | a

=== a_lone_output_of_a_row_type_is_the_functions_result
-- Fixed (S5): a function whose only output has a row type is not treated as one that returns that type. So the definition that a dump gives for it fails with 42P13.
CREATE TYPE seat AS (id int, label text);
--> CREATE TYPE
CREATE TYPE booking AS (seat seat);
--> CREATE TYPE
CREATE TABLE t (id int, label text);
--> CREATE TABLE
INSERT INTO t VALUES (1, 'a');
--> INSERT 0 1
CREATE FUNCTION dumped(OUT a t) LANGUAGE sql AS 'SELECT t FROM t';
--> CREATE FUNCTION
SELECT pg_get_functiondef('dumped'::regproc);
--> pg_get_functiondef:text
--> CREATE OR REPLACE FUNCTION public.dumped(OUT a t)\n RETURNS t\n LANGUAGE sql\nAS $function$SELECT t FROM t$function$\n
CREATE OR REPLACE FUNCTION public.dumped(OUT a t)
 RETURNS t
 LANGUAGE sql
AS $function$SELECT t FROM t$function$;
--> CREATE FUNCTION
BEGIN; CREATE FUNCTION f(OUT a seat) RETURNS SETOF seat LANGUAGE sql AS 'TABLE t'; SELECT f()::text;
--> BEGIN
--> CREATE FUNCTION
--> f:text
--> (1,a)
ROLLBACK;
--> ROLLBACK
BEGIN; CREATE FUNCTION f(OUT a seat) LANGUAGE sql AS $$SELECT ROW(1, 'a'::text)$$; SELECT f()::text;
--> BEGIN
--> CREATE FUNCTION
--> f:text
--> (1,a)
ROLLBACK;
--> ROLLBACK
BEGIN; CREATE FUNCTION f(OUT a seat) LANGUAGE sql AS 'SELECT 1'; SELECT f()::text;
--> ERROR 42P13
ROLLBACK;
--> ROLLBACK
BEGIN; CREATE FUNCTION f(OUT a seat) RETURNS t LANGUAGE sql AS 'TABLE t'; SELECT f()::text;
--> ERROR 42P13
ROLLBACK;
--> ROLLBACK
BEGIN; CREATE FUNCTION f(OUT a booking) LANGUAGE sql AS $$SELECT (1, 'a')::seat$$; SELECT f()::text;
--> BEGIN
--> CREATE FUNCTION
--> f:text
--> ("(1,a)")
ROLLBACK;
--> ROLLBACK
BEGIN; CREATE FUNCTION f() RETURNS booking LANGUAGE sql AS $$SELECT (1, 'a')::seat$$; SELECT f()::text;
--> BEGIN
--> CREATE FUNCTION
--> f:text
--> ("(1,a)")
ROLLBACK;
--> ROLLBACK
BEGIN; CREATE FUNCTION f(OUT a t) LANGUAGE plpgsql AS 'BEGIN a.id := 1; END'; SELECT f()::text;
--> BEGIN
--> CREATE FUNCTION
--> f:text
--> (1,)
ROLLBACK;
--> ROLLBACK
BEGIN; CREATE FUNCTION f() RETURNS TABLE (a t) LANGUAGE plpgsql AS 'BEGIN RETURN QUERY TABLE t; END'; SELECT f()::text;
--> BEGIN
--> CREATE FUNCTION
--> f:text
--> (1,a)
ROLLBACK;
--> ROLLBACK
BEGIN; CREATE FUNCTION f() RETURNS TABLE (a t) LANGUAGE plpgsql AS 'BEGIN RETURN NEXT; END'; SELECT f()::text;
--> BEGIN
--> CREATE FUNCTION
--> f:text
--> (,)
ROLLBACK;
--> ROLLBACK

=== a_standard_body_keeps_its_meaning_through_a_rename
-- Fixed (S1): After a column is renamed, a `BEGIN ATOMIC` function that deleted one row deletes all of its table's, with no error.
CREATE TABLE carts (cart int PRIMARY KEY);
--> CREATE TABLE
INSERT INTO carts VALUES (1), (2), (3), (4);
--> INSERT 0 4
CREATE FUNCTION forget(cart int) RETURNS void LANGUAGE sql BEGIN ATOMIC DELETE FROM carts WHERE cart = forget.cart; END;
--> CREATE FUNCTION
SELECT forget(1);
--> forget:void
--> NULL
CREATE TABLE prices AS SELECT 10 AS price;
--> SELECT 1
CREATE FUNCTION price() RETURNS int LANGUAGE sql BEGIN ATOMIC SELECT price FROM prices; END;
--> CREATE FUNCTION
SELECT count(*) FROM carts;
--> count:int8
--> 3
ALTER TABLE carts RENAME cart TO id;
--> ALTER TABLE
SELECT forget(2);
--> forget:void
--> NULL
ALTER TABLE prices RENAME TO agreed_prices; CREATE TABLE prices AS SELECT 99 AS price;
--> ALTER TABLE
--> SELECT 1
SELECT count(*) FROM carts c (id) WHERE id > 2;
--> count:int8
--> 2
SELECT price();
--> price:int4
--> 10

=== a_standard_body_takes_no_collation_from_its_arguments
-- Fixed (S2): a function with a `RETURN` body compares and folds text by its argument's collation, where PostgreSQL uses the database's.
CREATE FUNCTION folded(name text) RETURNS text IMMUTABLE RETURN lower(name);
--> CREATE FUNCTION
CREATE FUNCTION quoted(name text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower(name)';
--> CREATE FUNCTION
CREATE TABLE fans (name text COLLATE "C");
--> CREATE TABLE
INSERT INTO fans VALUES ('ÉMILE');
--> INSERT 0 1
SELECT folded(name) FROM fans;
--> folded:text
--> émile
SELECT quoted(name) FROM fans;
--> quoted:text
--> Émile
