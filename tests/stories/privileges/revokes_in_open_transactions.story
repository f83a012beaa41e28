=== a_change_of_schema_does_not_commit_after_its_role_has_lost_a_right
-- Fixed (S5): A change of schema commits although its role has lost the right to it, if that happens between the statement and `COMMIT`.
\except ordinary: a superuser gives objects to the roles that it is about
[admin] CREATE USER leaver; CREATE ROLE owners; CREATE TABLE wallets (id int); ALTER TABLE wallets OWNER TO owners;
--> CREATE ROLE
--> CREATE ROLE
--> CREATE TABLE
--> ALTER TABLE
[leaver] \connect user=leaver
[admin] ALTER ROLE leaver SUPERUSER;
--> ALTER ROLE
[leaver] BEGIN;
--> BEGIN
[leaver] SELECT 1;
--> ?column?:int4
--> 1
[leaver] CREATE USER heir SUPERUSER;
--> CREATE ROLE
[admin] ALTER ROLE leaver NOSUPERUSER;
--> ALTER ROLE
[leaver] COMMIT;
--> ERROR 40001
--[postgres]> COMMIT
[admin] GRANT owners TO leaver;
--> GRANT ROLE
[leaver] BEGIN;
--> BEGIN
[leaver] SELECT 1;
--> ?column?:int4
--> 1
[leaver] GRANT ALL ON wallets TO leaver;
--> GRANT
[admin] REVOKE owners FROM leaver;
--> REVOKE ROLE
[leaver] COMMIT;
--> ERROR 40001
--[postgres]> COMMIT
[admin] GRANT owners TO leaver;
--> GRANT ROLE
[leaver] BEGIN;
--> BEGIN
[leaver] SELECT 1;
--> ?column?:int4
--> 1
[leaver] DROP TABLE wallets;
--> DROP TABLE
[admin] REVOKE owners FROM leaver;
--> REVOKE ROLE
[leaver] COMMIT;
--> ERROR 40001
--[postgres]> COMMIT

=== a_change_of_schema_does_not_outlive_its_right_under_another_role
-- Fixed (S5): A demoted superuser still commits `CREATE USER … SUPERUSER`, if the session's role at `COMMIT` is not the one that made the change.
\except ordinary: it needs a superuser beside the roles that it is about
[owner] CREATE ROLE plain;
--> CREATE ROLE
[owner] CREATE ROLE admin SUPERUSER;
--> CREATE ROLE
[owner] CREATE USER ann SUPERUSER IN ROLE plain;
--> CREATE ROLE
[owner] CREATE USER bob NOINHERIT IN ROLE admin;
--> CREATE ROLE
[session] \connect user=ann
[session] BEGIN;
--> BEGIN
[session] SET ROLE ann;
--> SET
[session] CREATE USER heir_of_ann SUPERUSER;
--> CREATE ROLE
[session] SET ROLE plain;
--> SET
[owner] ALTER ROLE ann NOSUPERUSER;
--> ALTER ROLE
[session] COMMIT;
--> ERROR 40001
--[postgres]> COMMIT
[session2] \connect user=bob
[session2] BEGIN;
--> BEGIN
[session2] SET ROLE admin;
--> SET
[session2] CREATE USER heir_of_bob SUPERUSER;
--> CREATE ROLE
[session2] RESET ROLE;
--> RESET
[owner] ALTER ROLE admin NOSUPERUSER;
--> ALTER ROLE
[session2] COMMIT;
--> ERROR 40001
--[postgres]> COMMIT

=== a_change_of_schema_does_not_outlive_its_right_when_its_snapshot_moves
-- Fixed (S3): A demoted superuser still commits `CREATE USER … SUPERUSER`, if her transaction's snapshot has moved past the demotion.
\except ordinary: it needs a superuser beside the roles that it is about
[owner] CREATE TABLE notes (i int);
--> CREATE TABLE
[owner] GRANT ALL ON SCHEMA public TO PUBLIC;
--> GRANT
[owner] CREATE USER snapshot_0 SUPERUSER;
--> CREATE ROLE
[owner] GRANT ALL ON notes TO snapshot_0;
--> GRANT
[owner] INSERT INTO notes VALUES (1);
--> INSERT 0 1
[session] \connect user=snapshot_0
[rival] \connect
[session] BEGIN;
--> BEGIN
[session] CREATE USER heir_of_snapshot_0 SUPERUSER;
--> CREATE ROLE
[rival] BEGIN;
--> BEGIN
[rival] SELECT FROM notes FOR UPDATE;
-->
-->
[rival] UPDATE notes SET i = i * 2;
--> UPDATE 1
[session] SELECT i FROM notes FOR UPDATE;
--> waits
[owner] ALTER ROLE snapshot_0 NOSUPERUSER;
--> ALTER ROLE
[rival] COMMIT;
--> COMMIT
[session] ...
--> i:int4
--> 2
[session] SELECT 1;
--> ERROR 40001
--[postgres]> ?column?:int4
--[postgres]> 1
[session] COMMIT;
--> ROLLBACK
--[postgres]> COMMIT
[owner] SELECT count(*) FROM pg_roles WHERE rolname = 'heir_of_snapshot_0';
--> count:int8
--> 0
--[postgres]> count:int8
--[postgres]> 1
[owner] CREATE USER snapshot_1 SUPERUSER;
--> CREATE ROLE
[owner] GRANT ALL ON notes TO snapshot_1;
--> GRANT
[owner] INSERT INTO notes VALUES (1);
--> INSERT 0 1
[session2] \connect user=snapshot_1
[rival2] \connect
[session] \disconnect
[rival] \disconnect
[session2] BEGIN;
--> BEGIN
[session2] SAVEPOINT s; CREATE USER heir_of_snapshot_1 SUPERUSER; ROLLBACK TO s;
--> SAVEPOINT
--> CREATE ROLE
--> ROLLBACK
[rival2] BEGIN;
--> BEGIN
[rival2] SELECT FROM notes FOR UPDATE;
-->
-->
-->
[rival2] UPDATE notes SET i = i * 2;
--> UPDATE 2
[session2] SELECT i FROM notes ORDER BY i DESC FOR UPDATE;
--> waits
[owner] CREATE ROLE stranger_to_snapshot_1;
--> CREATE ROLE
[rival2] COMMIT;
--> COMMIT
[session2] ...
--> i:int4
--> 4
--> 2
[session2] SELECT 1;
--> ?column?:int4
--> 1
[session2] COMMIT;
--> COMMIT
[owner] SELECT count(*) FROM pg_roles WHERE rolname = 'heir_of_snapshot_1';
--> count:int8
--> 0
[owner] CREATE USER snapshot_2 SUPERUSER;
--> CREATE ROLE
[owner] GRANT ALL ON notes TO snapshot_2;
--> GRANT
[owner] INSERT INTO notes VALUES (1);
--> INSERT 0 1
[session3] \connect user=snapshot_2
[rival3] \connect
[session2] \disconnect
[rival2] \disconnect
[session3] BEGIN;
--> BEGIN
[session3] CREATE USER heir_of_snapshot_2 SUPERUSER;
--> CREATE ROLE
[rival3] BEGIN;
--> BEGIN
[rival3] SELECT FROM notes FOR UPDATE;
-->
-->
-->
-->
[rival3] UPDATE notes SET i = i * 2;
--> UPDATE 3
[session3] SELECT i FROM notes ORDER BY i DESC FOR UPDATE;
--> waits
[owner] REVOKE ALL ON notes FROM snapshot_2;
--> REVOKE
[rival3] COMMIT;
--> COMMIT
[session3] ...
--> i:int4
--> 8
--> 4
--> 2
[session3] SELECT 1;
--> ?column?:int4
--> 1
[session3] COMMIT;
--> COMMIT
[owner] SELECT count(*) FROM pg_roles WHERE rolname = 'heir_of_snapshot_2';
--> count:int8
--> 1
[owner] SELECT current_database();
--> current_database:name
--> story
[owner] ALTER DATABASE story SET ledgerline.read_committed = 'postgresql';
--> ALTER DATABASE
[owner] CREATE USER postgresql_0 SUPERUSER;
--> CREATE ROLE
[owner] GRANT ALL ON notes TO postgresql_0;
--> GRANT
[owner] INSERT INTO notes VALUES (1);
--> INSERT 0 1
[session4] \connect user=postgresql_0
[rival4] \connect
[session3] \disconnect
[rival3] \disconnect
[session4] BEGIN;
--> BEGIN
[session4] CREATE USER heir_of_postgresql_0 SUPERUSER;
--> CREATE ROLE
[rival4] BEGIN;
--> BEGIN
[rival4] SELECT FROM notes FOR UPDATE;
-->
-->
-->
-->
-->
[rival4] UPDATE notes SET i = i * 2;
--> UPDATE 4
[session4] SELECT i FROM notes ORDER BY i DESC FOR UPDATE;
--> waits
[owner] ALTER ROLE postgresql_0 NOSUPERUSER;
--> ALTER ROLE
[rival4] COMMIT;
--> COMMIT
[session4] ...
--> i:int4
--> 16
--> 8
--> 4
--> 2
[session4] SELECT 1;
--> ERROR 40001
--[postgres]> ?column?:int4
--[postgres]> 1
[session4] COMMIT;
--> ROLLBACK
--[postgres]> COMMIT
[owner] SELECT count(*) FROM pg_roles WHERE rolname = 'heir_of_postgresql_0';
--> count:int8
--> 0
--[postgres]> count:int8
--[postgres]> 1
[owner] CREATE USER postgresql_1 SUPERUSER;
--> CREATE ROLE
[owner] GRANT ALL ON notes TO postgresql_1;
--> GRANT
[owner] INSERT INTO notes VALUES (1);
--> INSERT 0 1
[session5] \connect user=postgresql_1
[rival5] \connect
[session4] \disconnect
[rival4] \disconnect
[session5] BEGIN;
--> BEGIN
[session5] SAVEPOINT s; CREATE USER heir_of_postgresql_1 SUPERUSER; ROLLBACK TO s;
--> SAVEPOINT
--> CREATE ROLE
--> ROLLBACK
[rival5] BEGIN;
--> BEGIN
[rival5] SELECT FROM notes FOR UPDATE;
-->
-->
-->
-->
-->
-->
[rival5] UPDATE notes SET i = i * 2;
--> UPDATE 5
[session5] SELECT i FROM notes ORDER BY i DESC FOR UPDATE;
--> waits
[owner] CREATE ROLE stranger_to_postgresql_1;
--> CREATE ROLE
[rival5] COMMIT;
--> COMMIT
[session5] ...
--> i:int4
--> 32
--> 16
--> 8
--> 4
--> 2
[session5] SELECT 1;
--> ?column?:int4
--> 1
[session5] COMMIT;
--> COMMIT
[owner] SELECT count(*) FROM pg_roles WHERE rolname = 'heir_of_postgresql_1';
--> count:int8
--> 0
[owner] CREATE USER postgresql_2 SUPERUSER;
--> CREATE ROLE
[owner] GRANT ALL ON notes TO postgresql_2;
--> GRANT
[owner] INSERT INTO notes VALUES (1);
--> INSERT 0 1
[session6] \connect user=postgresql_2
[rival6] \connect
[session5] \disconnect
[rival5] \disconnect
[session6] BEGIN;
--> BEGIN
[session6] CREATE USER heir_of_postgresql_2 SUPERUSER;
--> CREATE ROLE
[rival6] BEGIN;
--> BEGIN
[rival6] SELECT FROM notes FOR UPDATE;
-->
-->
-->
-->
-->
-->
-->
[rival6] UPDATE notes SET i = i * 2;
--> UPDATE 6
[session6] SELECT i FROM notes ORDER BY i DESC FOR UPDATE;
--> waits
[owner] REVOKE ALL ON notes FROM postgresql_2;
--> REVOKE
[rival6] COMMIT;
--> COMMIT
[session6] ...
--> i:int4
--> 64
--> 32
--> 16
--> 8
--> 4
--> 2
[session6] SELECT 1;
--> ?column?:int4
--> 1
[session6] COMMIT;
--> COMMIT
[owner] SELECT count(*) FROM pg_roles WHERE rolname = 'heir_of_postgresql_2';
--> count:int8
--> 1
[owner] CREATE USER clerk;
--> CREATE ROLE
[owner] GRANT ALL ON notes TO clerk;
--> GRANT
[clerk] \connect user=clerk
[clerk] BEGIN;
--> BEGIN
[clerk] CREATE TEMP TABLE scratch (id serial PRIMARY KEY) ON COMMIT DROP;
--> CREATE TABLE
[owner] REVOKE ALL ON notes FROM clerk;
--> REVOKE
[clerk] SELECT 1;
--> ?column?:int4
--> 1
[clerk] COMMIT;
--> COMMIT

