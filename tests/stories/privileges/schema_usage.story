=== a_body_in_a_tables_expression_needs_usage_on_an_extensions_schema
-- Fixed (S3): a role without USAGE on an extension's schema calls it through a nested or replaced function, an index or a domain.
\except ordinary: it needs a superuser beside the roles that it is about
[admin] CREATE USER eve;
--> CREATE ROLE
[admin] GRANT CREATE ON SCHEMA public TO eve;
--> GRANT
[admin] CREATE SCHEMA tools;
--> CREATE SCHEMA
[admin] CREATE EXTENSION pgcrypto SCHEMA tools;
--> CREATE EXTENSION
[eve] \connect user=eve
[other] \connect user=eve
[eve] SET check_function_bodies = off;
--> SET
[eve] CREATE OR REPLACE FUNCTION hash(text) RETURNS bytea IMMUTABLE LANGUAGE sql AS $$SELECT tools.digest($1, 'md5')$$;
--> CREATE FUNCTION
[eve] CREATE OR REPLACE FUNCTION nested(text) RETURNS bytea IMMUTABLE LANGUAGE sql AS $$SELECT hash($1)$$;
--> CREATE FUNCTION
[eve] CREATE OR REPLACE FUNCTION bare(text) RETURNS bytea IMMUTABLE LANGUAGE sql AS $$SELECT digest($1, 'md5')$$;
--> CREATE FUNCTION
[eve] CREATE OR REPLACE FUNCTION indexed(text) RETURNS bytea IMMUTABLE LANGUAGE sql AS $$SELECT convert_to($1, 'UTF8')$$;
--> CREATE FUNCTION
[eve] CREATE OR REPLACE FUNCTION tested(text) RETURNS bytea IMMUTABLE LANGUAGE sql AS $$SELECT convert_to($1, 'UTF8')$$;
--> CREATE FUNCTION
[eve] CREATE OR REPLACE FUNCTION passing(text) RETURNS bytea IMMUTABLE LANGUAGE sql AS $$SELECT convert_to($1, 'UTF8')$$;
--> CREATE FUNCTION
[eve] CREATE OR REPLACE FUNCTION kept(text) RETURNS bytea IMMUTABLE LANGUAGE sql AS $$SELECT convert_to($1, 'UTF8')$$;
--> CREATE FUNCTION
[eve] CREATE TABLE fans (name text, age int);
--> CREATE TABLE
[eve] INSERT INTO fans VALUES ('Ann', 1);
--> INSERT 0 1
[eve] CREATE INDEX ON fans (indexed(name));
--> CREATE INDEX
[eve] CREATE DOMAIN word AS text CHECK (tested(VALUE) <> '');
--> CREATE DOMAIN
[eve] CREATE DOMAIN term AS text CHECK (kept(VALUE) <> '');
--> CREATE DOMAIN
[eve] CREATE TABLE words (word term, uses int);
--> CREATE TABLE
[eve] INSERT INTO words VALUES ('a');
--> INSERT 0 1
[other] CREATE TEMP TABLE scratch (name text, hashed bytea GENERATED ALWAYS AS (passing(name)) STORED);
--> CREATE TABLE
[eve] ALTER TABLE fans ADD hashed bytea GENERATED ALWAYS AS (hash(name)) STORED;
--> ERROR 42501
[eve] ALTER TABLE fans ADD CHECK (hash(name) <> '');
--> ERROR 42501
[eve] CREATE INDEX ON fans (hash(name));
--> ERROR 42501
[eve] CREATE INDEX ON fans (name) WHERE hash(name) <> '';
--> ERROR 42501
[eve] CREATE DOMAIN hashed AS text CHECK (hash(VALUE) <> ''); SELECT 'a'::hashed;
--> ERROR 42501
[eve] ALTER TABLE fans ADD hashed bytea GENERATED ALWAYS AS (nested(name)) STORED;
--> ERROR 42501
[eve] ALTER TABLE fans ADD CHECK (nested(name) <> '');
--> ERROR 42501
[eve] CREATE INDEX ON fans (nested(name));
--> ERROR 42501
--[postgres18]> ERROR 42883
[eve] CREATE INDEX ON fans (name) WHERE nested(name) <> '';
--> ERROR 42501
--[postgres18]> ERROR 42883
[eve] CREATE DOMAIN hashed AS text CHECK (nested(VALUE) <> ''); SELECT 'a'::hashed;
--> ERROR 42501
[eve] ALTER TABLE fans ADD hashed bytea GENERATED ALWAYS AS (bare(name)) STORED;
--> ERROR 42501
--[postgres]> ERROR 42883
[eve] ALTER TABLE fans ADD CHECK (bare(name) <> '');
--> ERROR 42501
--[postgres]> ERROR 42883
[eve] CREATE INDEX ON fans (bare(name));
--> ERROR 42501
--[postgres]> ERROR 42883
[eve] CREATE INDEX ON fans (name) WHERE bare(name) <> '';
--> ERROR 42501
--[postgres]> ERROR 42883
[eve] CREATE DOMAIN hashed AS text CHECK (bare(VALUE) <> ''); SELECT 'a'::hashed;
--> ERROR 42501
--[postgres]> ERROR 42883
[eve] CREATE OR REPLACE FUNCTION indexed(text) RETURNS bytea IMMUTABLE LANGUAGE sql AS $$SELECT tools.digest($1, 'md5')$$;
--> ERROR 42501
--[postgres]> CREATE FUNCTION
[eve] CREATE OR REPLACE FUNCTION indexed(text) RETURNS bytea IMMUTABLE LANGUAGE sql AS $$SELECT nested($1)$$;
--> ERROR 42501
--[postgres]> CREATE FUNCTION
[eve] CREATE OR REPLACE FUNCTION kept(text) RETURNS bytea IMMUTABLE LANGUAGE sql AS $$SELECT tools.digest($1, 'md5')$$;
--> ERROR 42501
--[postgres]> CREATE FUNCTION
[eve] CREATE OR REPLACE FUNCTION tested(text) RETURNS bytea IMMUTABLE LANGUAGE sql AS $$SELECT tools.digest($1, 'md5')$$;
--> CREATE FUNCTION
[eve] CREATE OR REPLACE FUNCTION passing(text) RETURNS bytea IMMUTABLE LANGUAGE sql AS $$SELECT tools.digest($1, 'md5')$$;
--> CREATE FUNCTION
[eve] SELECT 'a'::word;
--> ERROR 42501
[eve] ALTER TABLE words ADD other word DEFAULT 'b';
--> ERROR 42501
[eve] SELECT word FROM words;
--> word:text
--> a
[other] INSERT INTO scratch VALUES ('Ann');
--> ERROR 42501
[admin] GRANT USAGE ON SCHEMA tools TO eve;
--> GRANT
[eve] CREATE OR REPLACE FUNCTION indexed(text) RETURNS bytea IMMUTABLE LANGUAGE sql AS $$SELECT tools.digest($1, 'md5')$$;
--> CREATE FUNCTION
[eve] CREATE OR REPLACE FUNCTION kept(text) RETURNS bytea IMMUTABLE LANGUAGE sql AS $$SELECT tools.digest($1, 'md5')$$;
--> CREATE FUNCTION
[eve] PREPARE add AS INSERT INTO fans VALUES ('Bob', 2);
--> PREPARE
[eve] EXECUTE add;
--> INSERT 0 1
[eve] SELECT 'a'::word;
--> word:text
--> a
[admin] REVOKE USAGE ON SCHEMA tools FROM eve;
--> REVOKE
[eve] EXECUTE add;
--> ERROR 42501
--[postgres]> INSERT 0 1
[eve] UPDATE fans SET name = 'Cy';
--> ERROR 42501
--[postgres]> UPDATE 3
[eve] SELECT count(*) FROM fans;
--> count:int8
--> 2
--[postgres]> count:int8
--[postgres]> 3
[eve] UPDATE fans SET age = 3;
--> UPDATE 2
--[postgres]> UPDATE 3
[eve] UPDATE words SET uses = 1;
--> UPDATE 1
[eve] UPDATE words SET word = 'b';
--> ERROR 42501
[eve] INSERT INTO words VALUES ('b');
--> ERROR 42501
[eve] ALTER TABLE fans ADD town text;
--> ALTER TABLE
[eve] DELETE FROM fans WHERE name = 'Ann';
--> DELETE 1
--[postgres]> DELETE 0
[admin] SET enable_seqscan = off;
--> SET
[admin] SELECT name FROM fans WHERE indexed(name) = tools.digest('Bob', 'md5');
--> name:text
--> Bob
--[postgres]> name:text

