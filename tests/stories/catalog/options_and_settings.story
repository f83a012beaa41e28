=== a_misspelt_setting_of_ledgerlines_is_rejected
-- Fixed (S5): a misspelt `ledgerline.` setting is accepted without a word, so the database silently keeps snapshot isolation.
ALTER DATABASE story SET ledgerline.read_commited = 'postgresql';
--> ERROR 42602
--[postgres]> ALTER DATABASE
--[postgres,ordinary]> ERROR 42501

=== a_temporary_table_cannot_be_made_logged
-- Fixed (S5): `SET LOGGED` succeeds on a temporary table, which still ends with its session.
CREATE TEMPORARY TABLE passing (id int);
--> CREATE TABLE
CREATE TABLE lasting (id int);
--> CREATE TABLE
ALTER TABLE passing SET UNLOGGED;
--> ERROR 42P16
ALTER TABLE passing SET LOGGED;
--> ERROR 42P16
ALTER TABLE lasting SET UNLOGGED;
--> ALTER TABLE
ALTER TABLE lasting SET LOGGED;
--> ALTER TABLE

=== every_setting_of_the_planner_is_accepted
-- Fixed (S5): Seven of PostgreSQL 15's planner settings are refused with 0A000, among them `constraint_exclusion`. No answer is wrong.
SET enable_seqscan = off;
--> SET
SET constraint_exclusion = on;
--> SET
SET recursive_worktable_factor = 2;
--> SET
SET geqo_effort = 3;
--> SET
SET geqo_generations = 10;
--> SET
SET geqo_pool_size = 100;
--> SET
SET geqo_seed = 0.5;
--> SET
SET geqo_selection_bias = 1.5;
--> SET

=== every_spelling_of_a_storage_parameter_is_accepted
-- Fixed (S5): a storage parameter that PostgreSQL takes is rejected: an integer in base 8 or 16, and a key's `vacuum_cleanup_index_scale_factor`.
CREATE TABLE t (id int);
--> CREATE TABLE
ALTER TABLE t SET (fillfactor = '0x50');
--> ALTER TABLE
ALTER TABLE t SET (fillfactor = '0120');
--> ALTER TABLE
ALTER TABLE t SET (autovacuum_vacuum_threshold = 0);
--> ALTER TABLE
ALTER TABLE t ADD PRIMARY KEY (id) WITH (vacuum_cleanup_index_scale_factor = 0.1);
--> ALTER TABLE
ALTER TABLE t SET (fillfactor = '0x70');
--> ERROR 22023
ALTER TABLE t SET (fillfactor = '010');
--> ERROR 22023

=== options_are_those_that_postgresql_can_restore
-- Fixed (S5): any storage parameter is kept, with a value of any length, and so is an unlogged table in a publication. PostgreSQL cannot restore such a dump.
[a] CREATE TABLE t (id int PRIMARY KEY);
--> CREATE TABLE
[a] CREATE UNLOGGED TABLE quiet (id int PRIMARY KEY);
--> CREATE TABLE
[a] CREATE PUBLICATION news FOR TABLE t;
--> CREATE PUBLICATION
[a] CREATE UNLOGGED SEQUENCE numbers;
--> CREATE SEQUENCE
[a] ALTER SEQUENCE numbers RESTART 5;
--> ALTER SEQUENCE
[a] ALTER TABLE t SET (fillfactor = 500);
--> ERROR 22023
[a] ALTER TABLE t SET (fillfactor = 'x');
--> ERROR 22023
[a] ALTER TABLE t SET (autovacuum_nothing = 1);
--> ERROR 22023
[a] ALTER TABLE t SET (autovacuum_enabled = 'o');
--> ERROR 22023
[a] ALTER TABLE t SET (autovacuum_vacuum_scale_factor = 'NaN');
--> ERROR 22023
[a] CREATE INDEX ON t (id) WITH (autovacuum_enabled = off);
--> ERROR 22023
[a] CREATE INDEX ON t USING brin (id) WITH (fillfactor = 50);
--> ERROR 22023
[a] ALTER TABLE t ADD UNIQUE (id) WITH (fillfactor = 5);
--> ERROR 22023
[a] CREATE PUBLICATION loud FOR TABLE quiet;
--> ERROR 22023
[a] ALTER TABLE t SET (fillfactor = '50', autovacuum_enabled = n, autovacuum_vacuum_insert_threshold = -1, autovacuum_analyze_scale_factor = 1e-2);
--> ALTER TABLE
[a] ALTER TABLE t SET (toast.autovacuum_enabled = false, autovacuum_freeze_max_age = 2000000000);
--> ALTER TABLE
[a] ALTER TABLE t RESET (autovacuum_nothing);
--> ALTER TABLE
[a] CREATE INDEX ON t USING brin (id) WITH (pages_per_range = 4, autosummarize);
--> CREATE INDEX
[a] ALTER TABLE t ADD UNIQUE (id) WITH (deduplicate_items = off);
--> ALTER TABLE
[a] ALTER TABLE t SET UNLOGGED;
--> ERROR 55000
[other] SELECT relpersistence::text FROM pg_class WHERE relname = 'numbers';
--> relpersistence:text
--> u