=== a_change_of_schema_does_not_outlive_the_right_to_its_role
-- Fixed (S5): After `RESET ROLE`, a user who has been put out of a superuser's role still commits the `CREATE USER … SUPERUSER` made in that role.
\except ordinary: it needs a superuser beside the roles that it is about
[owner] CREATE ROLE admin SUPERUSER;
--> CREATE ROLE
[owner] CREATE USER bob IN ROLE admin;
--> CREATE ROLE
[session] \connect user=bob
[session] BEGIN;
--> BEGIN
[session] SET ROLE admin;
--> SET
[session] CREATE USER heir_of_bob SUPERUSER;
--> CREATE ROLE
[session] RESET ROLE;
--> RESET
[owner] REVOKE admin FROM bob;
--> REVOKE ROLE
[session] COMMIT;
--> ERROR 40001
--[postgres]> COMMIT
[session2] BEGIN;
--> BEGIN
[session2] SET ROLE admin;
--> SET
[session2] CREATE USER heir_of_ledgerline SUPERUSER;
--> CREATE ROLE
[session2] RESET ROLE;
--> RESET
[owner] ALTER ROLE admin NOSUPERUSER;
--> ALTER ROLE
[session2] COMMIT;
--> ERROR 40001
--[postgres]> COMMIT

=== a_function_that_is_no_longer_a_definers_gives_no_more_rows
-- Fixed (S3): An open transaction goes on reading a closed table through a function that is no longer SECURITY DEFINER, or a view that was dropped.
[admin] CREATE USER partner;
--> CREATE ROLE
[admin] CREATE TABLE cards (number text);
--> CREATE TABLE
[admin] INSERT INTO cards VALUES ('hidden');
--> INSERT 0 1
[admin] CREATE FUNCTION card() RETURNS text LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT number FROM public.cards';
--> CREATE FUNCTION
[admin] CREATE VIEW numbers AS TABLE cards;
--> CREATE VIEW
[admin] GRANT SELECT ON numbers TO partner;
--> GRANT
[partner] \connect user=partner
[partner] BEGIN;
--> BEGIN
[partner] SELECT count(*) FROM pg_class;
--> ok
[admin] ALTER FUNCTION card SECURITY INVOKER;
--> ALTER FUNCTION
[partner] SELECT card();
--> ERROR 40001
--[rc-postgresql]> ERROR 42501
[partner] ROLLBACK;
--> ROLLBACK
[partner2] \connect user=partner
[partner2] BEGIN;
--> BEGIN
[partner2] SELECT count(*) FROM pg_class;
--> ok
[admin] DROP VIEW numbers;
--> DROP VIEW
[partner2] TABLE numbers;
--> ERROR 40001
--[rc-postgresql]> ERROR 42P01
[partner2] ROLLBACK;
--> ROLLBACK

=== a_lost_right_closes_a_mask_that_reads_the_catalog
-- Fixed (S3): An open transaction still reads a secret after a REVOKE, if the mask asks `pg_auth_members` through a definer's function, or asks `information_schema`.
[admin] CREATE USER clerk;
--> CREATE ROLE
[admin] CREATE ROLE support;
--> CREATE ROLE
[admin] CREATE TABLE cards AS SELECT 'secret' AS number, 'xxxx' AS masked;
--> SELECT 1
[admin] CREATE TABLE pass ();
--> CREATE TABLE
[admin] CREATE FUNCTION is_support() RETURNS bool STABLE SECURITY DEFINER LANGUAGE sql AS $$SELECT EXISTS (SELECT FROM pg_auth_members
                  WHERE pg_get_userbyid(roleid) = 'support' AND pg_get_userbyid(member) = session_user)$$;
--> CREATE FUNCTION
[admin] CREATE VIEW by_definer AS SELECT CASE WHEN is_support() THEN number ELSE masked END FROM cards;
--> CREATE VIEW
[admin] GRANT SELECT ON pass, by_definer TO clerk;
--> GRANT
[admin] GRANT support TO clerk;
--> GRANT ROLE
[clerk] \connect user=clerk
[clerk] TABLE by_definer;
--> masked:text
--> secret
[clerk] BEGIN;
--> BEGIN
[clerk] SELECT count(*) FROM pg_class;
--> ok
[admin] REVOKE support FROM clerk;
--> REVOKE ROLE
[admin] REVOKE SELECT ON pass FROM clerk;
--> REVOKE
[clerk] TABLE by_definer;
--> masked:text
--> xxxx
[clerk] ROLLBACK;
--> ROLLBACK
[admin] CREATE VIEW by_grants AS SELECT CASE WHEN EXISTS (SELECT FROM information_schema.table_privileges WHERE table_name = 'pass' AND grantee = current_user) THEN number ELSE masked END FROM cards;
--> CREATE VIEW
[admin] GRANT SELECT ON pass, by_grants TO clerk;
--> GRANT
[admin] GRANT support TO clerk;
--> GRANT ROLE
[clerk2] \connect user=clerk
[clerk2] TABLE by_grants;
--> masked:text
--> secret
[clerk2] BEGIN;
--> BEGIN
[clerk2] SELECT count(*) FROM pg_class;
--> ok
[admin] REVOKE support FROM clerk;
--> REVOKE ROLE
[admin] REVOKE SELECT ON pass FROM clerk;
--> REVOKE
[clerk2] TABLE by_grants;
--> masked:text
--> xxxx
[clerk2] ROLLBACK;
--> ROLLBACK
[admin] CREATE VIEW by_tables AS SELECT CASE WHEN EXISTS (SELECT FROM information_schema.tables WHERE table_name = 'pass') THEN number ELSE masked END FROM cards;
--> CREATE VIEW
[admin] GRANT SELECT ON pass, by_tables TO clerk;
--> GRANT
[admin] GRANT support TO clerk;
--> GRANT ROLE
[clerk3] \connect user=clerk
[clerk3] TABLE by_tables;
--> masked:text
--> secret
[clerk3] BEGIN;
--> BEGIN
[clerk3] SELECT count(*) FROM pg_class;
--> ok
[admin] REVOKE support FROM clerk;
--> REVOKE ROLE
[admin] REVOKE SELECT ON pass FROM clerk;
--> REVOKE
[clerk3] TABLE by_tables;
--> masked:text
--> xxxx
[clerk3] ROLLBACK;
--> ROLLBACK

=== a_lost_right_closes_every_mask_in_an_open_transaction
-- Fixed (S3): An open transaction still reads a secret after its right has gone, if the mask asks `row_security_active`, `pg_auth_members` or a table that was made anew, or if a definer gets at a renamed column through another function.
\except ordinary: it needs a superuser beside the roles that it is about
[admin] CREATE USER clerk BYPASSRLS;
--> CREATE ROLE
[admin] CREATE ROLE support;
--> CREATE ROLE
[admin] GRANT support TO clerk;
--> GRANT ROLE
[admin] CREATE TABLE cards AS SELECT 'secret' AS number, 'xxxx' AS masked;
--> SELECT 1
[admin] CREATE TABLE pass ();
--> CREATE TABLE
[admin] CREATE TABLE guarded ();
--> CREATE TABLE
[admin] ALTER TABLE guarded ENABLE ROW LEVEL SECURITY;
--> ALTER TABLE
[admin] CREATE VIEW by_bypass AS SELECT CASE WHEN NOT row_security_active('guarded') THEN number ELSE masked END FROM cards;
--> CREATE VIEW
[admin] CREATE VIEW by_table AS SELECT CASE WHEN has_table_privilege('pass', 'select') THEN number ELSE masked END FROM cards;
--> CREATE VIEW
[admin] CREATE VIEW by_member AS SELECT CASE WHEN EXISTS (SELECT FROM pg_auth_members WHERE pg_get_userbyid(roleid) = 'support' AND pg_get_userbyid(member) = current_user) THEN number ELSE masked END FROM cards;
--> CREATE VIEW
[admin] GRANT SELECT ON pass, by_bypass, by_table, by_member TO clerk;
--> GRANT
[admin] CREATE FUNCTION all_cards() RETURNS SETOF cards LANGUAGE sql AS 'TABLE cards';
--> CREATE FUNCTION
[admin] CREATE FUNCTION peek() RETURNS text SECURITY DEFINER LANGUAGE sql AS 'SELECT number FROM all_cards()';
--> CREATE FUNCTION
[admin] CREATE VIEW by_definer AS SELECT peek();
--> CREATE VIEW
[admin] GRANT SELECT ON by_definer TO clerk;
--> GRANT
[clerk] \connect user=clerk
[clerk] TABLE by_bypass;
--> masked:text
--> secret
[clerk] BEGIN;
--> BEGIN
[clerk] SELECT count(*) FROM pg_class;
--> ok
[admin] ALTER ROLE clerk NOBYPASSRLS;
--> ALTER ROLE
[clerk] TABLE by_bypass;
--> masked:text
--> xxxx
[clerk] ROLLBACK;
--> ROLLBACK
[clerk2] \connect user=clerk
[clerk2] TABLE by_table;
--> masked:text
--> secret
[clerk2] BEGIN;
--> BEGIN
[clerk2] SELECT count(*) FROM pg_class;
--> ok
[admin] DROP TABLE pass; CREATE TABLE pass ();
--> DROP TABLE
--> CREATE TABLE
[clerk2] TABLE by_table;
--> masked:text
--> xxxx
[clerk2] ROLLBACK;
--> ROLLBACK
[clerk3] \connect user=clerk
[clerk3] TABLE by_member;
--> masked:text
--> secret
[clerk3] BEGIN;
--> BEGIN
[clerk3] SELECT count(*) FROM pg_class;
--> ok
[admin] REVOKE support FROM clerk;
--> REVOKE ROLE
[clerk3] TABLE by_member;
--> masked:text
--> xxxx
[clerk3] ROLLBACK;
--> ROLLBACK
[clerk4] \connect user=clerk
[clerk4] TABLE by_definer;
--> peek:text
--> secret
[clerk4] BEGIN;
--> BEGIN
[clerk4] SELECT count(*) FROM pg_class;
--> ok
[admin] ALTER TABLE cards RENAME number TO raw; ALTER TABLE cards RENAME masked TO number;
--> ALTER TABLE
--> ALTER TABLE
[clerk4] TABLE by_definer;
--> ERROR 40001
--[rc-postgresql]> peek:text
--[rc-postgresql]> xxxx
--[postgres18]> peek:text
--[postgres18]> secret
[clerk4] ROLLBACK;
--> ROLLBACK

=== a_reload_does_not_outlive_its_own_rights
-- Fixed (S3): A `TRUNCATE` must not commit after its role has lost a right that it used, although it passes the loss of others.
\except ordinary: a superuser takes on the roles that it is about
[job] \connect
[admin] SET lock_timeout = 20000;
--> SET
[admin] CREATE ROLE loader;
--> CREATE ROLE
[admin] CREATE ROLE staff;
--> CREATE ROLE
[admin] CREATE SCHEMA shop;
--> CREATE SCHEMA
[admin] CREATE SCHEMA other;
--> CREATE SCHEMA
[admin] CREATE FUNCTION f() RETURNS int LANGUAGE sql STABLE AS 'SELECT 1';
--> CREATE FUNCTION
[admin] CREATE TABLE shop.prices (n int) PARTITION BY LIST (n);
--> CREATE TABLE
[admin] CREATE TABLE shop.rest PARTITION OF shop.prices DEFAULT;
--> CREATE TABLE
[job] SET ROLE loader;
--> SET
[admin] GRANT ALL ON SCHEMA shop, other TO staff;
--> GRANT
[admin] GRANT ALL ON shop.prices TO staff;
--> GRANT
[admin] GRANT staff TO loader;
--> GRANT ROLE
[admin] GRANT ALL ON FUNCTION f TO PUBLIC;
--> GRANT
[job] BEGIN; TRUNCATE shop.prices;
--> BEGIN
--> TRUNCATE TABLE
[admin] REVOKE USAGE ON SCHEMA shop FROM staff;
--> REVOKE
[job] COMMIT;
--> ERROR 40001
--[postgres]> COMMIT
[admin] GRANT ALL ON SCHEMA shop, other TO staff;
--> GRANT
[admin] GRANT ALL ON shop.prices TO staff;
--> GRANT
[admin] GRANT staff TO loader;
--> GRANT ROLE
[admin] GRANT ALL ON FUNCTION f TO PUBLIC;
--> GRANT
[job] BEGIN; TRUNCATE shop.prices;
--> BEGIN
--> TRUNCATE TABLE
[admin] REVOKE staff FROM loader;
--> REVOKE ROLE
[job] COMMIT;
--> ERROR 40001
--[postgres]> COMMIT
[admin] GRANT ALL ON SCHEMA shop, other TO staff;
--> GRANT
[admin] GRANT ALL ON shop.prices TO staff;
--> GRANT
[admin] GRANT staff TO loader;
--> GRANT ROLE
[admin] GRANT ALL ON FUNCTION f TO PUBLIC;
--> GRANT
[job] BEGIN; TRUNCATE shop.prices; CREATE TABLE shop.copy AS SELECT f();
--> BEGIN
--> TRUNCATE TABLE
--> SELECT 1
[admin] REVOKE ALL ON FUNCTION f FROM PUBLIC;
--> REVOKE
[job] COMMIT;
--> ERROR 40001
--[postgres]> COMMIT
[admin] GRANT ALL ON SCHEMA shop, other TO staff;
--> GRANT
[admin] GRANT ALL ON shop.prices TO staff;
--> GRANT
[admin] GRANT staff TO loader;
--> GRANT ROLE
[admin] GRANT ALL ON FUNCTION f TO PUBLIC;
--> GRANT
[job] BEGIN; CREATE TABLE shop.copy AS SELECT f(); TRUNCATE shop.prices;
--> BEGIN
--> SELECT 1
--> TRUNCATE TABLE
--[postgres]> ERROR 42P07
[admin] REVOKE ALL ON FUNCTION f FROM PUBLIC;
--> REVOKE
[job] COMMIT;
--> ERROR 40001
--[postgres]> ROLLBACK
[admin] GRANT ALL ON SCHEMA shop, other TO staff;
--> GRANT
[admin] GRANT ALL ON shop.prices TO staff;
--> GRANT
[admin] GRANT staff TO loader;
--> GRANT ROLE
[admin] GRANT ALL ON FUNCTION f TO PUBLIC;
--> GRANT
[job] BEGIN; TRUNCATE shop.prices;
--> BEGIN
--> TRUNCATE TABLE
[admin] REVOKE CREATE ON SCHEMA other FROM staff;
--> REVOKE
[job] COMMIT;
--> COMMIT