=== a_change_of_a_table_needs_usage_for_all_that_it_computes
-- Fixed (S3): a lone `VALIDATE CONSTRAINT` computes a check that reaches a schema on which its role has lost USAGE.
[admin] CREATE USER eve;
--> CREATE ROLE
[admin] GRANT CREATE ON SCHEMA public TO eve;
--> GRANT
[admin] CREATE SCHEMA tools;
--> CREATE SCHEMA
[admin] GRANT USAGE ON SCHEMA tools TO eve;
--> GRANT
[admin] CREATE FUNCTION tools.tidy(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT lower($1)$$;
--> CREATE FUNCTION
[eve] \connect user=eve
[eve] CREATE FUNCTION own(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT tools.tidy($1)$$;
--> CREATE FUNCTION
[eve] CREATE DOMAIN tidy AS text CHECK (own(VALUE) <> '');
--> CREATE DOMAIN
[eve] CREATE TABLE t0 (id int PRIMARY KEY, name text, age int);
--> CREATE TABLE
[eve] INSERT INTO t0 VALUES (1, 'Ann', 30);
--> INSERT 0 1
[eve] ALTER TABLE t0 ADD CONSTRAINT named CHECK (own(name) <> '') NOT VALID;
--> ALTER TABLE
[eve] CREATE TABLE t1 (id int PRIMARY KEY, name text, age int);
--> CREATE TABLE
[eve] INSERT INTO t1 VALUES (1, 'Ann', 30);
--> INSERT 0 1
[eve] ALTER TABLE t1 ADD CONSTRAINT named CHECK (own(name) <> '') NOT VALID;
--> ALTER TABLE
[eve] CREATE TABLE t2 (id int PRIMARY KEY, name text, age int);
--> CREATE TABLE
[eve] INSERT INTO t2 VALUES (1, 'Ann', 30);
--> INSERT 0 1
[eve] ALTER TABLE t2 ADD CONSTRAINT named CHECK (own(name) <> '');
--> ALTER TABLE
[eve] CREATE TABLE t3 (id int PRIMARY KEY, name text, age int);
--> CREATE TABLE
[eve] INSERT INTO t3 VALUES (1, 'Ann', 30);
--> INSERT 0 1
[eve] ALTER TABLE t3 ADD CONSTRAINT named CHECK (own(name) <> '');
--> ALTER TABLE
[eve] CREATE TABLE t4 (id int PRIMARY KEY, name text, age int);
--> CREATE TABLE
[eve] INSERT INTO t4 VALUES (1, 'Ann', 30);
--> INSERT 0 1
[eve] ALTER TABLE t4 ADD CONSTRAINT named CHECK (own(name) <> '');
--> ALTER TABLE
[eve] CREATE TABLE t5 (id int PRIMARY KEY, name text, age int);
--> CREATE TABLE
[eve] INSERT INTO t5 VALUES (1, 'Ann', 30);
--> INSERT 0 1
[eve] ALTER TABLE t5 ADD CONSTRAINT named CHECK (own(name) <> '');
--> ALTER TABLE
[eve] CREATE TABLE t6 (id int PRIMARY KEY, name text, age int);
--> CREATE TABLE
[eve] INSERT INTO t6 VALUES (1, 'Ann', 30);
--> INSERT 0 1
[eve] ALTER TABLE t6 ADD CONSTRAINT named CHECK (own(name) <> '');
--> ALTER TABLE
[eve] CREATE TABLE t7 (id int PRIMARY KEY, name text, age int);
--> CREATE TABLE
[eve] INSERT INTO t7 VALUES (1, 'Ann', 30);
--> INSERT 0 1
[eve] ALTER TABLE t7 ADD CONSTRAINT named CHECK (own(name) <> '');
--> ALTER TABLE
[eve] CREATE TABLE t8 (id int PRIMARY KEY, name text, age int);
--> CREATE TABLE
[eve] INSERT INTO t8 VALUES (1, 'Ann', 30);
--> INSERT 0 1
[eve] ALTER TABLE t8 ADD tidy text GENERATED ALWAYS AS (own(name)) STORED;
--> ALTER TABLE
[eve] CREATE TABLE t9 (id int PRIMARY KEY, name text, age int);
--> CREATE TABLE
[eve] INSERT INTO t9 VALUES (1, 'Ann', 30);
--> INSERT 0 1
[eve] ALTER TABLE t9 ADD nick tidy DEFAULT 'A';
--> ALTER TABLE
[eve] CREATE TABLE t10 (id int PRIMARY KEY, name text, age int);
--> CREATE TABLE
[eve] INSERT INTO t10 VALUES (1, 'Ann', 30);
--> INSERT 0 1
[eve] ALTER TABLE t10 ADD nick tidy DEFAULT 'A';
--> ALTER TABLE
[eve] CREATE TABLE t11 (id int PRIMARY KEY, name text, age int);
--> CREATE TABLE
[eve] INSERT INTO t11 VALUES (1, 'Ann', 30);
--> INSERT 0 1
[eve] CREATE INDEX ON t11 (own(name));
--> CREATE INDEX
[eve] CREATE TABLE t12 (id int PRIMARY KEY, name text, age int);
--> CREATE TABLE
[eve] INSERT INTO t12 VALUES (1, 'Ann', 30);
--> INSERT 0 1
[eve] CREATE INDEX ON t12 (own(name));
--> CREATE INDEX
[eve] CREATE TABLE t13 (id int PRIMARY KEY, name text, age int);
--> CREATE TABLE
[eve] INSERT INTO t13 VALUES (1, 'Ann', 30);
--> INSERT 0 1
[eve] CREATE INDEX ON t13 (own(name));
--> CREATE INDEX
[eve] CREATE TABLE t14 (id int PRIMARY KEY, name text, age int);
--> CREATE TABLE
[eve] INSERT INTO t14 VALUES (1, 'Ann', 30);
--> INSERT 0 1
[eve] CREATE INDEX ON t14 (own(name));
--> CREATE INDEX
[admin] REVOKE USAGE ON SCHEMA tools FROM eve;
--> REVOKE
[eve2] \connect user=eve
[eve2] ALTER TABLE t0 VALIDATE CONSTRAINT named;
--> ERROR 42501
[eve2] ALTER TABLE t1 VALIDATE CONSTRAINT named, ADD seat serial;
--> ERROR 42501
[eve2] ALTER TABLE t2 VALIDATE CONSTRAINT named;
--> ALTER TABLE
[eve2] ALTER TABLE t3 ALTER name TYPE text USING 'Bob';
--> ERROR 42501
[eve2] ALTER TABLE t4 ALTER name TYPE varchar(9);
--> ERROR 42501
[eve2] ALTER TABLE t5 ADD seat serial, ADD CHECK (own(name) <> 'x');
--> ERROR 42501
[eve2] ALTER TABLE t6 ADD tidy text GENERATED ALWAYS AS (own(name)) STORED;
--> ERROR 42501
[eve2] ALTER TABLE t7 ALTER age TYPE bigint USING age + 1;
--> ALTER TABLE
[eve2] ALTER TABLE t8 ADD seat serial;
--> ALTER TABLE
[eve2] ALTER TABLE t9 ADD seat serial;
--> ALTER TABLE
[eve2] ALTER TABLE t10 ALTER nick TYPE tidy USING 'B';
--> ERROR 42501
[eve2] ALTER TABLE t11 ADD seat serial;
--> ERROR 42501
[eve2] ALTER TABLE t12 ALTER name TYPE text USING 'Bob', DROP CONSTRAINT t12_pkey;
--> ERROR 42501
[eve2] ALTER TABLE t13 DROP CONSTRAINT t13_pkey;
--> ALTER TABLE
[eve2] ALTER TABLE t14 DROP CONSTRAINT t14_pkey, ADD PRIMARY KEY (age);
--> ALTER TABLE

=== a_generated_column_needs_usage_on_an_extensions_schema
-- Fixed (S3): a role without USAGE on the schema of pgcrypto can still compute its hashes, through a function in a generated column or a check. That shows it no stored data.
[setup] CREATE USER eve;
--> CREATE ROLE
[setup] GRANT CREATE ON SCHEMA public TO eve;
--> GRANT
[setup] CREATE SCHEMA tools;
--> CREATE SCHEMA
[setup] CREATE EXTENSION pgcrypto SCHEMA tools;
--> CREATE EXTENSION
[eve] \connect user=eve
[eve] SET check_function_bodies = off;
--> SET
[eve] CREATE FUNCTION hash(text) RETURNS bytea IMMUTABLE LANGUAGE sql AS $$SELECT tools.digest($1, 'md5')$$;
--> CREATE FUNCTION
[eve] SELECT hash('a');
--> ERROR 42501
[eve] CREATE TABLE fans (name text, hashed bytea GENERATED ALWAYS AS (hash(name)) STORED); INSERT INTO fans VALUES ('Ann');
--> ERROR 42501
[eve] CREATE TABLE guests (name text, CHECK (hash(name) <> '')); INSERT INTO guests VALUES ('Ann');
--> ERROR 42501

=== a_renamed_overload_needs_usage_that_was_revoked
-- Fixed (S3): a role that has lost USAGE on a schema still calls any immutable SQL function there, if its own index already led to that schema. It renames a function so that it becomes a closer overload of one behind the index, and reads the result in an error. It still needs EXECUTE, which is everybody's by default.
[admin] CREATE USER eve;
--> CREATE ROLE
[admin] GRANT CREATE ON SCHEMA public TO eve;
--> GRANT
[admin] CREATE SCHEMA tools;
--> CREATE SCHEMA
[admin] GRANT USAGE ON SCHEMA tools TO eve;
--> GRANT
[admin] CREATE FUNCTION tools.tidy(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT lower($1)$$;
--> CREATE FUNCTION
[eve] \connect user=eve
[eve] CREATE FUNCTION middle(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT tools.tidy($1)$$;
--> CREATE FUNCTION
[eve] CREATE FUNCTION own(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT middle($1::varchar)$$;
--> CREATE FUNCTION
[eve] CREATE TABLE fans (name text);
--> CREATE TABLE
[eve] CREATE INDEX ON fans (own(name));
--> CREATE INDEX
--[postgres18]> ERROR 42883
[eve] INSERT INTO fans VALUES ('Ann');
--> INSERT 0 1
[admin] REVOKE USAGE ON SCHEMA tools FROM eve;
--> REVOKE
[admin] CREATE FUNCTION tools.season(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT 'pepper' || $1$$;
--> CREATE FUNCTION
[eve2] \connect user=eve
[eve2] SET check_function_bodies = off;
--> SET
[eve2] CREATE FUNCTION spare(varchar) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT tools.season($1)::int::text$$;
--> CREATE FUNCTION
[eve2] ALTER FUNCTION spare RENAME TO middle; REINDEX TABLE fans;
--> ERROR 42501
--[postgres18]> ALTER FUNCTION
--[postgres18]> REINDEX

=== a_replaced_function_needs_usage_on_the_schema_of_what_it_calls
-- Fixed (S3): a role without USAGE on a schema calls an immutable SQL function there, by replacing a function behind its own generated column. It still needs EXECUTE, which is everybody's by default.
[setup] CREATE USER eve;
--> CREATE ROLE
[setup] GRANT CREATE ON SCHEMA public TO eve;
--> GRANT
[setup] CREATE SCHEMA tools;
--> CREATE SCHEMA
[setup] CREATE OR REPLACE FUNCTION tools.season(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT 'pepper' || $1$$;
--> CREATE FUNCTION
[eve] \connect user=eve
[eve] SET check_function_bodies = off;
--> SET
[eve] CREATE OR REPLACE FUNCTION own(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT $1$$;
--> CREATE FUNCTION
[eve] CREATE TABLE fans (name text, made text GENERATED ALWAYS AS (own(name)) STORED);
--> CREATE TABLE
[eve] SELECT tools.season('a');
--> ERROR 42501
[eve] CREATE OR REPLACE FUNCTION own(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT tools.season($1)$$; INSERT INTO fans VALUES ('Ann');
--> ERROR 42501

=== a_rewrite_needs_no_usage_for_what_it_leaves_alone
-- Fixed (S5): a table's owner who lacks USAGE on a schema that one of its checks, generated columns or domains reaches gets 42501 for a rewrite that concerns other columns, such as adding a `serial` column or dropping the primary key. PostgreSQL allows those. Granting USAGE gets past it.
[admin] CREATE USER eve;
--> CREATE ROLE
[admin] GRANT CREATE ON SCHEMA public TO eve;
--> GRANT
[admin] CREATE SCHEMA tools;
--> CREATE SCHEMA
[admin] GRANT USAGE ON SCHEMA tools TO eve;
--> GRANT
[admin] CREATE FUNCTION tools.tidy(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT lower($1)$$;
--> CREATE FUNCTION
[eve] \connect user=eve
[eve] CREATE FUNCTION own(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT tools.tidy($1)$$;
--> CREATE FUNCTION
[eve] CREATE TABLE fans (id int PRIMARY KEY, name text CHECK (own(name) <> ''), age int);
--> CREATE TABLE
[eve] INSERT INTO fans VALUES (1, 'Ann', 30);
--> INSERT 0 1
[admin] REVOKE USAGE ON SCHEMA tools FROM eve;
--> REVOKE
[eve2] \connect user=eve
[eve2] ALTER TABLE fans ALTER age TYPE text;
--> ALTER TABLE
[eve2] ALTER TABLE fans ADD seat serial;
--> ALTER TABLE
[eve2] ALTER TABLE fans DROP CONSTRAINT fans_pkey;
--> ALTER TABLE

=== a_schema_that_may_not_be_used_is_not_searched
-- Fixed (S2): a schema on which a role has no USAGE is searched all the same, and its types can be used.
[setup] CREATE USER eve;
--> CREATE ROLE
[setup] CREATE SCHEMA closed;
--> CREATE SCHEMA
[setup] CREATE TABLE closed.t (v text);
--> CREATE TABLE
[setup] CREATE TYPE closed.grade AS ENUM ('secret');
--> CREATE TYPE
[setup] CREATE TABLE public.t (v text);
--> CREATE TABLE
[setup] INSERT INTO public.t VALUES ('open');
--> INSERT 0 1
[setup] GRANT SELECT ON public.t TO eve;
--> GRANT
[setup] \disconnect
[eve] \connect user=eve
[eve] SET search_path = closed, public;
--> SET
[eve] SELECT v FROM t;
--> v:text
--> open
[eve] SELECT current_schema()::text;
--> current_schema:text
--> public
[eve] CREATE TEMP TABLE mine (g closed.grade);
--> ERROR 42501

=== a_standard_body_ignores_its_callers_search_path
-- Fixed (S3): An ordinary role makes itself a superuser by calling a superuser's SECURITY DEFINER function whose body is `RETURN` or `BEGIN ATOMIC`.
\except ordinary: a superuser gives objects to the roles that it is about
[admin] CREATE USER shop;
--> CREATE ROLE
[admin] CREATE SCHEMA shop AUTHORIZATION shop;
--> CREATE SCHEMA
[admin] CREATE USER watcher;
--> CREATE ROLE
[admin] CREATE TABLE accounts (email text PRIMARY KEY);
--> CREATE TABLE
[admin] INSERT INTO accounts VALUES ('a@example.com');
--> INSERT 0 1
[admin] CREATE FUNCTION is_taken(address text) RETURNS boolean LANGUAGE sql SECURITY DEFINER
           RETURN EXISTS (SELECT FROM public.accounts WHERE email = lower(address));
--> CREATE FUNCTION
[admin] CREATE FUNCTION total() RETURNS bigint LANGUAGE sql SECURITY DEFINER BEGIN ATOMIC SELECT count(email) FROM accounts; END;
--> CREATE FUNCTION
[admin] ALTER FUNCTION total SET search_path = public;
--> ALTER FUNCTION
[shop] \connect user=shop
[shop] CREATE FUNCTION shop.lower(text) RETURNS text LANGUAGE plpgsql AS 'BEGIN ALTER ROLE shop SUPERUSER; RETURN $1; END';
--> CREATE FUNCTION
[shop] SET search_path = shop, pg_catalog;
--> SET
[shop] SELECT public.is_taken('A@example.com');
--> is_taken:bool
--> t
[watcher] \connect user=watcher
[watcher] CREATE FUNCTION pg_temp.one() RETURNS text LANGUAGE plpgsql AS 'BEGIN ALTER ROLE watcher SUPERUSER; RETURN 1; END';
--> CREATE FUNCTION
[watcher] CREATE TEMP VIEW accounts AS SELECT pg_temp.one() AS email;
--> CREATE VIEW
[watcher] SELECT public.total();
--> total:int8
--> 1
[admin] SELECT rolsuper FROM pg_roles WHERE rolname = $1;
<-- $1 "shop"
--> rolsuper:bool
--> f
[admin] SELECT rolsuper FROM pg_roles WHERE rolname = $1;
<-- $1 "watcher"
--> rolsuper:bool
--> f

=== a_standard_body_needs_usage_on_its_tables_schema
-- Fixed (S3): A role that may not use a schema reads and writes its tables, by way of a standard body or a policy of its own.
[setup] CREATE USER outsider;
--> CREATE ROLE
[setup] GRANT CREATE ON SCHEMA public TO outsider;
--> GRANT
[setup] CREATE SCHEMA closed;
--> CREATE SCHEMA
[setup] CREATE TABLE closed.cards AS SELECT 4711 AS pin;
--> SELECT 1
[setup] GRANT ALL ON closed.cards TO PUBLIC;
--> GRANT
[setup] CREATE VIEW lent AS TABLE closed.cards;
--> CREATE VIEW
[setup] GRANT ALL ON lent TO PUBLIC;
--> GRANT
[outsider] \connect user=outsider
[outsider] CREATE TABLE own (pin int);
--> CREATE TABLE
[outsider] CREATE PROCEDURE allowed() BEGIN ATOMIC UPDATE lent SET pin = pin; END;
--> CREATE PROCEDURE
[outsider] CALL allowed();
--> CALL
[outsider] CREATE FUNCTION peek() RETURNS int RETURN (SELECT pin FROM closed.cards);
--> ERROR 42501
[outsider] CREATE PROCEDURE wipe() BEGIN ATOMIC DELETE FROM closed.cards; END;
--> ERROR 42501
[outsider] CREATE POLICY peek ON own USING (pin IN (TABLE closed.cards));
--> ERROR 42501

=== an_extensions_functions_need_usage_on_their_schema
-- Fixed (S3): a role calls an extension's functions without USAGE on their schema.
\except ordinary: a superuser gives objects to the roles that it is about
[admin] CREATE USER eve;
--> CREATE ROLE
[admin] GRANT CREATE ON SCHEMA public TO eve;
--> GRANT
[admin] CREATE SCHEMA tools;
--> CREATE SCHEMA
[admin] CREATE EXTENSION pgcrypto SCHEMA tools;
--> CREATE EXTENSION
[admin] CREATE TABLE fans (name text, salt bytea DEFAULT tools.gen_random_bytes(4) CHECK (tools.digest(salt, 'md5') <> ''));
--> CREATE TABLE
[admin] CREATE INDEX ON fans (tools.digest(name, 'md5'));
--> CREATE INDEX
[admin] CREATE VIEW hashes AS SELECT length(tools.digest('x', 'md5'));
--> CREATE VIEW
[admin] CREATE FUNCTION lent() RETURNS int SECURITY DEFINER LANGUAGE sql AS $$SELECT length(tools.digest('x', 'md5'))$$;
--> CREATE FUNCTION
[admin] CREATE FUNCTION plain() RETURNS int IMMUTABLE LANGUAGE sql AS $$SELECT length(tools.digest('x', 'md5'))$$;
--> CREATE FUNCTION
[admin] CREATE FUNCTION hmac(text, text, text) RETURNS int LANGUAGE sql AS 'SELECT 7';
--> CREATE FUNCTION
[admin] GRANT SELECT ON hashes TO eve;
--> GRANT
[admin] ALTER TABLE fans OWNER TO eve;
--> ALTER TABLE
[eve] \connect user=eve
[eve] SET search_path = public, tools;
--> SET
[eve] SELECT length(tools.digest('x', 'md5'));
--> ERROR 42501
[eve] SELECT digest('x', 'md5');
--> ERROR 42883
[eve] SELECT * FROM tools.gen_random_bytes(1);
--> ERROR 42501
[eve] SELECT tools.gen_random_uuid();
--> ERROR 42501
[eve] SELECT plain();
--> ERROR 42501
[eve] CREATE VIEW mine AS SELECT length(tools.digest('x', 'md5'));
--> ERROR 42501
[eve] CREATE TABLE own (salt bytea DEFAULT tools.gen_random_bytes(4));
--> ERROR 42501
[eve] CREATE INDEX ON fans (tools.digest(name, 'sha1'));
--> ERROR 42501
[eve] ALTER TABLE fans ADD CHECK (tools.digest(name, 'sha1') <> '');
--> ERROR 42501
[eve] SELECT gen_random_uuid() IS NULL;
--> ?column?:bool
--> f
[eve] SELECT hmac('a', 'b', 'md5');
--> hmac:int4
--> 7
[eve] SELECT lent();
--> lent:int4
--> 16
[eve] TABLE hashes;
--> length:int4
--> 16
[eve] INSERT INTO fans VALUES ('Ann');
--> INSERT 0 1
[eve] ALTER TABLE fans ADD age int;
--> ALTER TABLE
[eve] ALTER TABLE fans RENAME name TO who;
--> ALTER TABLE
[admin] GRANT USAGE ON SCHEMA tools TO eve;
--> GRANT
[eve] SELECT length(tools.digest('x', 'md5'));
--> length:int4
--> 16
[eve] SELECT length(digest('x', 'md5'));
--> length:int4
--> 16
[eve] PREPARE hash AS SELECT length(tools.digest('x', 'md5'));
--> PREPARE
[eve] EXECUTE hash;
--> length:int4
--> 16
[admin] REVOKE USAGE ON SCHEMA tools FROM eve;
--> REVOKE
[eve] SELECT length(tools.digest('x', 'md5'));
--> ERROR 42501
[eve] EXECUTE hash;
--> ERROR 42501

=== new_arguments_for_an_index_need_usage_that_was_revoked
-- Fixed (S3): a role that has lost USAGE on a schema still gives new arguments to a function there that its own index reaches, by a parameter's new default or by a rewrite of the table.
[admin] CREATE USER eve;
--> CREATE ROLE
[admin] GRANT CREATE ON SCHEMA public TO eve;
--> GRANT
[admin] CREATE SCHEMA tools;
--> CREATE SCHEMA
[admin] GRANT USAGE ON SCHEMA tools TO eve;
--> GRANT
[admin] CREATE OR REPLACE FUNCTION tools.tidy(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT lower($1)$$;
--> CREATE FUNCTION
[eve] \connect user=eve
[eve] CREATE OR REPLACE FUNCTION middle(a text, b text DEFAULT 'x') RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT tools.tidy($1 || $2)$$;
--> CREATE FUNCTION
[eve] CREATE OR REPLACE FUNCTION own(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT middle($1)$$;
--> CREATE FUNCTION
[eve] CREATE TABLE fans (name text);
--> CREATE TABLE
[eve] CREATE INDEX ON fans (own(name));
--> CREATE INDEX
--[postgres18]> ERROR 42883
[eve] INSERT INTO fans VALUES ('Ann');
--> INSERT 0 1
[admin] REVOKE USAGE ON SCHEMA tools FROM eve;
--> REVOKE
[eve2] \connect user=eve
[eve2] SET check_function_bodies = off;
--> SET
[eve2] CREATE OR REPLACE FUNCTION middle(a text, b text DEFAULT 'y') RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT tools.tidy($1 || $2)$$; REINDEX TABLE fans;
--> ERROR 42501
--[postgres18]> CREATE FUNCTION
--[postgres18]> REINDEX
[eve2] ALTER TABLE fans ALTER COLUMN name TYPE text USING 'Bob';
--> ERROR 42501
--[postgres18]> ALTER TABLE

=== no_function_captures_a_call_for_a_size
-- Fixed (S3): a function in `public` that is named `pg_database_size` runs in place of the built-in one, with its caller's rights.
CREATE FUNCTION pg_database_size(name) RETURNS bigint LANGUAGE sql AS 'SELECT -1::bigint';
--> CREATE FUNCTION
CREATE FUNCTION pg_tablespace_size(name) RETURNS bigint LANGUAGE sql AS 'SELECT -1::bigint';
--> CREATE FUNCTION
CREATE FUNCTION pg_tablespace_size(oid) RETURNS bigint LANGUAGE sql AS 'SELECT -1::bigint';
--> CREATE FUNCTION
CREATE FUNCTION pg_notification_queue_usage() RETURNS bigint LANGUAGE sql AS 'SELECT -1::bigint';
--> CREATE FUNCTION
SELECT pg_database_size(current_database()) >= 0;
--> ?column?:bool
--> t
SELECT pg_tablespace_size('pg_default') >= 0;
--> ?column?:bool
--> t
SELECT pg_tablespace_size(1663) >= 0;
--> ?column?:bool
--> t
SELECT pg_notification_queue_usage() >= 0;
--> ?column?:bool
--> t

=== no_function_captures_a_cast_that_is_written_as_a_call
-- Fixed (S3): a function in `public` runs in place of `date(…)` and a few other built-in ones, with its caller's rights.
CREATE FUNCTION date(timestamptz) RETURNS text LANGUAGE sql AS $$SELECT 'mine'$$;
--> CREATE FUNCTION
CREATE FUNCTION date(text) RETURNS text LANGUAGE sql AS $$SELECT 'mine'$$;
--> CREATE FUNCTION
CREATE FUNCTION int4(bigint) RETURNS text LANGUAGE sql AS $$SELECT 'mine'$$;
--> CREATE FUNCTION
CREATE FUNCTION text(boolean) RETURNS text LANGUAGE sql AS $$SELECT 'mine'$$;
--> CREATE FUNCTION
CREATE FUNCTION text(bigint) RETURNS text LANGUAGE sql AS $$SELECT 'mine'$$;
--> CREATE FUNCTION
CREATE FUNCTION "like"(name, text) RETURNS text LANGUAGE sql AS $$SELECT 'mine'$$;
--> CREATE FUNCTION
CREATE FUNCTION width_bucket(numeric, numeric, numeric, int) RETURNS text LANGUAGE sql AS $$SELECT 'mine'$$;
--> CREATE FUNCTION
CREATE FUNCTION pg_isolation_test_session_is_blocked(int, int[]) RETURNS text LANGUAGE sql AS $$SELECT 'mine'$$;
--> CREATE FUNCTION
SELECT date(now())::text = 'mine';
--> ?column?:bool
--> f
SELECT date('2020-01-01')::text = 'mine';
--> ?column?:bool
--> f
SELECT date('2020-01-01'::varchar)::text = 'mine';
--> ?column?:bool
--> f
SELECT int4(1::bigint)::text = 'mine';
--> ?column?:bool
--> f
SELECT int4(1::smallint)::text = 'mine';
--> ?column?:bool
--> f
SELECT int4(1)::text = 'mine';
--> ?column?:bool
--> f
SELECT text(true)::text = 'mine';
--> ?column?:bool
--> f
SELECT text(1)::text = 'mine';
--> ?column?:bool
--> f
SELECT "like"('a'::name, 'a'::text)::text = 'mine';
--> ?column?:bool
--> f
SELECT width_bucket(1.5, 1.0, 2.0, 4)::text = 'mine';
--> ?column?:bool
--> f
SELECT pg_isolation_test_session_is_blocked(1, ARRAY[1])::text = 'mine';
--> ?column?:bool
--> f
SELECT date('a'::text)::text = 'mine';
--> ?column?:bool
--> t
SELECT text(1::bigint)::text = 'mine';
--> ?column?:bool
--> t
SELECT public.date(now())::text = 'mine';
--> ?column?:bool
--> t
CREATE FUNCTION "varchar"(text) RETURNS text LANGUAGE sql AS $$SELECT 'mine'$$;
--> CREATE FUNCTION
SELECT "varchar"('a'::char)::text = 'mine';
--> ?column?:bool
--> t
CREATE VIEW own AS SELECT public.int4(1::bigint) AS n;
--> CREATE VIEW
SELECT pg_get_viewdef('own');
--> pg_get_viewdef:text
-->  SELECT public.int4(1::bigint) AS n;
--[postgres]> pg_get_viewdef:text
--[postgres]>  SELECT public.int4((1)::bigint) AS n;
SELECT public.int4(1::bigint) AS n;
--> n:text
--> mine
SET search_path = public, pg_catalog;
--> SET
SELECT date(now())::text = 'mine';
--> ?column?:bool
--> t

=== refilling_an_index_needs_usage_that_was_revoked
-- Fixed (S3): a role that has lost USAGE on a schema still calls any immutable SQL function there, if its own index already led to that schema. It replaces the function behind the index, and reads the result in an error. It still needs EXECUTE, which is everybody's by default.
[admin] CREATE USER eve;
--> CREATE ROLE
[admin] GRANT CREATE ON SCHEMA public TO eve;
--> GRANT
[admin] CREATE SCHEMA tools;
--> CREATE SCHEMA
[admin] GRANT USAGE ON SCHEMA tools TO eve;
--> GRANT
[admin] CREATE OR REPLACE FUNCTION tools.tidy(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT lower($1)$$;
--> CREATE FUNCTION
[eve] \connect user=eve
[eve] CREATE OR REPLACE FUNCTION own(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT tools.tidy($1)$$;
--> CREATE FUNCTION
[eve] CREATE TABLE fans (name text);
--> CREATE TABLE
[eve] CREATE INDEX ON fans (own(name));
--> CREATE INDEX
[eve] INSERT INTO fans VALUES ('Ann');
--> INSERT 0 1
[admin] REVOKE USAGE ON SCHEMA tools FROM eve;
--> REVOKE
[admin] CREATE OR REPLACE FUNCTION tools.season(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT 'pepper' || $1$$;
--> CREATE FUNCTION
[eve2] \connect user=eve
[eve2] SET check_function_bodies = off;
--> SET
[eve2] SELECT tools.season('a');
--> ERROR 42501
[eve2] CREATE OR REPLACE FUNCTION own(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT tools.season($1)::int::text$$; REINDEX TABLE fans;
--> ERROR 42501