=== psql_18_lists_the_extensions
-- Fixed (S5): `\dx` of psql 18 fails with 0A000, since it now asks `pg_available_extensions()` for each default version.
SELECT extname FROM pg_extension LEFT JOIN pg_available_extensions() it ON it.name = extname WHERE extname = 'plpgsql';
--> extname:name
--> plpgsql

=== rare_calls_settings_and_view_columns_go_as_in_postgresql
-- Fixed (S2): A volatile function that a stable one calls misses its statement's earlier rows, and a routine's plain `SET` may lose to its caller's `SET LOCAL`.
CREATE TABLE t AS SELECT 0 AS n FROM generate_series(1, 3);
--> SELECT 3
CREATE VIEW wide AS SELECT n::bigint FROM t;
--> CREATE VIEW
CREATE TEMP TABLE own (n int);
--> CREATE TABLE
CREATE FUNCTION total() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT sum(n) FROM t); END';
--> CREATE FUNCTION
CREATE FUNCTION wrapped() RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN total(); END';
--> CREATE FUNCTION
CREATE FUNCTION go_home() RETURNS void LANGUAGE plpgsql SET app.tenant = 'none' AS $$ BEGIN SET app.tenant = 'home'; END $$;
--> CREATE FUNCTION
--[postgres,ordinary]> ERROR 42501
SET app.tenant = 'home';
--> SET
UPDATE t SET n = 0; UPDATE t SET n = total() + 1; SELECT sum(n) FROM t;
--> UPDATE 3
--> UPDATE 3
--> sum:int8
--> 7
UPDATE t SET n = 0; UPDATE t SET n = wrapped() + 1; SELECT sum(n) FROM t;
--> UPDATE 3
--> UPDATE 3
--> sum:int8
--> 7
SET LOCAL app.tenant = 'away'; SELECT go_home(); SHOW app.tenant;
--> SET
--> go_home:void
-->
--> app.tenant:text
--> home
--[postgres,ordinary]> ERROR 42883
UPDATE wide SET n = 1;
--> ERROR 0A000
--[postgres]> ERROR 55000
BEGIN; DECLARE c CURSOR FOR TABLE own; DISCARD TEMP;
--> ERROR 55006

=== the_catalogs_remember_options_that_have_no_effect
-- Fixed (S5): the catalogs forget options that have no effect here: `UNLOGGED`, storage parameters, `NO INHERIT` and `CLUSTER ON`. So a dump lacks them.
CREATE UNLOGGED TABLE t (n int PRIMARY KEY CHECK (n > 0) NO INHERIT) WITH (fillfactor = 50);
--> CREATE TABLE
ALTER TABLE t CLUSTER ON t_pkey;
--> ALTER TABLE
SELECT relpersistence::text FROM pg_class WHERE relname = 't';
--> relpersistence:text
--> u
SELECT reloptions FROM pg_class WHERE relname = 't';
--> reloptions:text[]
--> {fillfactor=50}
SELECT connoinherit FROM pg_constraint WHERE conname = 't_n_check';
--> connoinherit:bool
--> t
SELECT indisclustered FROM pg_index WHERE indrelid = 't'::regclass;
--> indisclustered:bool
--> t

=== the_sizes_of_a_tablespace_and_of_the_notification_queue_are_told
-- Fixed (S5): `pg_tablespace_size` of a name fails with 22P02, and `pg_notification_queue_usage` is 0 while notifications wait for a listener.
[a] \connect
[listener] LISTEN news;
--> LISTEN
[listener] BEGIN;
--> BEGIN
[a] SELECT count(pg_notify('news', i::text)) FROM generate_series(1, 1000) i;
--> count:int8
--> 1000
[a] SELECT pg_tablespace_size('pg_default') >= 0;
--> ?column?:bool
--> t
[a] SELECT pg_notification_queue_usage() > 0;
--> ?column?:bool
--> t