=== a_reload_goes_on_beside_an_unrelated_revoke
-- Fixed (S5): An ordinary role's `TRUNCATE` and reload of its own table gets 40001 if anybody meanwhile revokes an unrelated function from PUBLIC.
\except ordinary: a superuser gives objects to the roles that it is about
[job] \connect
[admin] CREATE ROLE loader;
--> CREATE ROLE
[admin] CREATE TABLE prices (n int);
--> CREATE TABLE
[admin] ALTER TABLE prices OWNER TO loader;
--> ALTER TABLE
[admin] CREATE FUNCTION unrelated() RETURNS int LANGUAGE sql AS 'SELECT 1';
--> CREATE FUNCTION
[job] SET ROLE loader;
--> SET
[job] BEGIN; TRUNCATE prices;
--> BEGIN
--> TRUNCATE TABLE
[admin] REVOKE ALL ON FUNCTION unrelated FROM PUBLIC;
--> REVOKE
[job] INSERT INTO prices VALUES (1);
--> INSERT 0 1
[job] COMMIT;
--> COMMIT

=== a_rename_that_takes_a_right_away_stops_an_open_transactions_reads
-- Fixed (S3): An open transaction goes on reading rows that a rename has closed to it: a policy's function or a definer's view was swapped, or the table was moved to a closed schema.
[admin] CREATE USER partner;
--> CREATE ROLE
[admin] CREATE SCHEMA closed;
--> CREATE SCHEMA
[admin] CREATE TABLE cards AS SELECT 'hidden' AS number;
--> SELECT 1
[admin] CREATE TABLE guarded AS TABLE cards;
--> SELECT 1
[admin] CREATE TABLE moved AS TABLE cards;
--> SELECT 1
[admin] CREATE VIEW below AS TABLE cards;
--> CREATE VIEW
[admin] CREATE VIEW shown AS TABLE cards;
--> CREATE VIEW
[admin] CREATE FUNCTION is_open() RETURNS bool RETURN true;
--> CREATE FUNCTION
[admin] CREATE FUNCTION may_read() RETURNS bool STABLE LANGUAGE plpgsql AS 'BEGIN RETURN is_open(); END';
--> CREATE FUNCTION
[admin] CREATE FUNCTION card() RETURNS text SECURITY DEFINER LANGUAGE sql AS 'SELECT number FROM public.below';
--> CREATE FUNCTION
[admin] ALTER TABLE guarded ENABLE ROW LEVEL SECURITY;
--> ALTER TABLE
[admin] CREATE POLICY open ON guarded USING (may_read());
--> CREATE POLICY
[admin] GRANT SELECT ON guarded, moved, shown TO partner;
--> GRANT
[partner] \connect user=partner
[partner] TABLE guarded;
--> number:text
--> hidden
[partner] BEGIN;
--> BEGIN
[partner] SELECT count(*) FROM pg_class;
--> ok
[admin] ALTER FUNCTION is_open RENAME TO was_open; CREATE FUNCTION is_open() RETURNS bool RETURN false;
--> ALTER FUNCTION
--> CREATE FUNCTION
[partner] TABLE guarded;
--> ERROR 40001
--[rc-postgresql]> number:text
[partner] ROLLBACK;
--> ROLLBACK
[partner] TABLE guarded;
--> number:text
[partner] SELECT card();
--> card:text
--> hidden
[partner] BEGIN;
--> BEGIN
[partner] SELECT count(*) FROM pg_class;
--> ok
[admin] ALTER VIEW below RENAME TO old_below; CREATE VIEW below AS TABLE cards LIMIT 0;
--> ALTER VIEW
--> CREATE VIEW
[partner] SELECT card();
--> ERROR 40001
--[rc-postgresql]> card:text
--[rc-postgresql]> NULL
[partner] ROLLBACK;
--> ROLLBACK
[partner] SELECT card();
--> card:text
--> NULL
[partner] TABLE moved;
--> number:text
--> hidden
[partner] BEGIN;
--> BEGIN
[partner] SELECT count(*) FROM pg_class;
--> ok
[admin] ALTER TABLE moved SET SCHEMA closed;
--> ALTER TABLE
[partner] TABLE moved;
--> ERROR 42501
--[rc-postgresql]> ERROR 42P01
[partner] ROLLBACK;
--> ROLLBACK
[partner] TABLE moved;
--> ERROR 42P01
[partner] TABLE shown;
--> number:text
--> hidden
[partner] BEGIN;
--> BEGIN
[partner] SELECT count(*) FROM pg_class;
--> ok
[admin] ALTER VIEW shown SET SCHEMA closed;
--> ALTER VIEW
[partner] TABLE shown;
--> ERROR 42501
--[rc-postgresql]> ERROR 42P01
[partner] ROLLBACK;
--> ROLLBACK
[partner] TABLE shown;
--> ERROR 42P01

=== a_renamed_column_stops_a_definers_reads_in_an_open_transaction
-- Fixed (S3): After a column that a definer's function reads is renamed and a masked one takes its name, an open transaction still reads the old column through the function.
\except ordinary: a superuser takes on the roles that it is about
[clerk] \connect
[admin] CREATE ROLE clerk;
--> CREATE ROLE
[admin] CREATE TABLE cards AS SELECT 'secret' AS number, 'xxxx' AS masked;
--> SELECT 1
[admin] CREATE FUNCTION peek() RETURNS text SECURITY DEFINER LANGUAGE sql AS 'SELECT number FROM cards';
--> CREATE FUNCTION
[clerk] SET SESSION AUTHORIZATION clerk;
--> SET
[clerk] BEGIN;
--> BEGIN
[clerk] SELECT count(*) FROM pg_class;
--> ok
[admin] ALTER TABLE cards RENAME number TO raw; ALTER TABLE cards RENAME masked TO number;
--> ALTER TABLE
--> ALTER TABLE
[clerk] SELECT peek();
--> ERROR 40001
--[rc-postgresql]> peek:text
--[rc-postgresql]> xxxx
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] SELECT peek();
--> peek:text
--> xxxx

=== a_replaced_function_that_decides_no_rights_fails_nobody
-- Fixed (S5): Replacing a plain function fails its callers' open transactions with 40001 if its name is a part of any word in any definer's body.
[admin] CREATE USER shop;
--> CREATE ROLE
[admin] CREATE OR REPLACE FUNCTION rate() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
--> CREATE FUNCTION
[admin] CREATE FUNCTION seats() RETURNS bigint SECURITY DEFINER LANGUAGE sql AS 'SELECT count(*) FROM generate_series(1, 2)';
--> CREATE FUNCTION
[shop] \connect user=shop
[shop] BEGIN;
--> BEGIN
[shop] SELECT rate();
--> rate:int4
--> 1
[admin] CREATE OR REPLACE FUNCTION rate() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2; END';
--> CREATE FUNCTION
[shop] SELECT rate();
--> rate:int4
--> 1
--[rc-postgresql]> rate:int4
--[rc-postgresql]> 2
--[postgres]> rate:int4
--[postgres]> 1

