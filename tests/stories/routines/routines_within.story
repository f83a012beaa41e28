=== routines_within
-- A transition table cannot be written, and hides its namesake.
CREATE TABLE orders (id int PRIMARY KEY, fan int);
--> CREATE TABLE
CREATE TABLE added (id int);
--> CREATE TABLE
CREATE FUNCTION run() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN EXECUTE current_setting('app.write'); RETURN NULL; END$$;
--> CREATE FUNCTION
CREATE TRIGGER run AFTER INSERT ON orders REFERENCING NEW TABLE AS added EXECUTE FUNCTION run();
--> CREATE TRIGGER
SET app.write = 'WITH gone AS (DELETE FROM added RETURNING id) TABLE gone';
--> SET
INSERT INTO orders VALUES (1, 10);
--> ERROR 0A000
SET app.write = 'MERGE INTO added USING orders ON true WHEN MATCHED THEN DELETE';
--> SET
INSERT INTO orders VALUES (1, 10);
--> ERROR 0A000
SET app.write = 'INSERT INTO public.added SELECT id FROM added';
--> SET
INSERT INTO orders VALUES (1, 10), (2, 20);
--> INSERT 0 2
-- A variable is not taken for a column in a new table's query.
DO $$DECLARE fan int; BEGIN CREATE TABLE copied AS SELECT id FROM orders o WHERE o.fan = fan; END$$;
--> ERROR 42702
DO $$DECLARE fan int; BEGIN CREATE MATERIALIZED VIEW copied AS SELECT id FROM orders o WHERE o.fan = fan; END$$;
--> ERROR 42702
DO $$BEGIN CREATE TABLE copied AS SELECT nothing FROM orders; END$$;
--> ERROR 42703
DO $$DECLARE fan int; BEGIN EXECUTE 'CREATE TABLE copied AS SELECT fan FROM orders'; CREATE TABLE more AS SELECT o.fan FROM orders o; ASSERT NOT found; END$$;
--> DO
-- A result is converted where no handler is left.
CREATE DOMAIN positive AS int CHECK (VALUE > 0);
--> CREATE DOMAIN
CREATE FUNCTION zero() RETURNS positive LANGUAGE plpgsql AS $$BEGIN RETURN 0; EXCEPTION WHEN others THEN RETURN 1; END$$;
--> CREATE FUNCTION
SELECT zero();
--> ERROR 23514
CREATE FUNCTION unfit() RETURNS orders LANGUAGE plpgsql AS $$BEGIN RETURN ROW(1); EXCEPTION WHEN others THEN RETURN NULL; END$$;
--> CREATE FUNCTION
SELECT unfit();
--> ERROR 42804
CREATE FUNCTION each_word() RETURNS SETOF int LANGUAGE plpgsql AS $$BEGIN RETURN NEXT 'a'::text; EXCEPTION WHEN others THEN RETURN NEXT -1; END$$;
--> CREATE FUNCTION
SELECT each_word();
--> each_word:int4
--> -1
CREATE FUNCTION rows_of(query text) RETURNS SETOF int LANGUAGE plpgsql AS $$BEGIN RETURN QUERY EXECUTE query; EXCEPTION WHEN others THEN RETURN NEXT -1; END$$;
--> CREATE FUNCTION
SELECT rows_of('SELECT 10 / (3 - i) FROM generate_series(1, 4) i');
--> rows_of:int4
--> -1
--> 10
--> 5
SELECT rows_of('SELECT 10 / (3 - i) FROM generate_series(1, 4) i ORDER BY i');
--> rows_of:int4
--> -1
SELECT rows_of('SELECT 10.0 / (3 - i) FROM generate_series(1, 4) i');
--> rows_of:int4
--> -1
SELECT rows_of('INSERT INTO orders VALUES (1, 10) RETURNING id');
--> rows_of:int4
--> -1
-- A volatile function sees its statement's earlier rows through a stable one, which does not.
CREATE TABLE t (id int PRIMARY KEY, n int);
--> CREATE TABLE
INSERT INTO t VALUES (1, 0), (2, 0), (3, 0);
--> INSERT 0 3
CREATE FUNCTION total() RETURNS bigint LANGUAGE plpgsql AS $$BEGIN RETURN (SELECT sum(n) FROM t); END$$;
--> CREATE FUNCTION
CREATE FUNCTION gained() RETURNS bigint LANGUAGE plpgsql STABLE AS $$DECLARE now bigint := total(); BEGIN RETURN now - (SELECT sum(n) FROM t); END$$;
--> CREATE FUNCTION
CREATE FUNCTION twice_wrapped() RETURNS bigint LANGUAGE sql STABLE RETURN gained();
--> CREATE FUNCTION
UPDATE t SET n = n + twice_wrapped() + 1;
--> UPDATE 3
SELECT n FROM t ORDER BY n;
--> n:int4
--> 1
--> 2
--> 4
INSERT INTO t SELECT id + 10, gained() + 1 FROM t;
--> INSERT 0 3
SELECT n FROM t ORDER BY n;
--> n:int4
--> 1
--> 1
--> 2
--> 2
--> 4
--> 4
-- A stable function's handler undoes none of its callers' rows.
CREATE FUNCTION fails_late() RETURNS int LANGUAGE plpgsql STABLE AS $$BEGIN RETURN total() / 0; EXCEPTION WHEN others THEN RETURN 7; END$$;
--> CREATE FUNCTION
UPDATE t SET n = fails_late();
--> UPDATE 6
SELECT sum(n) FROM t;
--> sum:int8
--> 42
CREATE FUNCTION or_else() RETURNS int LANGUAGE plpgsql STABLE AS $$DECLARE v int; BEGIN SELECT n INTO STRICT v FROM t WHERE n < 0; RETURN v; EXCEPTION WHEN no_data_found THEN RETURN 9; END$$;
--> CREATE FUNCTION
CREATE FUNCTION relayed() RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN or_else(); END$$;
--> CREATE FUNCTION
UPDATE t SET n = relayed();
--> UPDATE 6
SELECT sum(n) FROM t;
--> sum:int8
--> 54
-- A plain SET outlasts the SET clauses around it, even if it gives the session's old value.
CREATE FUNCTION go_home() RETURNS int LANGUAGE plpgsql SET app.tenant = 'none' AS $$BEGIN SET app.Tenant = 'home'; RETURN 1; END$$;
--> CREATE FUNCTION
--[postgres,ordinary]> ERROR 42501
CREATE FUNCTION stay() RETURNS int LANGUAGE plpgsql SET app.tenant = 'none' AS $$BEGIN SET LOCAL app.tenant = 'other'; RETURN 1; END$$;
--> CREATE FUNCTION
--[postgres,ordinary]> ERROR 42501
CREATE FUNCTION around(query text) RETURNS text LANGUAGE plpgsql SET app.tenant = 'around' AS $$BEGIN EXECUTE query; RETURN current_setting('app.tenant'); END$$;
--> CREATE FUNCTION
--[postgres,ordinary]> ERROR 42501
SET app.tenant = 'home';
--> SET
BEGIN;
--> BEGIN
SET LOCAL app.tenant = 'away';
--> SET
SELECT around('SELECT stay()');
--> around:text
--> around
--[postgres,ordinary]> ERROR 42883
SHOW app.tenant;
--> app.tenant:text
--> away
--[postgres,ordinary]> ERROR 25P02
SELECT around('SELECT go_home(), stay()');
--> around:text
--> home
--[postgres,ordinary]> ERROR 25P02
SHOW app.tenant;
--> app.tenant:text
--> home
--[postgres,ordinary]> ERROR 25P02
COMMIT;
--> COMMIT
--[postgres,ordinary]> ROLLBACK
-- An earlier schema hides a function that takes the arguments as the same types, and no other.
CREATE SCHEMA tenant;
--> CREATE SCHEMA
CREATE FUNCTION tenant.fee(a int, b int DEFAULT 0) RETURNS text LANGUAGE sql RETURN 'tenant';
--> CREATE FUNCTION
CREATE FUNCTION public.fee(a int) RETURNS text LANGUAGE sql RETURN 'public';
--> CREATE FUNCTION
CREATE FUNCTION public.fee(a bigint) RETURNS text LANGUAGE sql RETURN 'wide';
--> CREATE FUNCTION
SET search_path = tenant, public;
--> SET
SELECT fee(1), fee(a => 1), fee(1::bigint);
--> fee:text | fee:text | fee:text
--> tenant | tenant | wide
CREATE FUNCTION tenant.fee(a int) RETURNS text LANGUAGE sql RETURN 'rival';
--> CREATE FUNCTION
SELECT fee(1);
--> ERROR 42725
-- A view's column that is cast cannot be written.
CREATE VIEW wide AS SELECT id::int, n::bigint FROM t;
--> CREATE VIEW
UPDATE wide SET n = 1;
--> ERROR 0A000
INSERT INTO wide (id) VALUES (99);
--> INSERT 0 1
DELETE FROM wide WHERE n IS NULL;
--> DELETE 1
