=== a_column_called_system_user_can_be_read
-- Fixed (S5): A column or a variable called `system_user` can be made, but reading it fails with 42883.
CREATE TABLE accounts ("system_user" text);
--> CREATE TABLE
INSERT INTO accounts VALUES ('ann');
--> INSERT 0 1
SELECT system_user FROM accounts;
--> system_user:text
--> ann
--[postgres18]> system_user:text
--[postgres18]> NULL

=== a_column_named_with_its_schema_is_of_that_schemas_table
-- Fixed (S1): the schema in `schema.table.column` is ignored, so a DELETE or UPDATE that compares two tables of one name hits every row.
CREATE SCHEMA live;
--> CREATE SCHEMA
CREATE SCHEMA archive;
--> CREATE SCHEMA
CREATE TABLE live.orders (id int PRIMARY KEY, total int);
--> CREATE TABLE
CREATE TABLE archive.orders (id int PRIMARY KEY, total int);
--> CREATE TABLE
INSERT INTO live.orders VALUES (1, 10), (2, 20), (3, 30);
--> INSERT 0 3
INSERT INTO archive.orders VALUES (1, 10);
--> INSERT 0 1
SELECT id FROM live.orders WHERE NOT EXISTS (SELECT 1 FROM archive.orders WHERE archive.orders.id = live.orders.id) ORDER BY id;
--> id:int4
--> 2
--> 3
SELECT nowhere.orders.id FROM live.orders;
--> ERROR 42P01
DELETE FROM live.orders WHERE EXISTS (SELECT 1 FROM archive.orders WHERE archive.orders.id = live.orders.id);
--> DELETE 1
SELECT count(*) FROM live.orders WHERE id > 1;
--> count:int8
--> 2

=== a_function_with_a_default_hides_one_in_a_later_schema
-- Fixed (S5): A call gets 42725, "not unique", if a function with a default or a VARIADIC parameter also fits in another schema of the search path.
CREATE SCHEMA tenant;
--> CREATE SCHEMA
SET search_path = tenant, public;
--> SET
DROP FUNCTION IF EXISTS tenant.fee, public.fee;
--> DROP FUNCTION
CREATE FUNCTION tenant.fee(int) RETURNS text LANGUAGE sql AS $$ SELECT 'tenant' $$;
--> CREATE FUNCTION
CREATE FUNCTION public.fee(int) RETURNS text LANGUAGE sql AS $$ SELECT 'public' $$;
--> CREATE FUNCTION
SELECT fee(1);
--> fee:text
--> tenant
DROP FUNCTION IF EXISTS tenant.fee, public.fee;
--> DROP FUNCTION
CREATE FUNCTION tenant.fee(int, int DEFAULT 0) RETURNS text LANGUAGE sql AS $$ SELECT 'tenant' $$;
--> CREATE FUNCTION
CREATE FUNCTION public.fee(int) RETURNS text LANGUAGE sql AS $$ SELECT 'public' $$;
--> CREATE FUNCTION
SELECT fee(1);
--> fee:text
--> tenant
DROP FUNCTION IF EXISTS tenant.fee, public.fee;
--> DROP FUNCTION
CREATE FUNCTION tenant.fee(int) RETURNS text LANGUAGE sql AS $$ SELECT 'tenant' $$;
--> CREATE FUNCTION
CREATE FUNCTION public.fee(int, int DEFAULT 0) RETURNS text LANGUAGE sql AS $$ SELECT 'public' $$;
--> CREATE FUNCTION
SELECT fee(1);
--> fee:text
--> tenant
DROP FUNCTION IF EXISTS tenant.fee, public.fee;
--> DROP FUNCTION
CREATE FUNCTION tenant.fee(VARIADIC int[]) RETURNS text LANGUAGE sql AS $$ SELECT 'tenant' $$;
--> CREATE FUNCTION
CREATE FUNCTION public.fee(int) RETURNS text LANGUAGE sql AS $$ SELECT 'public' $$;
--> CREATE FUNCTION
SELECT fee(1);
--> fee:text
--> tenant

=== a_long_name_in_a_search_path_finds_its_schema
-- Fixed (S2): a schema's name of more than 63 bytes is cut short by CREATE SCHEMA but not within a search path given as a string, so a tenant silently uses the tables of `public`.
CREATE SCHEMA tenant_0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef;
--> CREATE SCHEMA
CREATE TABLE tenant_0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef.notes AS SELECT 'the tenant''s' AS whose;
--> SELECT 1
CREATE TABLE public.notes AS SELECT 'shared' AS whose;
--> SELECT 1
SELECT set_config('search_path', $1, false);
<-- $1 "tenant_0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef, public"
--> set_config:text
--> tenant_0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef, public
SELECT whose FROM notes;
--> whose:text
--> the tenant's

=== a_search_path_can_put_pg_catalog_last
-- Fixed (S2): a function in a schema that the search path lists before pg_catalog loses to the built-in of the same signature.
CREATE SCHEMA override;
--> CREATE SCHEMA
CREATE FUNCTION override.now() RETURNS timestamptz LANGUAGE sql AS $$SELECT timestamptz '2001-06-01'$$;
--> CREATE FUNCTION
SET search_path = override, pg_catalog, public;
--> SET
SELECT extract(year FROM now())::int;
--> extract:int4
--> 2001

=== an_extension_does_not_hide_a_users_function_before_it
-- Fixed (S2): Once an extension is installed, its function is called in place of a user's with the same signature, even if the user's schema comes first on the search path. In the same schema, `CREATE EXTENSION` succeeds and takes the name over, where PostgreSQL fails with 42723.
CREATE SCHEMA shop;
--> CREATE SCHEMA
SET search_path = shop, public;
--> SET
CREATE FUNCTION shop.unaccent(text) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT replace($1, 'ä', 'ae') $$;
--> CREATE FUNCTION
CREATE FUNCTION public.similarity(text, text) RETURNS real LANGUAGE sql IMMUTABLE AS 'SELECT 0.25::real';
--> CREATE FUNCTION
CREATE EXTENSION unaccent SCHEMA public;
--> CREATE EXTENSION
CREATE EXTENSION pg_trgm SCHEMA public;
--> CREATE EXTENSION
--[postgres]> ERROR 42723
SELECT unaccent('Bär');
--> unaccent:text
--> Baer
SELECT similarity('a', 'a');
--> similarity:float4
--> 0.25

=== an_extensions_functions_are_found_by_the_search_path
-- Fixed (S5): the bare name of an extension's function is found even if its schema is not in the search path. PostgreSQL fails with 42883.
CREATE SCHEMA tools;
--> CREATE SCHEMA
CREATE EXTENSION pgcrypto SCHEMA tools;
--> CREATE EXTENSION
SELECT length(digest('a', 'md5'));
--> ERROR 42883