=== a_revoke_takes_a_right_that_is_newer_than_its_snapshot
-- Fixed (S3): A `REVOKE` in a transaction block commits and takes nothing away, if the right was granted after the block's snapshot. The role goes on reading.
\except ordinary: it needs a superuser beside the roles that it is about
[granter] \connect
[revoker] CREATE TABLE migrations (name text);
--> CREATE TABLE
[granter] CREATE USER clerk0; CREATE TABLE wallets0 AS SELECT 'secret'::text AS pin;
--> CREATE ROLE
--> SELECT 1
[granter] SELECT 1;
--> ?column?:int4
--> 1
[revoker] BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO migrations VALUES ('lock down');
--> BEGIN
--> INSERT 0 1
[granter] GRANT SELECT ON wallets0 TO clerk0;
--> GRANT
[revoker] REVOKE SELECT ON wallets0 FROM clerk0;
--> REVOKE
[revoker] COMMIT;
--> COMMIT
[clerk0] \connect user=clerk0
[clerk0] SELECT pin FROM wallets0;
--> ERROR 42501
[granter] CREATE USER clerk1; CREATE TABLE wallets1 AS SELECT 'secret'::text AS pin;
--> CREATE ROLE
--> SELECT 1
[granter] SELECT 1;
--> ?column?:int4
--> 1
[revoker] BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO migrations VALUES ('lock down');
--> BEGIN
--> INSERT 0 1
[granter] GRANT SELECT ON wallets1 TO clerk1;
--> GRANT
[revoker] REVOKE ALL ON ALL TABLES IN SCHEMA public FROM clerk1;
--> REVOKE
[revoker] COMMIT;
--> COMMIT
[clerk1] \connect user=clerk1
[clerk1] SELECT pin FROM wallets1;
--> ERROR 42501
[granter] CREATE USER clerk2; CREATE TABLE wallets2 AS SELECT 'secret'::text AS pin;
--> CREATE ROLE
--> SELECT 1
[granter] GRANT INSERT ON wallets2 TO clerk2;
--> GRANT
[revoker] BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO migrations VALUES ('lock down');
--> BEGIN
--> INSERT 0 1
[granter] GRANT SELECT ON wallets2 TO clerk2;
--> GRANT
[revoker] REVOKE ALL ON wallets2 FROM clerk2;
--> REVOKE
[revoker] COMMIT;
--> COMMIT
[clerk2] \connect user=clerk2
[clerk2] SELECT pin FROM wallets2;
--> ERROR 42501
[granter] CREATE USER clerk3; CREATE TABLE wallets3 AS SELECT 'secret'::text AS pin;
--> CREATE ROLE
--> SELECT 1
[granter] CREATE ROLE clerk3s; GRANT SELECT ON wallets3 TO clerk3s;
--> CREATE ROLE
--> GRANT
[revoker] BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO migrations VALUES ('lock down');
--> BEGIN
--> INSERT 0 1
[granter] GRANT clerk3s TO clerk3;
--> GRANT ROLE
[revoker] REVOKE clerk3s FROM clerk3;
--> REVOKE ROLE
[revoker] COMMIT;
--> COMMIT
[clerk3] \connect user=clerk3
[clerk3] SELECT pin FROM wallets3;
--> ERROR 42501
[granter] CREATE USER clerk4; CREATE TABLE wallets4 AS SELECT 'secret'::text AS pin;
--> CREATE ROLE
--> SELECT 1
[granter] SELECT 1;
--> ?column?:int4
--> 1
[revoker] BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO migrations VALUES ('lock down');
--> BEGIN
--> INSERT 0 1
[granter] ALTER ROLE clerk4 SUPERUSER;
--> ALTER ROLE
[revoker] ALTER ROLE clerk4 NOSUPERUSER;
--> ALTER ROLE
[revoker] COMMIT;
--> COMMIT
[clerk4] \connect user=clerk4
[clerk4] SELECT pin FROM wallets4;
--> ERROR 42501
[granter] CREATE USER clerk5; CREATE TABLE wallets5 AS SELECT 'secret'::text AS pin;
--> CREATE ROLE
--> SELECT 1
[granter] GRANT SELECT ON wallets5 TO clerk5; ALTER TABLE wallets5 ENABLE ROW LEVEL SECURITY;
--> GRANT
--> ALTER TABLE
[revoker] BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO migrations VALUES ('lock down');
--> BEGIN
--> INSERT 0 1
[granter] ALTER ROLE clerk5 BYPASSRLS;
--> ALTER ROLE
[revoker] ALTER ROLE clerk5 NOBYPASSRLS;
--> ALTER ROLE
[revoker] COMMIT;
--> COMMIT
[clerk5] \connect user=clerk5
[clerk5] SELECT pin FROM wallets5;
--> pin:text
[granter] CREATE USER clerk6; CREATE TABLE wallets6 AS SELECT 'secret'::text AS pin;
--> CREATE ROLE
--> SELECT 1
[granter] GRANT SELECT ON wallets6 TO clerk6; ALTER TABLE wallets6 ENABLE ROW LEVEL SECURITY;
--> GRANT
--> ALTER TABLE
[revoker] BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO migrations VALUES ('lock down');
--> BEGIN
--> INSERT 0 1
[granter] ALTER TABLE wallets6 DISABLE ROW LEVEL SECURITY;
--> ALTER TABLE
[revoker] ALTER TABLE wallets6 ENABLE ROW LEVEL SECURITY;
--> ALTER TABLE
[revoker] COMMIT;
--> COMMIT
[clerk6] \connect user=clerk6
[clerk6] SELECT pin FROM wallets6;
--> pin:text
[granter] CREATE USER clerk7; CREATE TABLE wallets7 AS SELECT 'secret'::text AS pin;
--> CREATE ROLE
--> SELECT 1
[granter] SELECT 1;
--> ?column?:int4
--> 1
[revoker] BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO migrations VALUES ('lock down');
--> BEGIN
--> INSERT 0 1
[granter] GRANT SELECT ON wallets7 TO clerk7;
--> GRANT
[revoker] REVOKE SELECT ON wallets7 FROM clerk7;
--> REVOKE
[revoker] COMMIT;
--> COMMIT
[clerk7] \connect user=clerk7
[clerk7] SELECT pin FROM wallets7;
--> ERROR 42501
[granter] CREATE USER clerk8; CREATE TABLE wallets8 AS SELECT 'secret'::text AS pin;
--> CREATE ROLE
--> SELECT 1
[granter] SELECT 1;
--> ?column?:int4
--> 1
[revoker] BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO migrations VALUES ('lock down');
--> BEGIN
--> INSERT 0 1
[granter] GRANT SELECT ON wallets8 TO clerk8;
--> GRANT
[revoker] REVOKE ALL ON ALL TABLES IN SCHEMA public FROM clerk8;
--> REVOKE
[revoker] COMMIT;
--> COMMIT
[clerk8] \connect user=clerk8
[clerk8] SELECT pin FROM wallets8;
--> ERROR 42501
[granter] CREATE USER clerk9; CREATE TABLE wallets9 AS SELECT 'secret'::text AS pin;
--> CREATE ROLE
--> SELECT 1
[granter] GRANT INSERT ON wallets9 TO clerk9;
--> GRANT
[revoker] BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO migrations VALUES ('lock down');
--> BEGIN
--> INSERT 0 1
[granter] GRANT SELECT ON wallets9 TO clerk9;
--> GRANT
[revoker] REVOKE ALL ON wallets9 FROM clerk9;
--> REVOKE
[revoker] COMMIT;
--> COMMIT
[clerk9] \connect user=clerk9
[clerk9] SELECT pin FROM wallets9;
--> ERROR 42501
[granter] CREATE USER clerk10; CREATE TABLE wallets10 AS SELECT 'secret'::text AS pin;
--> CREATE ROLE
--> SELECT 1
[granter] CREATE ROLE clerk10s; GRANT SELECT ON wallets10 TO clerk10s;
--> CREATE ROLE
--> GRANT
[revoker] BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO migrations VALUES ('lock down');
--> BEGIN
--> INSERT 0 1
[granter] GRANT clerk10s TO clerk10;
--> GRANT ROLE
[revoker] REVOKE clerk10s FROM clerk10;
--> REVOKE ROLE
[revoker] COMMIT;
--> COMMIT
[clerk10] \connect user=clerk10
[clerk10] SELECT pin FROM wallets10;
--> ERROR 42501
[granter] CREATE USER clerk11; CREATE TABLE wallets11 AS SELECT 'secret'::text AS pin;
--> CREATE ROLE
--> SELECT 1
[granter] SELECT 1;
--> ?column?:int4
--> 1
[revoker] BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO migrations VALUES ('lock down');
--> BEGIN
--> INSERT 0 1
[granter] ALTER ROLE clerk11 SUPERUSER;
--> ALTER ROLE
[revoker] ALTER ROLE clerk11 NOSUPERUSER;
--> ALTER ROLE
[revoker] COMMIT;
--> COMMIT
[clerk11] \connect user=clerk11
[clerk11] SELECT pin FROM wallets11;
--> ERROR 42501
[granter] CREATE USER clerk12; CREATE TABLE wallets12 AS SELECT 'secret'::text AS pin;
--> CREATE ROLE
--> SELECT 1
[granter] GRANT SELECT ON wallets12 TO clerk12; ALTER TABLE wallets12 ENABLE ROW LEVEL SECURITY;
--> GRANT
--> ALTER TABLE
[revoker] BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO migrations VALUES ('lock down');
--> BEGIN
--> INSERT 0 1
[granter] ALTER ROLE clerk12 BYPASSRLS;
--> ALTER ROLE
[revoker] ALTER ROLE clerk12 NOBYPASSRLS;
--> ALTER ROLE
[revoker] COMMIT;
--> COMMIT
[clerk12] \connect user=clerk12
[clerk12] SELECT pin FROM wallets12;
--> pin:text
[granter] CREATE USER clerk13; CREATE TABLE wallets13 AS SELECT 'secret'::text AS pin;
--> CREATE ROLE
--> SELECT 1
[granter] GRANT SELECT ON wallets13 TO clerk13; ALTER TABLE wallets13 ENABLE ROW LEVEL SECURITY;
--> GRANT
--> ALTER TABLE
[revoker] BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO migrations VALUES ('lock down');
--> BEGIN
--> INSERT 0 1
[granter] ALTER TABLE wallets13 DISABLE ROW LEVEL SECURITY;
--> ALTER TABLE
[revoker] ALTER TABLE wallets13 ENABLE ROW LEVEL SECURITY;
--> ALTER TABLE
[revoker] COMMIT;
--> COMMIT
[clerk13] \connect user=clerk13
[clerk13] SELECT pin FROM wallets13;
--> pin:text
[granter] CREATE USER clerk14; CREATE TABLE wallets14 AS SELECT 'secret'::text AS pin;
--> CREATE ROLE
--> SELECT 1
[granter] SELECT 1;
--> ?column?:int4
--> 1
[revoker] BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO migrations VALUES ('lock down');
--> BEGIN
--> INSERT 0 1
[granter] GRANT SELECT ON wallets14 TO clerk14;
--> GRANT
[revoker] REVOKE SELECT ON wallets14 FROM clerk14;
--> REVOKE
[revoker] COMMIT;
--> COMMIT
[clerk14] \connect user=clerk14
[clerk14] SELECT pin FROM wallets14;
--> ERROR 42501
[granter] CREATE USER clerk15; CREATE TABLE wallets15 AS SELECT 'secret'::text AS pin;
--> CREATE ROLE
--> SELECT 1
[granter] SELECT 1;
--> ?column?:int4
--> 1
[revoker] BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO migrations VALUES ('lock down');
--> BEGIN
--> INSERT 0 1
[granter] GRANT SELECT ON wallets15 TO clerk15;
--> GRANT
[revoker] REVOKE ALL ON ALL TABLES IN SCHEMA public FROM clerk15;
--> REVOKE
[revoker] COMMIT;
--> COMMIT
[clerk15] \connect user=clerk15
[clerk15] SELECT pin FROM wallets15;
--> ERROR 42501
[granter] CREATE USER clerk16; CREATE TABLE wallets16 AS SELECT 'secret'::text AS pin;
--> CREATE ROLE
--> SELECT 1
[granter] GRANT INSERT ON wallets16 TO clerk16;
--> GRANT
[revoker] BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO migrations VALUES ('lock down');
--> BEGIN
--> INSERT 0 1
[granter] GRANT SELECT ON wallets16 TO clerk16;
--> GRANT
[revoker] REVOKE ALL ON wallets16 FROM clerk16;
--> REVOKE
[revoker] COMMIT;
--> COMMIT
[clerk16] \connect user=clerk16
[clerk16] SELECT pin FROM wallets16;
--> ERROR 42501
[granter] CREATE USER clerk17; CREATE TABLE wallets17 AS SELECT 'secret'::text AS pin;
--> CREATE ROLE
--> SELECT 1
[granter] CREATE ROLE clerk17s; GRANT SELECT ON wallets17 TO clerk17s;
--> CREATE ROLE
--> GRANT
[revoker] BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO migrations VALUES ('lock down');
--> BEGIN
--> INSERT 0 1
[granter] GRANT clerk17s TO clerk17;
--> GRANT ROLE
[revoker] REVOKE clerk17s FROM clerk17;
--> REVOKE ROLE
[revoker] COMMIT;
--> COMMIT
[clerk17] \connect user=clerk17
[clerk17] SELECT pin FROM wallets17;
--> ERROR 42501
[granter] CREATE USER clerk18; CREATE TABLE wallets18 AS SELECT 'secret'::text AS pin;
--> CREATE ROLE
--> SELECT 1
[granter] SELECT 1;
--> ?column?:int4
--> 1
[revoker] BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO migrations VALUES ('lock down');
--> BEGIN
--> INSERT 0 1
[granter] ALTER ROLE clerk18 SUPERUSER;
--> ALTER ROLE
[revoker] ALTER ROLE clerk18 NOSUPERUSER;
--> ALTER ROLE
[revoker] COMMIT;
--> COMMIT
[clerk18] \connect user=clerk18
[clerk18] SELECT pin FROM wallets18;
--> ERROR 42501
[granter] CREATE USER clerk19; CREATE TABLE wallets19 AS SELECT 'secret'::text AS pin;
--> CREATE ROLE
--> SELECT 1
[granter] GRANT SELECT ON wallets19 TO clerk19; ALTER TABLE wallets19 ENABLE ROW LEVEL SECURITY;
--> GRANT
--> ALTER TABLE
[revoker] BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO migrations VALUES ('lock down');
--> BEGIN
--> INSERT 0 1
[granter] ALTER ROLE clerk19 BYPASSRLS;
--> ALTER ROLE
[revoker] ALTER ROLE clerk19 NOBYPASSRLS;
--> ALTER ROLE
[revoker] COMMIT;
--> COMMIT
[clerk19] \connect user=clerk19
[clerk19] SELECT pin FROM wallets19;
--> pin:text
[granter] CREATE USER clerk20; CREATE TABLE wallets20 AS SELECT 'secret'::text AS pin;
--> CREATE ROLE
--> SELECT 1
[granter] GRANT SELECT ON wallets20 TO clerk20; ALTER TABLE wallets20 ENABLE ROW LEVEL SECURITY;
--> GRANT
--> ALTER TABLE
[revoker] BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO migrations VALUES ('lock down');
--> BEGIN
--> INSERT 0 1
[granter] ALTER TABLE wallets20 DISABLE ROW LEVEL SECURITY;
--> ALTER TABLE
[revoker] ALTER TABLE wallets20 ENABLE ROW LEVEL SECURITY;
--> ALTER TABLE
[revoker] COMMIT;
--> COMMIT
[clerk20] \connect user=clerk20
[clerk20] SELECT pin FROM wallets20;
--> pin:text

