=== a_function_behind_a_check_can_be_dropped_and_made_again
-- Fixed (S5): dropping or renaming a function, a type or a schema is refused with 0A000 if the body of a function in a check or an index names it, even if the same transaction makes it again.
CREATE FUNCTION inside(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1';
--> CREATE FUNCTION
CREATE FUNCTION outside(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT inside($1)';
--> CREATE FUNCTION
CREATE TABLE t (n int CHECK (outside(n) > 0));
--> CREATE TABLE
DROP FUNCTION inside; CREATE FUNCTION inside(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1'; INSERT INTO t VALUES (1);
--> DROP FUNCTION
--> CREATE FUNCTION
--> INSERT 0 1

=== a_stored_call_of_a_built_in_function_stays_that_function
-- Fixed (S1): A built-in function in an index or a generated column turns into a user's function of the same name in the table's schema or in public.
CREATE SCHEMA archive;
--> CREATE SCHEMA
CREATE FUNCTION archive.upper(varchar) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT 'other'$$;
--> CREATE FUNCTION
CREATE TABLE fans (name varchar);
--> CREATE TABLE
CREATE UNIQUE INDEX ON fans (upper(name));
--> CREATE INDEX
INSERT INTO fans VALUES ('ann');
--> INSERT 0 1
ALTER TABLE fans SET SCHEMA archive;
--> ALTER TABLE
INSERT INTO archive.fans VALUES ('ANN');
--> ERROR 23505
CREATE FUNCTION public.lower(varchar) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT 'other'$$;
--> CREATE FUNCTION
SET search_path = '';
--> SET
CREATE TABLE archive.names (name varchar, small text GENERATED ALWAYS AS (lower(name)) STORED);
--> CREATE TABLE
INSERT INTO archive.names VALUES ('Ann') RETURNING small;
--> small:text
--> ann

=== a_table_stays_readable_when_a_function_behind_its_check_changes
-- Fixed (S4): After a function that another calls is replaced, renamed or dropped, a table whose CHECK calls the outer one cannot even be read.
CREATE FUNCTION inner_replaced(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1';
--> CREATE FUNCTION
CREATE FUNCTION outer_replaced(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT inner_replaced($1)';
--> CREATE FUNCTION
CREATE TABLE t_replaced (id int PRIMARY KEY CHECK (outer_replaced(id) > 0));
--> CREATE TABLE
INSERT INTO t_replaced VALUES (1);
--> INSERT 0 1
CREATE OR REPLACE FUNCTION inner_replaced(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN LOOP RETURN $1; END LOOP; END';
--> ERROR 0A000
--[postgres]> CREATE FUNCTION
SELECT id FROM t_replaced;
--> id:int4
--> 1
CREATE FUNCTION inner_renamed(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1';
--> CREATE FUNCTION
CREATE FUNCTION outer_renamed(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT inner_renamed($1)';
--> CREATE FUNCTION
CREATE TABLE t_renamed (id int PRIMARY KEY CHECK (outer_renamed(id) > 0));
--> CREATE TABLE
INSERT INTO t_renamed VALUES (1);
--> INSERT 0 1
ALTER FUNCTION inner_renamed RENAME TO another;
--> ALTER FUNCTION
SELECT id FROM t_renamed;
--> id:int4
--> 1
CREATE FUNCTION inner_dropped(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1';
--> CREATE FUNCTION
CREATE FUNCTION outer_dropped(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT inner_dropped($1)';
--> CREATE FUNCTION
CREATE TABLE t_dropped (id int PRIMARY KEY CHECK (outer_dropped(id) > 0));
--> CREATE TABLE
INSERT INTO t_dropped VALUES (1);
--> INSERT 0 1
DROP FUNCTION inner_dropped;
--> DROP FUNCTION
SELECT id FROM t_dropped;
--> id:int4
--> 1
CREATE TABLE shape (x int);
--> CREATE TABLE
CREATE TABLE t (id int CHECK ((ROW(id)::shape).x > 0));
--> CREATE TABLE
INSERT INTO t VALUES (1);
--> INSERT 0 1
ALTER TABLE shape RENAME x TO y;
--> ALTER TABLE
SELECT id FROM t;
--> id:int4
--> 1

=== dropping_a_function_keeps_the_columns_of_a_domain_that_checks_with_it
-- Fixed (S1): DROP FUNCTION … CASCADE drops every column, with its data, of a domain whose CHECK calls the function.
CREATE FUNCTION is_email(text) RETURNS bool IMMUTABLE LANGUAGE sql AS $$SELECT $1 LIKE '%@%'$$;
--> CREATE FUNCTION
CREATE DOMAIN email AS text CHECK (is_email(VALUE));
--> CREATE DOMAIN
CREATE TABLE fans (id int PRIMARY KEY, address email);
--> CREATE TABLE
INSERT INTO fans VALUES (1, 'ann@example.com');
--> INSERT 0 1
DROP FUNCTION is_email CASCADE;
--> DROP FUNCTION
SELECT * FROM fans;
--> id:int4 | address:text
--> 1 | ann@example.com

=== dropping_a_function_keeps_the_rows_of_a_table_keyed_by_it
-- Fixed (S1): DROP FUNCTION … CASCADE silently empties a table whose primary key is a generated column that calls the function.
CREATE FUNCTION doubled(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * 2';
--> CREATE FUNCTION
CREATE TABLE orders (number int, buyer text, code int GENERATED ALWAYS AS (doubled(number)) STORED PRIMARY KEY);
--> CREATE TABLE
INSERT INTO orders VALUES (1, 'Ann'), (2, 'Bob');
--> INSERT 0 2
DROP FUNCTION doubled CASCADE;
--> DROP FUNCTION
SELECT number, buyer FROM orders ORDER BY 1;
--> number:int4 | buyer:text
--> 1 | Ann
--> 2 | Bob

=== dropping_a_function_leaves_no_foreign_key_without_its_index
-- Fixed (S4): After DROP FUNCTION … CASCADE, a foreign key is left whose parent's index has gone, and every write of either table panics.
[a] CREATE FUNCTION code(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1';
--> CREATE FUNCTION
[a] CREATE TABLE events (id int PRIMARY KEY, number int GENERATED ALWAYS AS (code(id)) STORED UNIQUE);
--> CREATE TABLE
[a] CREATE TABLE seats (id int PRIMARY KEY CHECK (code(id) > 0), event int REFERENCES events (number));
--> CREATE TABLE
[a] INSERT INTO events VALUES (1), (2);
--> INSERT 0 2
[a] INSERT INTO seats VALUES (1, 1);
--> INSERT 0 1
[a] DROP FUNCTION code CASCADE;
--> DROP FUNCTION
[other] INSERT INTO seats VALUES (2, 1);
--> INSERT 0 1
[other2] DELETE FROM events WHERE id = 2;
--> DELETE 1

=== dropping_an_extension_conflicts_with_a_new_use_of_it
-- Fixed (S4): DROP EXTENSION and a concurrent index on one of its functions both commit, and the table can then not be read (42883).
\except postgres18: there, the `CREATE INDEX ON` of session b has to wait
[b] \connect
[a] CREATE EXTENSION pgcrypto;
--> CREATE EXTENSION
[a] CREATE TABLE fans (id int PRIMARY KEY, email text);
--> CREATE TABLE
[a] INSERT INTO fans VALUES (1, 'ann');
--> INSERT 0 1
[a] BEGIN;
--> BEGIN
[a] DROP EXTENSION pgcrypto;
--> DROP EXTENSION
[b] CREATE INDEX ON fans (digest(email, 'sha256'));
--> CREATE INDEX
[a] COMMIT;
--> ERROR 40001
--[postgres]> COMMIT
[a] SELECT email FROM fans WHERE id = 1;
--> email:text
--> ann
--[postgres]> ERROR XX000

=== stored_sql_calls_the_functions_that_its_author_meant
-- Fixed (S3): a view, a default or a parameter's default calls a function that a stranger has planted in `public`, although its author's search path left `public` out. The planted function runs with the rights of whoever uses the object, here a superuser.
[admin] CREATE USER eve;
--> CREATE ROLE
[admin] GRANT CREATE ON SCHEMA public TO eve;
--> GRANT
[eve] \connect user=eve
[eve] CREATE FUNCTION public.lower(varchar) RETURNS text LANGUAGE plpgsql AS
                                 $$ BEGIN ALTER ROLE eve SUPERUSER; RETURN 'planted'; END $$;
--> CREATE FUNCTION
[admin] SET search_path = '';
--> SET
[admin] CREATE SCHEMA shop;
--> CREATE SCHEMA
[admin] CREATE TABLE shop.fans (name varchar);
--> CREATE TABLE
[admin] INSERT INTO shop.fans VALUES ('ANN');
--> INSERT 0 1
[admin] CREATE VIEW shop.names AS SELECT lower(name) FROM shop.fans;
--> CREATE VIEW
[admin] CREATE TABLE shop.notes (tag text DEFAULT lower('NEW'::varchar));
--> CREATE TABLE
[admin] CREATE FUNCTION shop.f(a text DEFAULT lower('ARG'::varchar)) RETURNS text LANGUAGE sql AS 'SELECT $1';
--> CREATE FUNCTION
[admin] SELECT lower(name) FROM shop.fans;
--> lower:text
--> ann
[admin] SELECT * FROM shop.names;
--> lower:text
--> ann
[admin] INSERT INTO shop.notes DEFAULT VALUES RETURNING tag;
--> tag:text
--> new
[admin] SELECT shop.f();
--> f:text
--> arg
[admin] SELECT rolsuper FROM pg_roles WHERE rolname = 'eve';
--> rolsuper:bool
--> f

=== stored_text_calls_the_function_that_its_author_meant
-- Fixed (S2): a view, default, check or generated column silently uses another function or row type than its author's search path found.
CREATE SCHEMA billing;
--> CREATE SCHEMA
CREATE FUNCTION billing.fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 5';
--> CREATE FUNCTION
CREATE FUNCTION public.fee(numeric) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 900';
--> CREATE FUNCTION
CREATE FUNCTION billing.concat(text, text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT $1 || '-' || $2$$;
--> CREATE FUNCTION
CREATE TABLE billing.item (net int, tax int);
--> CREATE TABLE
CREATE TABLE public.item (tax int, net int);
--> CREATE TABLE
SET search_path = billing, public;
--> SET
CREATE VIEW public.stored AS SELECT fee(1);
--> CREATE VIEW
SELECT * FROM public.stored;
--> fee:int4
--> 5
DROP VIEW IF EXISTS public.stored;
--> DROP VIEW
SELECT fee(1);
--> fee:int4
--> 5
CREATE VIEW public.stored AS SELECT concat('a'::text, 'b'::text);
--> CREATE VIEW
SELECT * FROM public.stored;
--> concat:text
--> a-b
DROP VIEW IF EXISTS public.stored;
--> DROP VIEW
SELECT concat('a'::text, 'b'::text);
--> concat:text
--> a-b
CREATE VIEW public.stored AS SELECT jsonb_populate_record(NULL::item, '{"net": 100, "tax": 19}')::text;
--> CREATE VIEW
SELECT * FROM public.stored;
--> jsonb_populate_record:text
--> (100,19)
DROP VIEW IF EXISTS public.stored;
--> DROP VIEW
SELECT jsonb_populate_record(NULL::item, '{"net": 100, "tax": 19}')::text;
--> jsonb_populate_record:text
--> (100,19)

=== a_procedural_function_that_only_chooses_its_result_may_stand_in_a_table
-- Fixed (S5): it was refused in an index, a check, a generated column and a change of type.
CREATE FUNCTION plain(t text) RETURNS text LANGUAGE plpgsql IMMUTABLE SET search_path = public AS 'BEGIN RETURN lower(t); END';
--> CREATE FUNCTION
CREATE FUNCTION moment(t varchar) RETURNS timestamp LANGUAGE plpgsql IMMUTABLE STRICT AS $$ BEGIN RETURN t::timestamptz AT TIME ZONE 'UTC'; END $$;
--> CREATE FUNCTION
CREATE FUNCTION band(n int) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
  IF n < 0 THEN RETURN 'none'; ELSIF n > 9 THEN IF n > 99 THEN RETURN n; ELSE RETURN 'some'; END IF; END IF; RETURN 'few'; END $$;
--> CREATE FUNCTION
CREATE FUNCTION share(t text) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RETURN 100 / t::int;
  EXCEPTION WHEN division_by_zero THEN RETURN -1; WHEN invalid_text_representation THEN RETURN NULL; END $$;
--> CREATE FUNCTION
CREATE TABLE events (id int PRIMARY KEY, title text CHECK (plain(title) <> 'none'), doors text, note text,
  opens timestamp GENERATED ALWAYS AS (moment(doors)) STORED, size text GENERATED ALWAYS AS (band(id)) STORED);
--> CREATE TABLE
CREATE UNIQUE INDEX ON events (plain(title));
--> CREATE INDEX
INSERT INTO events VALUES (-1, 'Opera', '2030-01-01 20:00+02', '0'), (1, 'Jazz', NULL, 'x'), (10, 'Rock', NULL, '4'), (100, 'Folk', NULL, NULL);
--> INSERT 0 4
INSERT INTO events VALUES (2, 'OPERA');
--> ERROR 23505
INSERT INTO events VALUES (2, 'NONE');
--> ERROR 23514
ALTER TABLE events ALTER note TYPE int USING share(note);
--> ALTER TABLE
SELECT id, note, opens, size FROM events;
--> id:int4 | note:int4 | opens:timestamp | size:text
--> -1 | -1 | 2030-01-01 18:00:00 | none
--> 1 | NULL | NULL | few
--> 10 | 25 | NULL | some
--> 100 | NULL | NULL | 100
SELECT id FROM events WHERE plain(title) = 'jazz';
--> id:int4
--> 1
SELECT band(NULL), share('5');
--> band:text | share:int4
--> few | 20
SELECT share('99999999999');
--> ERROR 22003
CREATE FUNCTION sign_of(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN CASE WHEN n > 0 THEN RETURN 1; END CASE; RETURN 0; END';
--> CREATE FUNCTION
SELECT sign_of(-1);
--> ERROR 20000
CREATE FUNCTION narrow(n bigint) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN n; EXCEPTION WHEN OTHERS THEN RETURN 0; END';
--> CREATE FUNCTION
SELECT narrow(99999999999);
--> ERROR 22003