=== a_transactions_own_grants_count_but_outlive_no_revoke
-- Fixed (S5): Once any `REVOKE` commits, a transaction is denied the roles and rights that it has made itself.
\except ordinary: it needs a superuser beside the roles that it is about
[owner] SET lock_timeout = '5s';
--> SET
[owner] CREATE USER ann0 SUPERUSER; CREATE ROLE staff0; CREATE ROLE old0; CREATE ROLE stranger0 CREATEDB; CREATE SCHEMA closed0;
    CREATE SCHEMA s0; GRANT USAGE ON SCHEMA s0 TO PUBLIC; CREATE TABLE s0.t AS SELECT 1 AS i; GRANT SELECT ON s0.t TO staff0, stranger0;
    ALTER TABLE s0.t ENABLE ROW LEVEL SECURITY; CREATE POLICY everything ON s0.t USING (true);
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE SCHEMA
--> CREATE SCHEMA
--> GRANT
--> SELECT 1
--> GRANT
--> ALTER TABLE
--> CREATE POLICY
[session] \connect user=ann0
[session] BEGIN;
--> BEGIN
[session] CREATE ROLE new0 IN ROLE staff0; SET ROLE new0;
--> CREATE ROLE
--> SET
[owner] REVOKE ALL ON s0.t FROM stranger0;
--> REVOKE
[session] SELECT i FROM s0.t;
--> i:int4
--> 1
[session] ROLLBACK;
--> ROLLBACK
[owner] CREATE USER ann1 SUPERUSER; CREATE ROLE staff1; CREATE ROLE old1; CREATE ROLE stranger1 CREATEDB; CREATE SCHEMA closed1;
    CREATE SCHEMA s1; GRANT USAGE ON SCHEMA s1 TO PUBLIC; CREATE TABLE s1.t AS SELECT 1 AS i; GRANT SELECT ON s1.t TO staff1, stranger1;
    ALTER TABLE s1.t ENABLE ROW LEVEL SECURITY; CREATE POLICY everything ON s1.t USING (true);
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE SCHEMA
--> CREATE SCHEMA
--> GRANT
--> SELECT 1
--> GRANT
--> ALTER TABLE
--> CREATE POLICY
[session2] \connect user=ann1
[session] \disconnect
[session2] BEGIN;
--> BEGIN
[session2] CREATE ROLE new1 SUPERUSER; SET SESSION AUTHORIZATION new1;
--> CREATE ROLE
--> SET
[owner] REVOKE ALL ON s1.t FROM stranger1;
--> REVOKE
[session2] SELECT i FROM s1.t;
--> i:int4
--> 1
[session2] ROLLBACK;
--> ROLLBACK
[owner] CREATE USER ann2 SUPERUSER; CREATE ROLE staff2; CREATE ROLE old2; CREATE ROLE stranger2 CREATEDB; CREATE SCHEMA closed2;
    CREATE SCHEMA s2; GRANT USAGE ON SCHEMA s2 TO PUBLIC; CREATE TABLE s2.t AS SELECT 1 AS i; GRANT SELECT ON s2.t TO staff2, stranger2;
    ALTER TABLE s2.t ENABLE ROW LEVEL SECURITY; CREATE POLICY everything ON s2.t USING (true);
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE SCHEMA
--> CREATE SCHEMA
--> GRANT
--> SELECT 1
--> GRANT
--> ALTER TABLE
--> CREATE POLICY
[session3] \connect user=ann2
[session2] \disconnect
[session3] BEGIN;
--> BEGIN
[session3] CREATE ROLE new2; ALTER TABLE s2.t OWNER TO new2; SET ROLE new2;
--> CREATE ROLE
--> ALTER TABLE
--> SET
[owner] ALTER ROLE stranger2 NOCREATEDB;
--> ALTER ROLE
[session3] SELECT i FROM s2.t;
--> i:int4
--> 1
[session3] ROLLBACK;
--> ROLLBACK
[owner] CREATE USER ann3 SUPERUSER; CREATE ROLE staff3; CREATE ROLE old3; CREATE ROLE stranger3 CREATEDB; CREATE SCHEMA closed3;
    CREATE SCHEMA s3; GRANT USAGE ON SCHEMA s3 TO PUBLIC; CREATE TABLE s3.t AS SELECT 1 AS i; GRANT SELECT ON s3.t TO staff3, stranger3;
    ALTER TABLE s3.t ENABLE ROW LEVEL SECURITY; CREATE POLICY everything ON s3.t USING (true);
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE SCHEMA
--> CREATE SCHEMA
--> GRANT
--> SELECT 1
--> GRANT
--> ALTER TABLE
--> CREATE POLICY
[session4] \connect user=ann3
[session3] \disconnect
[session4] BEGIN;
--> BEGIN
[session4] GRANT SELECT ON s3.t TO old3; SET ROLE old3;
--> GRANT
--> SET
[owner] ALTER ROLE stranger3 NOCREATEDB;
--> ALTER ROLE
[session4] SELECT i FROM s3.t;
--> i:int4
--> 1
[session4] ROLLBACK;
--> ROLLBACK
[owner] CREATE USER ann4 SUPERUSER; CREATE ROLE staff4; CREATE ROLE old4; CREATE ROLE stranger4 CREATEDB; CREATE SCHEMA closed4;
    CREATE SCHEMA s4; GRANT USAGE ON SCHEMA s4 TO PUBLIC; CREATE TABLE s4.t AS SELECT 1 AS i; GRANT SELECT ON s4.t TO staff4, stranger4;
    ALTER TABLE s4.t ENABLE ROW LEVEL SECURITY; CREATE POLICY everything ON s4.t USING (true);
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE SCHEMA
--> CREATE SCHEMA
--> GRANT
--> SELECT 1
--> GRANT
--> ALTER TABLE
--> CREATE POLICY
[session5] \connect user=ann4
[session4] \disconnect
[session5] BEGIN;
--> BEGIN
[session5] GRANT SELECT (i) ON s4.t TO old4; SET ROLE old4;
--> GRANT
--> SET
[owner] ALTER ROLE stranger4 NOCREATEDB;
--> ALTER ROLE
[session5] SELECT i FROM s4.t;
--> i:int4
--> 1
[session5] ROLLBACK;
--> ROLLBACK
[owner] CREATE USER ann5 SUPERUSER; CREATE ROLE staff5; CREATE ROLE old5; CREATE ROLE stranger5 CREATEDB; CREATE SCHEMA closed5;
    CREATE SCHEMA s5; GRANT USAGE ON SCHEMA s5 TO PUBLIC; CREATE TABLE s5.t AS SELECT 1 AS i; GRANT SELECT ON s5.t TO staff5, stranger5;
    ALTER TABLE s5.t ENABLE ROW LEVEL SECURITY; CREATE POLICY everything ON s5.t USING (true);
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE SCHEMA
--> CREATE SCHEMA
--> GRANT
--> SELECT 1
--> GRANT
--> ALTER TABLE
--> CREATE POLICY
[session6] \connect user=ann5
[session5] \disconnect
[session6] BEGIN;
--> BEGIN
[session6] GRANT staff5 TO old5; SET ROLE old5;
--> GRANT ROLE
--> SET
[owner] REVOKE ALL ON s5.t FROM stranger5;
--> REVOKE
[session6] SELECT i FROM s5.t;
--> i:int4
--> 1
[session6] ROLLBACK;
--> ROLLBACK
[owner] CREATE USER ann6 SUPERUSER; CREATE ROLE staff6; CREATE ROLE old6; CREATE ROLE stranger6 CREATEDB; CREATE SCHEMA closed6;
    CREATE SCHEMA s6; GRANT USAGE ON SCHEMA s6 TO PUBLIC; CREATE TABLE s6.t AS SELECT 1 AS i; GRANT SELECT ON s6.t TO staff6, stranger6;
    ALTER TABLE s6.t ENABLE ROW LEVEL SECURITY; CREATE POLICY everything ON s6.t USING (true);
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE SCHEMA
--> CREATE SCHEMA
--> GRANT
--> SELECT 1
--> GRANT
--> ALTER TABLE
--> CREATE POLICY
[session7] \connect user=ann6
[session6] \disconnect
[session7] BEGIN;
--> BEGIN
[session7] CREATE ROLE new6 IN ROLE staff6; SET ROLE new6;
--> CREATE ROLE
--> SET
[owner] REVOKE ALL ON s6.t FROM staff6;
--> REVOKE
[session7] SELECT i FROM s6.t;
--> ERROR 42501
[session7] ROLLBACK;
--> ROLLBACK
[owner] CREATE USER ann7 SUPERUSER; CREATE ROLE staff7; CREATE ROLE old7; CREATE ROLE stranger7 CREATEDB; CREATE SCHEMA closed7;
    CREATE SCHEMA s7; GRANT USAGE ON SCHEMA s7 TO PUBLIC; CREATE TABLE s7.t AS SELECT 1 AS i; GRANT SELECT ON s7.t TO staff7, stranger7;
    ALTER TABLE s7.t ENABLE ROW LEVEL SECURITY; CREATE POLICY everything ON s7.t USING (true);
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE SCHEMA
--> CREATE SCHEMA
--> GRANT
--> SELECT 1
--> GRANT
--> ALTER TABLE
--> CREATE POLICY
[session8] \connect user=ann7
[session7] \disconnect
[session8] BEGIN;
--> BEGIN
[session8] CREATE ROLE new7 IN ROLE staff7; SET ROLE new7;
--> CREATE ROLE
--> SET
[owner] REVOKE ALL ON SCHEMA s7 FROM PUBLIC;
--> REVOKE
[session8] SELECT i FROM s7.t;
--> ERROR 42501
[session8] ROLLBACK;
--> ROLLBACK
[owner] CREATE USER ann8 SUPERUSER; CREATE ROLE staff8; CREATE ROLE old8; CREATE ROLE stranger8 CREATEDB; CREATE SCHEMA closed8;
    CREATE SCHEMA s8; GRANT USAGE ON SCHEMA s8 TO PUBLIC; CREATE TABLE s8.t AS SELECT 1 AS i; GRANT SELECT ON s8.t TO staff8, stranger8;
    ALTER TABLE s8.t ENABLE ROW LEVEL SECURITY; CREATE POLICY everything ON s8.t USING (true);
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE SCHEMA
--> CREATE SCHEMA
--> GRANT
--> SELECT 1
--> GRANT
--> ALTER TABLE
--> CREATE POLICY
[session9] \connect user=ann8
[session8] \disconnect
[session9] BEGIN;
--> BEGIN
[session9] CREATE ROLE new8 IN ROLE staff8; SET ROLE new8;
--> CREATE ROLE
--> SET
[owner] ALTER TABLE s8.t SET SCHEMA closed8;
--> ALTER TABLE
[session9] SELECT i FROM s8.t;
--> ERROR 42501
--[rc-postgresql]> ERROR 42P01
[session9] ROLLBACK;
--> ROLLBACK
[owner] CREATE USER ann9 SUPERUSER; CREATE ROLE staff9; CREATE ROLE old9; CREATE ROLE stranger9 CREATEDB; CREATE SCHEMA closed9;
    CREATE SCHEMA s9; GRANT USAGE ON SCHEMA s9 TO PUBLIC; CREATE TABLE s9.t AS SELECT 1 AS i; GRANT SELECT ON s9.t TO staff9, stranger9;
    ALTER TABLE s9.t ENABLE ROW LEVEL SECURITY; CREATE POLICY everything ON s9.t USING (true);
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE SCHEMA
--> CREATE SCHEMA
--> GRANT
--> SELECT 1
--> GRANT
--> ALTER TABLE
--> CREATE POLICY
[session10] \connect user=ann9
[session9] \disconnect
[session10] BEGIN;
--> BEGIN
[session10] CREATE ROLE new9 IN ROLE staff9; SET ROLE new9;
--> CREATE ROLE
--> SET
[owner] CREATE POLICY nothing ON s9.t AS RESTRICTIVE TO staff9 USING (false);
--> CREATE POLICY
[session10] SELECT i FROM s9.t;
--> ERROR 40001
--[rc-postgresql]> i:int4
[session10] ROLLBACK;
--> ROLLBACK
[owner] CREATE USER ann10 SUPERUSER; CREATE ROLE staff10; CREATE ROLE old10; CREATE ROLE stranger10 CREATEDB; CREATE SCHEMA closed10;
    CREATE SCHEMA s10; GRANT USAGE ON SCHEMA s10 TO PUBLIC; CREATE TABLE s10.t AS SELECT 1 AS i; GRANT SELECT ON s10.t TO staff10, stranger10;
    ALTER TABLE s10.t ENABLE ROW LEVEL SECURITY; CREATE POLICY everything ON s10.t USING (true);
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE SCHEMA
--> CREATE SCHEMA
--> GRANT
--> SELECT 1
--> GRANT
--> ALTER TABLE
--> CREATE POLICY
[session11] \connect user=ann10
[session10] \disconnect
[session11] BEGIN;
--> BEGIN
[session11] CREATE ROLE new10 IN ROLE staff10; SET ROLE new10;
--> CREATE ROLE
--> SET
[owner] DROP POLICY everything ON s10.t;
--> DROP POLICY
[session11] SELECT i FROM s10.t;
--> ERROR 40001
--[rc-postgresql]> i:int4
[session11] ROLLBACK;
--> ROLLBACK
[owner] CREATE USER ann11 SUPERUSER; CREATE ROLE staff11; CREATE ROLE old11; CREATE ROLE stranger11 CREATEDB; CREATE SCHEMA closed11;
    CREATE SCHEMA s11; GRANT USAGE ON SCHEMA s11 TO PUBLIC; CREATE TABLE s11.t AS SELECT 1 AS i; GRANT SELECT ON s11.t TO staff11, stranger11;
    ALTER TABLE s11.t ENABLE ROW LEVEL SECURITY; CREATE POLICY everything ON s11.t USING (true);
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE SCHEMA
--> CREATE SCHEMA
--> GRANT
--> SELECT 1
--> GRANT
--> ALTER TABLE
--> CREATE POLICY
[session12] \connect user=ann11
[session11] \disconnect
[session12] BEGIN;
--> BEGIN
[session12] GRANT staff11 TO old11; SET ROLE old11;
--> GRANT ROLE
--> SET
[owner] REVOKE ALL ON s11.t FROM staff11;
--> REVOKE
[session12] SELECT i FROM s11.t;
--> ERROR 42501
[session12] ROLLBACK;
--> ROLLBACK
[owner] CREATE USER ann12 SUPERUSER; CREATE ROLE staff12; CREATE ROLE old12; CREATE ROLE stranger12 CREATEDB; CREATE SCHEMA closed12;
    CREATE SCHEMA s12; GRANT USAGE ON SCHEMA s12 TO PUBLIC; CREATE TABLE s12.t AS SELECT 1 AS i; GRANT SELECT ON s12.t TO staff12, stranger12;
    ALTER TABLE s12.t ENABLE ROW LEVEL SECURITY; CREATE POLICY everything ON s12.t USING (true);
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE SCHEMA
--> CREATE SCHEMA
--> GRANT
--> SELECT 1
--> GRANT
--> ALTER TABLE
--> CREATE POLICY
[session13] \connect user=ann12
[session12] \disconnect
[session13] BEGIN;
--> BEGIN
[session13] CREATE ROLE new12 SUPERUSER; SET ROLE new12;
--> CREATE ROLE
--> SET
[owner] ALTER ROLE ann12 NOSUPERUSER;
--> ALTER ROLE
[session13] SELECT i FROM s12.t;
--> ERROR 40001
--[postgres]> i:int4
--[postgres]> 1
[session13] ROLLBACK;
--> ROLLBACK
[owner] CREATE USER ann13 SUPERUSER; CREATE ROLE staff13; CREATE ROLE old13; CREATE ROLE stranger13 CREATEDB; CREATE SCHEMA closed13;
    CREATE SCHEMA s13; GRANT USAGE ON SCHEMA s13 TO PUBLIC; CREATE TABLE s13.t AS SELECT 1 AS i; GRANT SELECT ON s13.t TO staff13, stranger13;
    ALTER TABLE s13.t ENABLE ROW LEVEL SECURITY; CREATE POLICY everything ON s13.t USING (true);
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE SCHEMA
--> CREATE SCHEMA
--> GRANT
--> SELECT 1
--> GRANT
--> ALTER TABLE
--> CREATE POLICY
[session14] \connect user=ann13
[session13] \disconnect
[session14] BEGIN;
--> BEGIN
[session14] GRANT SELECT ON s13.t TO PUBLIC;
--> GRANT
[owner] ALTER ROLE ann13 NOSUPERUSER;
--> ALTER ROLE
[session14] SELECT i FROM s13.t;
--> ERROR 42501
--[rc-postgresql]> ERROR 40001
--[postgres]> i:int4
--[postgres]> 1
[session14] ROLLBACK;
--> ROLLBACK
[owner] CREATE USER ann14 SUPERUSER; CREATE ROLE staff14; CREATE ROLE old14; CREATE ROLE stranger14 CREATEDB; CREATE SCHEMA closed14;
    CREATE SCHEMA s14; GRANT USAGE ON SCHEMA s14 TO PUBLIC; CREATE TABLE s14.t AS SELECT 1 AS i; GRANT SELECT ON s14.t TO staff14, stranger14;
    ALTER TABLE s14.t ENABLE ROW LEVEL SECURITY; CREATE POLICY everything ON s14.t USING (true);
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE SCHEMA
--> CREATE SCHEMA
--> GRANT
--> SELECT 1
--> GRANT
--> ALTER TABLE
--> CREATE POLICY
[session15] \connect user=ann14
[session14] \disconnect
[session15] BEGIN;
--> BEGIN
[session15] SET ROLE ledgerline; GRANT SELECT ON s14.t TO PUBLIC; RESET ROLE;
--> SET
--> GRANT
--> RESET
[owner] ALTER ROLE ann14 NOSUPERUSER;
--> ALTER ROLE
[session15] SELECT i FROM s14.t;
--> ERROR 42501
--[rc-postgresql]> ERROR 40001
--[postgres]> i:int4
--[postgres]> 1
[session15] ROLLBACK;
--> ROLLBACK
[owner] SELECT current_database();
--> current_database:name
--> story
[owner] ALTER DATABASE story SET ledgerline.read_committed = 'postgresql';
--> ALTER DATABASE
[owner] CREATE USER ann15 SUPERUSER; CREATE ROLE staff15; CREATE ROLE old15; CREATE ROLE stranger15 CREATEDB; CREATE SCHEMA closed15;
    CREATE SCHEMA s15; GRANT USAGE ON SCHEMA s15 TO PUBLIC; CREATE TABLE s15.t AS SELECT 1 AS i; GRANT SELECT ON s15.t TO staff15, stranger15;
    ALTER TABLE s15.t ENABLE ROW LEVEL SECURITY; CREATE POLICY everything ON s15.t USING (true);
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE SCHEMA
--> CREATE SCHEMA
--> GRANT
--> SELECT 1
--> GRANT
--> ALTER TABLE
--> CREATE POLICY
[session16] \connect user=ann15
[session15] \disconnect
[session16] BEGIN;
--> BEGIN
[session16] CREATE ROLE new15 IN ROLE staff15; SET ROLE new15;
--> CREATE ROLE
--> SET
[owner] REVOKE ALL ON s15.t FROM stranger15;
--> REVOKE
[session16] SELECT i FROM s15.t;
--> i:int4
--> 1
[session16] ROLLBACK;
--> ROLLBACK
[owner] CREATE USER ann16 SUPERUSER; CREATE ROLE staff16; CREATE ROLE old16; CREATE ROLE stranger16 CREATEDB; CREATE SCHEMA closed16;
    CREATE SCHEMA s16; GRANT USAGE ON SCHEMA s16 TO PUBLIC; CREATE TABLE s16.t AS SELECT 1 AS i; GRANT SELECT ON s16.t TO staff16, stranger16;
    ALTER TABLE s16.t ENABLE ROW LEVEL SECURITY; CREATE POLICY everything ON s16.t USING (true);
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE SCHEMA
--> CREATE SCHEMA
--> GRANT
--> SELECT 1
--> GRANT
--> ALTER TABLE
--> CREATE POLICY
[session17] \connect user=ann16
[session16] \disconnect
[session17] BEGIN;
--> BEGIN
[session17] CREATE ROLE new16 SUPERUSER; SET SESSION AUTHORIZATION new16;
--> CREATE ROLE
--> SET
[owner] REVOKE ALL ON s16.t FROM stranger16;
--> REVOKE
[session17] SELECT i FROM s16.t;
--> i:int4
--> 1
[session17] ROLLBACK;
--> ROLLBACK
[owner] CREATE USER ann17 SUPERUSER; CREATE ROLE staff17; CREATE ROLE old17; CREATE ROLE stranger17 CREATEDB; CREATE SCHEMA closed17;
    CREATE SCHEMA s17; GRANT USAGE ON SCHEMA s17 TO PUBLIC; CREATE TABLE s17.t AS SELECT 1 AS i; GRANT SELECT ON s17.t TO staff17, stranger17;
    ALTER TABLE s17.t ENABLE ROW LEVEL SECURITY; CREATE POLICY everything ON s17.t USING (true);
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE SCHEMA
--> CREATE SCHEMA
--> GRANT
--> SELECT 1
--> GRANT
--> ALTER TABLE
--> CREATE POLICY
[session18] \connect user=ann17
[session17] \disconnect
[session18] BEGIN;
--> BEGIN
[session18] CREATE ROLE new17; ALTER TABLE s17.t OWNER TO new17; SET ROLE new17;
--> CREATE ROLE
--> ALTER TABLE
--> SET
[owner] ALTER ROLE stranger17 NOCREATEDB;
--> ALTER ROLE
[session18] SELECT i FROM s17.t;
--> i:int4
--> 1
[session18] ROLLBACK;
--> ROLLBACK
[owner] CREATE USER ann18 SUPERUSER; CREATE ROLE staff18; CREATE ROLE old18; CREATE ROLE stranger18 CREATEDB; CREATE SCHEMA closed18;
    CREATE SCHEMA s18; GRANT USAGE ON SCHEMA s18 TO PUBLIC; CREATE TABLE s18.t AS SELECT 1 AS i; GRANT SELECT ON s18.t TO staff18, stranger18;
    ALTER TABLE s18.t ENABLE ROW LEVEL SECURITY; CREATE POLICY everything ON s18.t USING (true);
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE SCHEMA
--> CREATE SCHEMA
--> GRANT
--> SELECT 1
--> GRANT
--> ALTER TABLE
--> CREATE POLICY
[session19] \connect user=ann18
[session18] \disconnect
[session19] BEGIN;
--> BEGIN
[session19] GRANT SELECT ON s18.t TO old18; SET ROLE old18;
--> GRANT
--> SET
[owner] ALTER ROLE stranger18 NOCREATEDB;
--> ALTER ROLE
[session19] SELECT i FROM s18.t;
--> i:int4
--> 1
[session19] ROLLBACK;
--> ROLLBACK
[owner] CREATE USER ann19 SUPERUSER; CREATE ROLE staff19; CREATE ROLE old19; CREATE ROLE stranger19 CREATEDB; CREATE SCHEMA closed19;
    CREATE SCHEMA s19; GRANT USAGE ON SCHEMA s19 TO PUBLIC; CREATE TABLE s19.t AS SELECT 1 AS i; GRANT SELECT ON s19.t TO staff19, stranger19;
    ALTER TABLE s19.t ENABLE ROW LEVEL SECURITY; CREATE POLICY everything ON s19.t USING (true);
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE SCHEMA
--> CREATE SCHEMA
--> GRANT
--> SELECT 1
--> GRANT
--> ALTER TABLE
--> CREATE POLICY
[session20] \connect user=ann19
[session19] \disconnect
[session20] BEGIN;
--> BEGIN
[session20] GRANT SELECT (i) ON s19.t TO old19; SET ROLE old19;
--> GRANT
--> SET
[owner] ALTER ROLE stranger19 NOCREATEDB;
--> ALTER ROLE
[session20] SELECT i FROM s19.t;
--> i:int4
--> 1
[session20] ROLLBACK;
--> ROLLBACK
[owner] CREATE USER ann20 SUPERUSER; CREATE ROLE staff20; CREATE ROLE old20; CREATE ROLE stranger20 CREATEDB; CREATE SCHEMA closed20;
    CREATE SCHEMA s20; GRANT USAGE ON SCHEMA s20 TO PUBLIC; CREATE TABLE s20.t AS SELECT 1 AS i; GRANT SELECT ON s20.t TO staff20, stranger20;
    ALTER TABLE s20.t ENABLE ROW LEVEL SECURITY; CREATE POLICY everything ON s20.t USING (true);
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE SCHEMA
--> CREATE SCHEMA
--> GRANT
--> SELECT 1
--> GRANT
--> ALTER TABLE
--> CREATE POLICY
[session21] \connect user=ann20
[session20] \disconnect
[session21] BEGIN;
--> BEGIN
[session21] GRANT staff20 TO old20; SET ROLE old20;
--> GRANT ROLE
--> SET
[owner] REVOKE ALL ON s20.t FROM stranger20;
--> REVOKE
[session21] SELECT i FROM s20.t;
--> i:int4
--> 1
[session21] ROLLBACK;
--> ROLLBACK
[owner] CREATE USER ann21 SUPERUSER; CREATE ROLE staff21; CREATE ROLE old21; CREATE ROLE stranger21 CREATEDB; CREATE SCHEMA closed21;
    CREATE SCHEMA s21; GRANT USAGE ON SCHEMA s21 TO PUBLIC; CREATE TABLE s21.t AS SELECT 1 AS i; GRANT SELECT ON s21.t TO staff21, stranger21;
    ALTER TABLE s21.t ENABLE ROW LEVEL SECURITY; CREATE POLICY everything ON s21.t USING (true);
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE SCHEMA
--> CREATE SCHEMA
--> GRANT
--> SELECT 1
--> GRANT
--> ALTER TABLE
--> CREATE POLICY
[session22] \connect user=ann21
[session21] \disconnect
[session22] BEGIN;
--> BEGIN
[session22] CREATE ROLE new21 IN ROLE staff21; SET ROLE new21;
--> CREATE ROLE
--> SET
[owner] REVOKE ALL ON s21.t FROM staff21;
--> REVOKE
[session22] SELECT i FROM s21.t;
--> ERROR 42501
[session22] ROLLBACK;
--> ROLLBACK
[owner] CREATE USER ann22 SUPERUSER; CREATE ROLE staff22; CREATE ROLE old22; CREATE ROLE stranger22 CREATEDB; CREATE SCHEMA closed22;
    CREATE SCHEMA s22; GRANT USAGE ON SCHEMA s22 TO PUBLIC; CREATE TABLE s22.t AS SELECT 1 AS i; GRANT SELECT ON s22.t TO staff22, stranger22;
    ALTER TABLE s22.t ENABLE ROW LEVEL SECURITY; CREATE POLICY everything ON s22.t USING (true);
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE SCHEMA
--> CREATE SCHEMA
--> GRANT
--> SELECT 1
--> GRANT
--> ALTER TABLE
--> CREATE POLICY
[session23] \connect user=ann22
[session22] \disconnect
[session23] BEGIN;
--> BEGIN
[session23] CREATE ROLE new22 IN ROLE staff22; SET ROLE new22;
--> CREATE ROLE
--> SET
[owner] REVOKE ALL ON SCHEMA s22 FROM PUBLIC;
--> REVOKE
[session23] SELECT i FROM s22.t;
--> ERROR 42501
[session23] ROLLBACK;
--> ROLLBACK
[owner] CREATE USER ann23 SUPERUSER; CREATE ROLE staff23; CREATE ROLE old23; CREATE ROLE stranger23 CREATEDB; CREATE SCHEMA closed23;
    CREATE SCHEMA s23; GRANT USAGE ON SCHEMA s23 TO PUBLIC; CREATE TABLE s23.t AS SELECT 1 AS i; GRANT SELECT ON s23.t TO staff23, stranger23;
    ALTER TABLE s23.t ENABLE ROW LEVEL SECURITY; CREATE POLICY everything ON s23.t USING (true);
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE SCHEMA
--> CREATE SCHEMA
--> GRANT
--> SELECT 1
--> GRANT
--> ALTER TABLE
--> CREATE POLICY
[session24] \connect user=ann23
[session23] \disconnect
[session24] BEGIN;
--> BEGIN
[session24] CREATE ROLE new23 IN ROLE staff23; SET ROLE new23;
--> CREATE ROLE
--> SET
[owner] ALTER TABLE s23.t SET SCHEMA closed23;
--> ALTER TABLE
[session24] SELECT i FROM s23.t;
--> ERROR 42P01
[session24] ROLLBACK;
--> ROLLBACK
[owner] CREATE USER ann24 SUPERUSER; CREATE ROLE staff24; CREATE ROLE old24; CREATE ROLE stranger24 CREATEDB; CREATE SCHEMA closed24;
    CREATE SCHEMA s24; GRANT USAGE ON SCHEMA s24 TO PUBLIC; CREATE TABLE s24.t AS SELECT 1 AS i; GRANT SELECT ON s24.t TO staff24, stranger24;
    ALTER TABLE s24.t ENABLE ROW LEVEL SECURITY; CREATE POLICY everything ON s24.t USING (true);
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE SCHEMA
--> CREATE SCHEMA
--> GRANT
--> SELECT 1
--> GRANT
--> ALTER TABLE
--> CREATE POLICY
[session25] \connect user=ann24
[session24] \disconnect
[session25] BEGIN;
--> BEGIN
[session25] CREATE ROLE new24 IN ROLE staff24; SET ROLE new24;
--> CREATE ROLE
--> SET
[owner] CREATE POLICY nothing ON s24.t AS RESTRICTIVE TO staff24 USING (false);
--> CREATE POLICY
[session25] SELECT i FROM s24.t;
--> i:int4
[session25] ROLLBACK;
--> ROLLBACK
[owner] CREATE USER ann25 SUPERUSER; CREATE ROLE staff25; CREATE ROLE old25; CREATE ROLE stranger25 CREATEDB; CREATE SCHEMA closed25;
    CREATE SCHEMA s25; GRANT USAGE ON SCHEMA s25 TO PUBLIC; CREATE TABLE s25.t AS SELECT 1 AS i; GRANT SELECT ON s25.t TO staff25, stranger25;
    ALTER TABLE s25.t ENABLE ROW LEVEL SECURITY; CREATE POLICY everything ON s25.t USING (true);
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE SCHEMA
--> CREATE SCHEMA
--> GRANT
--> SELECT 1
--> GRANT
--> ALTER TABLE
--> CREATE POLICY
[session26] \connect user=ann25
[session25] \disconnect
[session26] BEGIN;
--> BEGIN
[session26] CREATE ROLE new25 IN ROLE staff25; SET ROLE new25;
--> CREATE ROLE
--> SET
[owner] DROP POLICY everything ON s25.t;
--> DROP POLICY
[session26] SELECT i FROM s25.t;
--> i:int4
[session26] ROLLBACK;
--> ROLLBACK
[owner] CREATE USER ann26 SUPERUSER; CREATE ROLE staff26; CREATE ROLE old26; CREATE ROLE stranger26 CREATEDB; CREATE SCHEMA closed26;
    CREATE SCHEMA s26; GRANT USAGE ON SCHEMA s26 TO PUBLIC; CREATE TABLE s26.t AS SELECT 1 AS i; GRANT SELECT ON s26.t TO staff26, stranger26;
    ALTER TABLE s26.t ENABLE ROW LEVEL SECURITY; CREATE POLICY everything ON s26.t USING (true);
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE SCHEMA
--> CREATE SCHEMA
--> GRANT
--> SELECT 1
--> GRANT
--> ALTER TABLE
--> CREATE POLICY
[session27] \connect user=ann26
[session26] \disconnect
[session27] BEGIN;
--> BEGIN
[session27] GRANT staff26 TO old26; SET ROLE old26;
--> GRANT ROLE
--> SET
[owner] REVOKE ALL ON s26.t FROM staff26;
--> REVOKE
[session27] SELECT i FROM s26.t;
--> ERROR 42501
[session27] ROLLBACK;
--> ROLLBACK
[owner] CREATE USER ann27 SUPERUSER; CREATE ROLE staff27; CREATE ROLE old27; CREATE ROLE stranger27 CREATEDB; CREATE SCHEMA closed27;
    CREATE SCHEMA s27; GRANT USAGE ON SCHEMA s27 TO PUBLIC; CREATE TABLE s27.t AS SELECT 1 AS i; GRANT SELECT ON s27.t TO staff27, stranger27;
    ALTER TABLE s27.t ENABLE ROW LEVEL SECURITY; CREATE POLICY everything ON s27.t USING (true);
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE SCHEMA
--> CREATE SCHEMA
--> GRANT
--> SELECT 1
--> GRANT
--> ALTER TABLE
--> CREATE POLICY
[session28] \connect user=ann27
[session27] \disconnect
[session28] BEGIN;
--> BEGIN
[session28] CREATE ROLE new27 SUPERUSER; SET ROLE new27;
--> CREATE ROLE
--> SET
[owner] ALTER ROLE ann27 NOSUPERUSER;
--> ALTER ROLE
[session28] SELECT i FROM s27.t;
--> ERROR 40001
--[postgres]> i:int4
--[postgres]> 1
[session28] ROLLBACK;
--> ROLLBACK
[owner] CREATE USER ann28 SUPERUSER; CREATE ROLE staff28; CREATE ROLE old28; CREATE ROLE stranger28 CREATEDB; CREATE SCHEMA closed28;
    CREATE SCHEMA s28; GRANT USAGE ON SCHEMA s28 TO PUBLIC; CREATE TABLE s28.t AS SELECT 1 AS i; GRANT SELECT ON s28.t TO staff28, stranger28;
    ALTER TABLE s28.t ENABLE ROW LEVEL SECURITY; CREATE POLICY everything ON s28.t USING (true);
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE SCHEMA
--> CREATE SCHEMA
--> GRANT
--> SELECT 1
--> GRANT
--> ALTER TABLE
--> CREATE POLICY
[session29] \connect user=ann28
[session28] \disconnect
[session29] BEGIN;
--> BEGIN
[session29] GRANT SELECT ON s28.t TO PUBLIC;
--> GRANT
[owner] ALTER ROLE ann28 NOSUPERUSER;
--> ALTER ROLE
[session29] SELECT i FROM s28.t;
--> ERROR 40001
--[postgres]> i:int4
--[postgres]> 1
[session29] ROLLBACK;
--> ROLLBACK
[owner] CREATE USER ann29 SUPERUSER; CREATE ROLE staff29; CREATE ROLE old29; CREATE ROLE stranger29 CREATEDB; CREATE SCHEMA closed29;
    CREATE SCHEMA s29; GRANT USAGE ON SCHEMA s29 TO PUBLIC; CREATE TABLE s29.t AS SELECT 1 AS i; GRANT SELECT ON s29.t TO staff29, stranger29;
    ALTER TABLE s29.t ENABLE ROW LEVEL SECURITY; CREATE POLICY everything ON s29.t USING (true);
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE ROLE
--> CREATE SCHEMA
--> CREATE SCHEMA
--> GRANT
--> SELECT 1
--> GRANT
--> ALTER TABLE
--> CREATE POLICY
[session30] \connect user=ann29
[session29] \disconnect
[session30] BEGIN;
--> BEGIN
[session30] SET ROLE ledgerline; GRANT SELECT ON s29.t TO PUBLIC; RESET ROLE;
--> SET
--> GRANT
--> RESET
[owner] ALTER ROLE ann29 NOSUPERUSER;
--> ALTER ROLE
[session30] SELECT i FROM s29.t;
--> ERROR 40001
--[postgres]> i:int4
--[postgres]> 1
[session30] ROLLBACK;
--> ROLLBACK

=== a_view_that_is_dropped_or_narrowed_gives_no_more_rights
-- Fixed (S3): A role whose only way to a table is a view goes on reading and writing through it after the view is dropped or narrowed, and commits.
[admin] CREATE USER partner;
--> CREATE ROLE
[admin] DROP TABLE IF EXISTS fees CASCADE;
--> DROP TABLE
[admin] CREATE TABLE fees (id int PRIMARY KEY, cents int);
--> CREATE TABLE
[admin] INSERT INTO fees VALUES (1, 100), (2, 200);
--> INSERT 0 2
[admin] CREATE VIEW api AS SELECT * FROM fees;
--> CREATE VIEW
[admin] GRANT ALL ON api TO partner;
--> GRANT
[partner] \connect user=partner
[partner] BEGIN;
--> BEGIN
[partner] SELECT count(*) FROM pg_class;
--> ok
[admin] REVOKE ALL ON api FROM partner;
--> REVOKE
[partner] UPDATE api SET cents = 0 WHERE id = 2;
--> ERROR 42501
[partner] COMMIT;
--> ROLLBACK
[admin] SELECT cents FROM fees WHERE id = 2;
--> cents:int4
--> 200
[admin] DROP TABLE IF EXISTS fees CASCADE;
--> DROP TABLE
[admin] CREATE TABLE fees (id int PRIMARY KEY, cents int);
--> CREATE TABLE
[admin] INSERT INTO fees VALUES (1, 100), (2, 200);
--> INSERT 0 2
[admin] CREATE VIEW api AS SELECT * FROM fees;
--> CREATE VIEW
[admin] GRANT ALL ON api TO partner;
--> GRANT
[partner2] \connect user=partner
[partner2] BEGIN;
--> BEGIN
[partner2] SELECT count(*) FROM pg_class;
--> ok
[admin] DROP VIEW api;
--> DROP VIEW
[partner2] UPDATE api SET cents = 0 WHERE id = 2;
--> ERROR 40001
--[rc-postgresql]> ERROR 42P01
[partner2] COMMIT;
--> ROLLBACK
[admin] SELECT cents FROM fees WHERE id = 2;
--> cents:int4
--> 200
[admin] DROP TABLE IF EXISTS fees CASCADE;
--> DROP TABLE
[admin] CREATE TABLE fees (id int PRIMARY KEY, cents int);
--> CREATE TABLE
[admin] INSERT INTO fees VALUES (1, 100), (2, 200);
--> INSERT 0 2
[admin] CREATE VIEW api AS SELECT * FROM fees;
--> CREATE VIEW
[admin] GRANT ALL ON api TO partner;
--> GRANT
[partner3] \connect user=partner
[partner3] BEGIN;
--> BEGIN
[partner3] SELECT count(*) FROM pg_class;
--> ok
[admin] CREATE OR REPLACE VIEW api AS SELECT * FROM fees WHERE id = 1;
--> CREATE VIEW
[partner3] UPDATE api SET cents = 0 WHERE id = 2;
--> ERROR 40001
--[rc-postgresql]> UPDATE 0
[partner3] COMMIT;
--> ROLLBACK
--[rc-postgresql]> COMMIT
[admin] SELECT cents FROM fees WHERE id = 2;
--> cents:int4
--> 200

=== renamed_labels_fields_and_sequences_count_as_a_revoke
-- Fixed (S3): An open transaction still gets a row through a view, a policy or a definer, after names were swapped so as to hide it.
[admin] CREATE USER eve;
--> CREATE ROLE
[admin] DROP SCHEMA public CASCADE; CREATE SCHEMA public; GRANT USAGE ON SCHEMA public TO eve;
--> DROP SCHEMA
--> CREATE SCHEMA
--> GRANT
[admin] CREATE TYPE audience AS ENUM ('a', 'b');
    CREATE SEQUENCE a; CREATE SEQUENCE b START 1000; CREATE DOMAIN type_a AS numeric(2, 1); CREATE DOMAIN type_b AS numeric(2, 0);
    CREATE TABLE papers (body text, audience audience, a bool, b bool);
    INSERT INTO papers VALUES ('secret', 'a', true, false);
--> CREATE TYPE
--> CREATE SEQUENCE
--> CREATE SEQUENCE
--> CREATE DOMAIN
--> CREATE DOMAIN
--> CREATE TABLE
--> INSERT 0 1
[admin] CREATE FUNCTION door() RETURNS bigint SECURITY DEFINER LANGUAGE sql AS $$SELECT count(*) FROM papers WHERE audience = 'a'$$;
--> CREATE FUNCTION
[eve] \connect user=eve
[eve] SELECT door();
--> door:int8
--> 1
[eve] BEGIN;
--> BEGIN
[eve] SELECT 1;
--> ?column?:int4
--> 1
[admin] ALTER TYPE audience RENAME VALUE 'a' TO 'x'; ALTER TYPE audience RENAME VALUE 'b' TO 'a'; ALTER TYPE audience RENAME VALUE 'x' TO 'b';
--> ALTER TYPE
--> ALTER TYPE
--> ALTER TYPE
[eve] SELECT door();
--> ERROR 40001
--[rc-postgresql]> door:int8
--[rc-postgresql]> 0
--[postgres18]> door:int8
--[postgres18]> 1
[eve] ROLLBACK;
--> ROLLBACK
[eve] SELECT door();
--> door:int8
--> 0
--[postgres18]> door:int8
--[postgres18]> 1
[admin] DROP SCHEMA public CASCADE; CREATE SCHEMA public; GRANT USAGE ON SCHEMA public TO eve;
--> DROP SCHEMA
--> CREATE SCHEMA
--> GRANT
[admin] CREATE TYPE audience AS ENUM ('a', 'b');
    CREATE SEQUENCE a; CREATE SEQUENCE b START 1000; CREATE DOMAIN type_a AS numeric(2, 1); CREATE DOMAIN type_b AS numeric(2, 0);
    CREATE TABLE papers (body text, audience audience, a bool, b bool);
    INSERT INTO papers VALUES ('secret', 'a', true, false);
--> CREATE TYPE
--> CREATE SEQUENCE
--> CREATE SEQUENCE
--> CREATE DOMAIN
--> CREATE DOMAIN
--> CREATE TABLE
--> INSERT 0 1
[admin] CREATE VIEW door AS SELECT body FROM papers WHERE audience::text = 'a'; GRANT SELECT ON door TO eve;
--> CREATE VIEW
--> GRANT
[eve2] \connect user=eve
[eve2] SELECT count(*) FROM door;
--> count:int8
--> 1
[eve2] BEGIN;
--> BEGIN
[eve2] SELECT 1;
--> ?column?:int4
--> 1
[admin] ALTER TYPE audience RENAME VALUE 'a' TO 'x'; ALTER TYPE audience RENAME VALUE 'b' TO 'a'; ALTER TYPE audience RENAME VALUE 'x' TO 'b';
--> ALTER TYPE
--> ALTER TYPE
--> ALTER TYPE
[eve2] SELECT count(*) FROM door;
--> ERROR 40001
--[rc-postgresql]> count:int8
--[rc-postgresql]> 0
[eve2] ROLLBACK;
--> ROLLBACK
[eve2] SELECT count(*) FROM door;
--> count:int8
--> 0
[admin] DROP SCHEMA public CASCADE; CREATE SCHEMA public; GRANT USAGE ON SCHEMA public TO eve;
--> DROP SCHEMA
--> CREATE SCHEMA
--> GRANT
[admin] CREATE TYPE audience AS ENUM ('a', 'b');
    CREATE SEQUENCE a; CREATE SEQUENCE b START 1000; CREATE DOMAIN type_a AS numeric(2, 1); CREATE DOMAIN type_b AS numeric(2, 0);
    CREATE TABLE papers (body text, audience audience, a bool, b bool);
    INSERT INTO papers VALUES ('secret', 'a', true, false);
--> CREATE TYPE
--> CREATE SEQUENCE
--> CREATE SEQUENCE
--> CREATE DOMAIN
--> CREATE DOMAIN
--> CREATE TABLE
--> INSERT 0 1
[admin] CREATE POLICY door ON papers USING (audience::text = 'a'); ALTER TABLE papers ENABLE ROW LEVEL SECURITY; GRANT SELECT ON papers TO eve;
--> CREATE POLICY
--> ALTER TABLE
--> GRANT
[eve3] \connect user=eve
[eve3] SELECT count(*) FROM papers;
--> count:int8
--> 1
[eve3] BEGIN;
--> BEGIN
[eve3] SELECT 1;
--> ?column?:int4
--> 1
[admin] ALTER TYPE audience RENAME VALUE 'a' TO 'x'; ALTER TYPE audience RENAME VALUE 'b' TO 'a'; ALTER TYPE audience RENAME VALUE 'x' TO 'b';
--> ALTER TYPE
--> ALTER TYPE
--> ALTER TYPE
[eve3] SELECT count(*) FROM papers;
--> ERROR 40001
--[rc-postgresql]> count:int8
--[rc-postgresql]> 0
[eve3] ROLLBACK;
--> ROLLBACK
[eve3] SELECT count(*) FROM papers;
--> count:int8
--> 0
[admin] DROP SCHEMA public CASCADE; CREATE SCHEMA public; GRANT USAGE ON SCHEMA public TO eve;
--> DROP SCHEMA
--> CREATE SCHEMA
--> GRANT
[admin] CREATE TYPE audience AS ENUM ('a', 'b');
    CREATE SEQUENCE a; CREATE SEQUENCE b START 1000; CREATE DOMAIN type_a AS numeric(2, 1); CREATE DOMAIN type_b AS numeric(2, 0);
    CREATE TABLE papers (body text, audience audience, a bool, b bool);
    INSERT INTO papers VALUES ('secret', 'a', true, false);
--> CREATE TYPE
--> CREATE SEQUENCE
--> CREATE SEQUENCE
--> CREATE DOMAIN
--> CREATE DOMAIN
--> CREATE TABLE
--> INSERT 0 1
[admin] CREATE FUNCTION door() RETURNS bigint SECURITY DEFINER LANGUAGE sql AS $$SELECT count(*) FROM papers WHERE audience::text = 'a'$$;
--> CREATE FUNCTION
[eve4] \connect user=eve
[eve4] SELECT door();
--> door:int8
--> 1
[eve4] BEGIN;
--> BEGIN
[eve4] SELECT 1;
--> ?column?:int4
--> 1
[admin] ALTER TYPE audience RENAME VALUE 'a' TO 'x'; ALTER TYPE audience RENAME VALUE 'b' TO 'a'; ALTER TYPE audience RENAME VALUE 'x' TO 'b';
--> ALTER TYPE
--> ALTER TYPE
--> ALTER TYPE
[eve4] SELECT door();
--> ERROR 40001
--[rc-postgresql]> door:int8
--[rc-postgresql]> 0
[eve4] ROLLBACK;
--> ROLLBACK
[eve4] SELECT door();
--> door:int8
--> 0
[admin] DROP SCHEMA public CASCADE; CREATE SCHEMA public; GRANT USAGE ON SCHEMA public TO eve;
--> DROP SCHEMA
--> CREATE SCHEMA
--> GRANT
[admin] CREATE TYPE audience AS ENUM ('a', 'b');
    CREATE SEQUENCE a; CREATE SEQUENCE b START 1000; CREATE DOMAIN type_a AS numeric(2, 1); CREATE DOMAIN type_b AS numeric(2, 0);
    CREATE TABLE papers (body text, audience audience, a bool, b bool);
    INSERT INTO papers VALUES ('secret', 'a', true, false);
--> CREATE TYPE
--> CREATE SEQUENCE
--> CREATE SEQUENCE
--> CREATE DOMAIN
--> CREATE DOMAIN
--> CREATE TABLE
--> INSERT 0 1
[admin] CREATE FUNCTION door() RETURNS bigint SECURITY DEFINER LANGUAGE sql AS $$SELECT count(*) FROM papers WHERE nextval('a') < 1000$$;
--> CREATE FUNCTION
[eve5] \connect user=eve
[eve5] SELECT door();
--> door:int8
--> 1
[eve5] BEGIN;
--> BEGIN
[eve5] SELECT 1;
--> ?column?:int4
--> 1
[admin] ALTER SEQUENCE a RENAME TO x; ALTER SEQUENCE b RENAME TO a; ALTER SEQUENCE x RENAME TO b;
--> ALTER SEQUENCE
--> ALTER SEQUENCE
--> ALTER SEQUENCE
[eve5] SELECT door();
--> ERROR 40001
--[rc-postgresql]> door:int8
--[rc-postgresql]> 0
[eve5] ROLLBACK;
--> ROLLBACK
[eve5] SELECT door();
--> door:int8
--> 0
[admin] DROP SCHEMA public CASCADE; CREATE SCHEMA public; GRANT USAGE ON SCHEMA public TO eve;
--> DROP SCHEMA
--> CREATE SCHEMA
--> GRANT
[admin] CREATE TYPE audience AS ENUM ('a', 'b');
    CREATE SEQUENCE a; CREATE SEQUENCE b START 1000; CREATE DOMAIN type_a AS numeric(2, 1); CREATE DOMAIN type_b AS numeric(2, 0);
    CREATE TABLE papers (body text, audience audience, a bool, b bool);
    INSERT INTO papers VALUES ('secret', 'a', true, false);
--> CREATE TYPE
--> CREATE SEQUENCE
--> CREATE SEQUENCE
--> CREATE DOMAIN
--> CREATE DOMAIN
--> CREATE TABLE
--> INSERT 0 1
[admin] CREATE FUNCTION door() RETURNS bigint SECURITY DEFINER LANGUAGE sql AS $$SELECT count(*) FROM papers WHERE 0.4::type_a > 0$$;
--> CREATE FUNCTION
[eve6] \connect user=eve
[eve6] SELECT door();
--> door:int8
--> 1
[eve6] BEGIN;
--> BEGIN
[eve6] SELECT 1;
--> ?column?:int4
--> 1
[admin] ALTER DOMAIN type_a RENAME TO type_x; ALTER DOMAIN type_b RENAME TO type_a; ALTER DOMAIN type_x RENAME TO type_b;
--> ALTER DOMAIN
--> ALTER DOMAIN
--> ALTER DOMAIN
[eve6] SELECT door();
--> ERROR 40001
--[rc-postgresql]> door:int8
--[rc-postgresql]> 0
--[postgres18]> door:int8
--[postgres18]> 1
[eve6] ROLLBACK;
--> ROLLBACK
[eve6] SELECT door();
--> door:int8
--> 0
--[postgres18]> door:int8
--[postgres18]> 1
[admin] DROP SCHEMA public CASCADE; CREATE SCHEMA public; GRANT USAGE ON SCHEMA public TO eve;
--> DROP SCHEMA
--> CREATE SCHEMA
--> GRANT
[admin] CREATE TYPE audience AS ENUM ('a', 'b');
    CREATE SEQUENCE a; CREATE SEQUENCE b START 1000; CREATE DOMAIN type_a AS numeric(2, 1); CREATE DOMAIN type_b AS numeric(2, 0);
    CREATE TABLE papers (body text, audience audience, a bool, b bool);
    INSERT INTO papers VALUES ('secret', 'a', true, false);
--> CREATE TYPE
--> CREATE SEQUENCE
--> CREATE SEQUENCE
--> CREATE DOMAIN
--> CREATE DOMAIN
--> CREATE TABLE
--> INSERT 0 1
[admin] CREATE VIEW door AS SELECT body FROM papers WHERE (to_jsonb(papers) ->> 'a')::bool; GRANT SELECT ON door TO eve;
--> CREATE VIEW
--> GRANT
[eve7] \connect user=eve
[eve7] SELECT count(*) FROM door;
--> count:int8
--> 1
[eve7] BEGIN;
--> BEGIN
[eve7] SELECT 1;
--> ?column?:int4
--> 1
[admin] ALTER TABLE papers RENAME a TO x; ALTER TABLE papers RENAME b TO a; ALTER TABLE papers RENAME x TO b;
--> ALTER TABLE
--> ALTER TABLE
--> ALTER TABLE
[eve7] SELECT count(*) FROM door;
--> ERROR 40001
--[rc-postgresql]> count:int8
--[rc-postgresql]> 0
[eve7] ROLLBACK;
--> ROLLBACK
[eve7] SELECT count(*) FROM door;
--> count:int8
--> 0
[admin] DROP SCHEMA public CASCADE; CREATE SCHEMA public; GRANT USAGE ON SCHEMA public TO eve;
--> DROP SCHEMA
--> CREATE SCHEMA
--> GRANT
[admin] CREATE TYPE audience AS ENUM ('a', 'b');
    CREATE SEQUENCE a; CREATE SEQUENCE b START 1000; CREATE DOMAIN type_a AS numeric(2, 1); CREATE DOMAIN type_b AS numeric(2, 0);
    CREATE TABLE papers (body text, audience audience, a bool, b bool);
    INSERT INTO papers VALUES ('secret', 'a', true, false);
--> CREATE TYPE
--> CREATE SEQUENCE
--> CREATE SEQUENCE
--> CREATE DOMAIN
--> CREATE DOMAIN
--> CREATE TABLE
--> INSERT 0 1
[admin] CREATE POLICY door ON papers USING ((to_jsonb(papers) ->> 'a')::bool); ALTER TABLE papers ENABLE ROW LEVEL SECURITY; GRANT SELECT ON papers TO eve;
--> CREATE POLICY
--> ALTER TABLE
--> GRANT
[eve8] \connect user=eve
[eve8] SELECT count(*) FROM papers;
--> count:int8
--> 1
[eve8] BEGIN;
--> BEGIN
[eve8] SELECT 1;
--> ?column?:int4
--> 1
[admin] ALTER TABLE papers RENAME a TO x; ALTER TABLE papers RENAME b TO a; ALTER TABLE papers RENAME x TO b;
--> ALTER TABLE
--> ALTER TABLE
--> ALTER TABLE
[eve8] SELECT count(*) FROM papers;
--> ERROR 40001
--[rc-postgresql]> count:int8
--[rc-postgresql]> 0
[eve8] ROLLBACK;
--> ROLLBACK
[eve8] SELECT count(*) FROM papers;
--> count:int8
--> 0
[admin] DROP SCHEMA public CASCADE; CREATE SCHEMA public; GRANT USAGE ON SCHEMA public TO eve;
--> DROP SCHEMA
--> CREATE SCHEMA
--> GRANT
[admin] CREATE TYPE audience AS ENUM ('a', 'b');
    CREATE SEQUENCE a; CREATE SEQUENCE b START 1000; CREATE DOMAIN type_a AS numeric(2, 1); CREATE DOMAIN type_b AS numeric(2, 0);
    CREATE TABLE papers (body text, audience audience, a bool, b bool);
    INSERT INTO papers VALUES ('secret', 'a', true, false);
--> CREATE TYPE
--> CREATE SEQUENCE
--> CREATE SEQUENCE
--> CREATE DOMAIN
--> CREATE DOMAIN
--> CREATE TABLE
--> INSERT 0 1
[admin] CREATE FUNCTION door() RETURNS bigint SECURITY DEFINER LANGUAGE sql AS $$SELECT count(*) FROM papers WHERE (to_jsonb(papers) ->> 'a')::bool$$;
--> CREATE FUNCTION
[eve9] \connect user=eve
[eve9] SELECT door();
--> door:int8
--> 1
[eve9] BEGIN;
--> BEGIN
[eve9] SELECT 1;
--> ?column?:int4
--> 1
[admin] ALTER TABLE papers RENAME a TO x; ALTER TABLE papers RENAME b TO a; ALTER TABLE papers RENAME x TO b;
--> ALTER TABLE
--> ALTER TABLE
--> ALTER TABLE
[eve9] SELECT door();
--> ERROR 40001
--[rc-postgresql]> door:int8
--[rc-postgresql]> 0
[eve9] ROLLBACK;
--> ROLLBACK
[eve9] SELECT door();
--> door:int8
--> 0
