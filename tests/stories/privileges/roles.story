=== a_dropped_roles_session_gains_no_rights
-- Fixed (S3): DROP ROLE turns the role's open sessions into superusers.
[admin] CREATE TABLE secret (v text);
--> CREATE TABLE
[admin] INSERT INTO secret VALUES ('classified');
--> INSERT 0 1
[admin] CREATE USER leaver;
--> CREATE ROLE
[leaver] \connect user=leaver
[admin] DROP ROLE leaver;
--> DROP ROLE
[leaver] CREATE FUNCTION pg_temp.f() RETURNS text SECURITY DEFINER LANGUAGE plpgsql AS
              $$ BEGIN CREATE USER backdoor SUPERUSER; RETURN (SELECT v FROM secret); END $$;
--> ERROR 42501
--[postgres]> ERROR 42704
[leaver] SELECT pg_temp.f();
--> ERROR 42501
--[prepared]> ERROR 42883
--[postgres]> ERROR 3F000
[admin] SELECT count(*) FROM pg_roles WHERE rolname = 'backdoor';
--> count:int8
--> 0

=== a_grant_of_a_membership_meets_an_open_revoke
-- Fixed (S5): A `GRANT` of a membership passes an open `REVOKE` of it and reports success, and the member ends without the role.
\except ordinary: between ordinary admins the bug is open, and an_admins_grant_of_a_membership_meets_an_open_revoke shows it
[b] \connect
[a] CREATE ROLE staff;
--> CREATE ROLE
[a] CREATE ROLE ann IN ROLE staff;
--> CREATE ROLE
[a] BEGIN;
--> BEGIN
[a] REVOKE staff FROM ann;
--> REVOKE ROLE
[b] GRANT staff TO ann;
--> waits
--[postgres15]> GRANT ROLE
[a] COMMIT;
--> COMMIT
[b] ...
--> GRANT ROLE
--[postgres15]> idle
[b] SELECT pg_has_role('ann', 'staff', 'member');
--> pg_has_role:bool
--> t
--[postgres15]> pg_has_role:bool
--[postgres15]> f

=== a_migration_as_its_own_new_role_commits_beside_a_strangers_revoke
-- Fixed (S5): A migration that creates a role and takes it on fails at `COMMIT` with 40001, if an unrelated role has lost a right meanwhile.
[owner] CREATE USER deployer CREATEROLE;
--> CREATE ROLE
[owner] CREATE USER stranger;
--> CREATE ROLE
[owner] CREATE TABLE notes ();
--> CREATE TABLE
[owner] GRANT ALL ON notes TO stranger;
--> GRANT
[owner] GRANT ALL ON SCHEMA public TO PUBLIC;
--> GRANT
[deployer] \connect user=deployer
[deployer] BEGIN;
--> BEGIN
[deployer] CREATE ROLE tenant;
--> CREATE ROLE
[deployer] GRANT tenant TO deployer;
--> GRANT ROLE
[deployer] SET ROLE tenant;
--> SET
[deployer] CREATE TABLE seats ();
--> CREATE TABLE
[owner] REVOKE ALL ON notes FROM stranger;
--> REVOKE
[deployer] COMMIT;
--> COMMIT

=== a_migration_as_its_own_new_role_goes_on_beside_a_strangers_revoke
-- Fixed (S5): A migration that has taken on its own new role gets 42501 for its next statement, once a stranger's unrelated `REVOKE` commits.
\except ordinary: a superuser takes on the roles that it is about
[a] \connect
[b] CREATE ROLE stranger;
--> CREATE ROLE
[b] CREATE TABLE u (i int);
--> CREATE TABLE
[b] GRANT SELECT ON u TO stranger;
--> GRANT
[b] CREATE SCHEMA app;
--> CREATE SCHEMA
[a] BEGIN;
--> BEGIN
[a] CREATE ROLE app;
--> CREATE ROLE
[a] GRANT ALL ON SCHEMA app TO app;
--> GRANT
[a] SET ROLE app;
--> SET
[a] CREATE TABLE app.one (i int);
--> CREATE TABLE
[b] REVOKE SELECT ON u FROM stranger;
--> REVOKE
[a] CREATE TABLE app.two (i int); COMMIT;
--> CREATE TABLE
--> COMMIT

=== a_revoke_meets_a_schemas_new_default_privilege_and_an_open_membership
-- Fixed (S3): `ALTER DEFAULT PRIVILEGES IN SCHEMA … REVOKE` overlooks a grant from after its snapshot, and `REVOKE role` passes an open `GRANT`. The role goes on reading.
[revoker] \connect
[granter] CREATE USER clerk;
--> CREATE ROLE
[granter] CREATE ROLE staff;
--> CREATE ROLE
[granter] CREATE TABLE wages AS SELECT 1 AS n;
--> SELECT 1
[granter] GRANT SELECT ON wages TO staff;
--> GRANT
[revoker] BEGIN;
--> BEGIN
[revoker] SELECT 1;
--> ?column?:int4
--> 1
[granter] ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT ON TABLES TO clerk;
--> ALTER DEFAULT PRIVILEGES
[revoker] ALTER DEFAULT PRIVILEGES IN SCHEMA public REVOKE SELECT ON TABLES FROM clerk;
--> ALTER DEFAULT PRIVILEGES
[revoker] COMMIT;
--> COMMIT
[revoker] CREATE TABLE wallets AS SELECT 'secret'::text AS pin;
--> SELECT 1
[clerk] \connect user=clerk
[clerk] TABLE wallets;
--> ERROR 42501
[granter] BEGIN;
--> BEGIN
[granter] GRANT staff TO clerk;
--> GRANT ROLE
[revoker] REVOKE staff FROM clerk;
--> waits
--[postgres15]> REVOKE ROLE
[granter] COMMIT;
--> COMMIT
[revoker] ...
--> REVOKE ROLE
--[postgres15]> idle
[clerk2] \connect user=clerk
[clerk2] TABLE wages;
--> ERROR 42501
--[postgres15]> n:int4
--[postgres15]> 1

=== a_superuser_and_an_admin_pass_each_others_open_membership
-- Fixed (S5): Between a superuser and a holder of ADMIN OPTION, a `REVOKE` must neither wait for the other's open `GRANT` of the membership nor fail it.
\except postgres18: there, the `REVOKE staff FROM` of session revoker has to wait
\except ordinary: it needs a superuser beside the roles that it is about
[owner] CREATE ROLE staff;
--> CREATE ROLE
[owner] CREATE USER boss;
--> CREATE ROLE
[owner] CREATE USER chief SUPERUSER;
--> CREATE ROLE
[owner] GRANT staff TO boss WITH ADMIN OPTION;
--> GRANT ROLE
[owner] CREATE ROLE ann;
--> CREATE ROLE
[granter] \connect user=boss
[revoker] \connect user=chief
[revoker] SET lock_timeout = '5s';
--> SET
[granter] BEGIN;
--> BEGIN
[granter] GRANT staff TO ann;
--> GRANT ROLE
[revoker] REVOKE staff FROM ann;
--> REVOKE ROLE
[granter] COMMIT;
--> COMMIT
[owner] SELECT pg_has_role('ann', 'staff', 'member');
--> pg_has_role:bool
--> t
[owner] CREATE ROLE bob;
--> CREATE ROLE
[granter2] \connect user=chief
[revoker2] \connect user=boss
[revoker2] SET lock_timeout = '5s';
--> SET
[granter2] BEGIN;
--> BEGIN
[granter2] GRANT staff TO bob;
--> GRANT ROLE
[revoker2] REVOKE staff FROM bob;
--> REVOKE ROLE
[granter2] COMMIT;
--> COMMIT
[owner] SELECT pg_has_role('bob', 'staff', 'member');
--> pg_has_role:bool
--> t

=== an_admins_revoke_meets_an_open_membership
-- Fixed (S5): A `REVOKE` of a membership by a holder of ADMIN OPTION passes the same admin's open `GRANT`, and the member stays. PostgreSQL waits, and revokes.
[owner] CREATE ROLE staff;
--> CREATE ROLE
[owner] CREATE ROLE ann;
--> CREATE ROLE
[owner] CREATE USER boss;
--> CREATE ROLE
[owner] GRANT staff TO boss WITH ADMIN OPTION;
--> GRANT ROLE
[a] \connect user=boss
[b] \connect user=boss
[a] BEGIN;
--> BEGIN
[a] GRANT staff TO ann;
--> GRANT ROLE
[b] REVOKE staff FROM ann;
--> waits
--[postgres15]> REVOKE ROLE
[a] COMMIT;
--> COMMIT
[b] ...
--> REVOKE ROLE
--[postgres15]> idle
[owner] SELECT pg_has_role('ann', 'staff', 'member');
--> pg_has_role:bool
--> f
--[postgres15]> pg_has_role:bool
--[postgres15]> t

=== changes_of_two_groups_members_do_not_deadlock
-- Fixed (S5): Two superusers' blocks that each set the members of a different group end in 40P01, if each `REVOKE` names a non-member whom the other has just given a role.
[b] \connect
[a] CREATE ROLE sales;
--> CREATE ROLE
[a] CREATE ROLE support;
--> CREATE ROLE
[a] CREATE ROLE ann;
--> CREATE ROLE
[a] CREATE ROLE bob;
--> CREATE ROLE
[a] CREATE ROLE cy IN ROLE sales;
--> CREATE ROLE
[a] CREATE ROLE di IN ROLE support;
--> CREATE ROLE
[a] BEGIN;
--> BEGIN
[a] GRANT sales TO ann;
--> GRANT ROLE
[b] BEGIN;
--> BEGIN
[b] GRANT support TO bob;
--> GRANT ROLE
[a] REVOKE sales FROM bob, cy; COMMIT;
--> REVOKE ROLE
--> COMMIT
[b] REVOKE support FROM ann, di; COMMIT;
--> REVOKE ROLE
--> COMMIT
[b] ROLLBACK;
--> ROLLBACK
[a] ROLLBACK;
--> ROLLBACK
[a] DROP ROLE ann, bob, cy, di;
--> DROP ROLE
[a] CREATE ROLE ann;
--> CREATE ROLE
[a] CREATE ROLE bob;
--> CREATE ROLE
[a] CREATE ROLE cy IN ROLE sales;
--> CREATE ROLE
[a] CREATE ROLE di IN ROLE support;
--> CREATE ROLE
[a] BEGIN;
--> BEGIN
[a] GRANT sales TO ann;
--> GRANT ROLE
[b] BEGIN;
--> BEGIN
[b] GRANT support TO bob;
--> GRANT ROLE
[a] REVOKE sales FROM bob; COMMIT;
--> REVOKE ROLE
--> COMMIT
[b] REVOKE support FROM ann; COMMIT;
--> REVOKE ROLE
--> COMMIT
[b] ROLLBACK;
--> ROLLBACK
[a] ROLLBACK;
--> ROLLBACK
[a] DROP ROLE ann, bob, cy, di;
--> DROP ROLE

=== each_way_to_end_a_membership_meets_an_open_grant
-- Fixed (S5): A `REVOKE` of several memberships, or `ALTER GROUP … DROP USER`, passes an open `GRANT` of one of them, and that member stays.
\except postgres: 15 lets such a REVOKE pass, so that the member stays, and 18 waits in further places
[owner] CREATE ROLE staff;
--> CREATE ROLE
[owner] CREATE ROLE ann;
--> CREATE ROLE
[owner] CREATE ROLE bob;
--> CREATE ROLE
[owner] CREATE USER boss;
--> CREATE ROLE
[owner] CREATE USER mallory;
--> CREATE ROLE
[owner] GRANT staff TO boss, mallory WITH ADMIN OPTION;
--> GRANT ROLE
[granter] \connect user=boss
[revoker] \connect user=boss
[owner] GRANT staff TO bob;
--> GRANT ROLE
[owner] REVOKE staff FROM ann;
--> REVOKE ROLE
[granter] BEGIN;
--> BEGIN
[granter] GRANT staff TO ann;
--> GRANT ROLE
[revoker] REVOKE staff FROM ann, bob;
--> waits
[granter] COMMIT;
--> COMMIT
[revoker] ...
--> REVOKE ROLE
[owner] SELECT pg_has_role('ann', 'staff', 'member');
--> pg_has_role:bool
--> f
[owner] GRANT staff TO bob;
--> GRANT ROLE
[owner] REVOKE staff FROM ann;
--> REVOKE ROLE
[granter] BEGIN;
--> BEGIN
[granter] GRANT staff TO ann;
--> GRANT ROLE
[revoker] ALTER GROUP staff DROP USER ann;
--> waits
[granter] COMMIT;
--> COMMIT
[revoker] ...
--> ALTER ROLE
[owner] SELECT pg_has_role('ann', 'staff', 'member');
--> pg_has_role:bool
--> f
[owner] GRANT staff TO bob;
--> GRANT ROLE
[owner] REVOKE staff FROM ann;
--> REVOKE ROLE
[granter] BEGIN;
--> BEGIN
[granter] GRANT staff TO ann;
--> GRANT ROLE
[revoker] BEGIN; SELECT 1; REVOKE staff FROM ann, bob; COMMIT;
--> waits
[granter] COMMIT;
--> COMMIT
[revoker] ...
--> BEGIN
--> ?column?:int4
--> 1
--> REVOKE ROLE
--> COMMIT
[owner] SELECT pg_has_role('ann', 'staff', 'member');
--> pg_has_role:bool
--> f
[owner] GRANT staff TO mallory WITH ADMIN OPTION;
--> GRANT ROLE
[mallory] \connect user=mallory
[mallory] BEGIN;
--> BEGIN
[mallory] GRANT staff TO mallory, ann;
--> GRANT ROLE
[mallory] REVOKE staff FROM bob;
--> REVOKE ROLE
[revoker] SET lock_timeout = '5s';
--> SET
[revoker] REVOKE staff FROM mallory;
--> REVOKE ROLE
[mallory] COMMIT;
--> ERROR 40001
[granter2] \connect
[revoker2] \connect
[granter] \disconnect
[revoker] \disconnect
[owner] GRANT staff TO bob;
--> GRANT ROLE
[owner] REVOKE staff FROM ann;
--> REVOKE ROLE
[granter2] BEGIN;
--> BEGIN
[granter2] GRANT staff TO ann;
--> GRANT ROLE
[revoker2] REVOKE staff FROM ann, bob;
--> waits
[granter2] COMMIT;
--> COMMIT
[revoker2] ...
--> REVOKE ROLE
[owner] SELECT pg_has_role('ann', 'staff', 'member');
--> pg_has_role:bool
--> f
[owner] GRANT staff TO bob;
--> GRANT ROLE
[owner] REVOKE staff FROM ann;
--> REVOKE ROLE
[granter2] BEGIN;
--> BEGIN
[granter2] GRANT staff TO ann;
--> GRANT ROLE
[revoker2] ALTER GROUP staff DROP USER ann;
--> waits
[granter2] COMMIT;
--> COMMIT
[revoker2] ...
--> ALTER ROLE
[owner] SELECT pg_has_role('ann', 'staff', 'member');
--> pg_has_role:bool
--> f
[owner] GRANT staff TO bob;
--> GRANT ROLE
[owner] REVOKE staff FROM ann;
--> REVOKE ROLE
[granter2] BEGIN;
--> BEGIN
[granter2] GRANT staff TO ann;
--> GRANT ROLE
[revoker2] BEGIN; SELECT 1; REVOKE staff FROM ann, bob; COMMIT;
--> waits
[granter2] COMMIT;
--> COMMIT
[revoker2] ...
--> BEGIN
--> ?column?:int4
--> 1
--> REVOKE ROLE
--> COMMIT
[owner] SELECT pg_has_role('ann', 'staff', 'member');
--> pg_has_role:bool
--> f
[owner] GRANT staff TO mallory WITH ADMIN OPTION;
--> GRANT ROLE
[mallory2] \connect user=mallory
[mallory] \disconnect
[mallory2] BEGIN;
--> BEGIN
[mallory2] GRANT staff TO mallory, ann;
--> GRANT ROLE
[mallory2] REVOKE staff FROM bob;
--> REVOKE ROLE
[revoker2] SET lock_timeout = '5s';
--> SET
[revoker2] REVOKE staff FROM mallory;
--> REVOKE ROLE
[mallory2] COMMIT;
--> ERROR 40001
[first] \connect user=boss
[second] \connect user=boss
[first] BEGIN;
--> BEGIN
[first] REVOKE staff FROM ann;
--> REVOKE ROLE
[second] SET lock_timeout = '5s'; REVOKE staff FROM ann;
--> SET
--> REVOKE ROLE
[first] COMMIT;
--> COMMIT
[owner] CREATE TABLE seen AS SELECT 1 AS n;
--> SELECT 1
[owner] GRANT SELECT ON seen TO boss;
--> GRANT
[owner] GRANT staff TO bob;
--> GRANT ROLE
[second] BEGIN;
--> BEGIN
[second] TABLE seen;
--> n:int4
--> 1
[owner] UPDATE seen SET n = 2;
--> UPDATE 1
[first] BEGIN;
--> BEGIN
[first] GRANT staff TO ann;
--> GRANT ROLE
[second] REVOKE staff FROM ann, bob; COMMIT;
--> waits
[first] COMMIT;
--> COMMIT
[second] ...
--> ERROR 40001
--[rc-postgresql]> REVOKE ROLE
--[rc-postgresql]> COMMIT

=== resetting_the_session_user_brings_back_the_default_role
-- Fixed (S2): RESET SESSION AUTHORIZATION leaves a session without the role that its login's default gave it, so a pooled connection then reads past its policies.
\except ordinary: a superuser takes on the roles that it is about
[setup] CREATE ROLE shop LOGIN;
--> CREATE ROLE
[setup] CREATE ROLE tenant;
--> CREATE ROLE
[setup] GRANT tenant TO shop;
--> GRANT ROLE
[setup] ALTER ROLE shop SET role = tenant;
--> ALTER ROLE
[setup] CREATE TABLE orders AS SELECT generate_series(1, 5) AS id;
--> SELECT 5
[setup] GRANT SELECT ON orders TO tenant;
--> GRANT
[setup] ALTER TABLE orders ENABLE ROW LEVEL SECURITY;
--> ALTER TABLE
[setup] CREATE POLICY own ON orders USING (id = 1);
--> CREATE POLICY
[setup] ALTER TABLE orders OWNER TO shop;
--> ALTER TABLE
[client] \connect user=shop
[client] DISCARD ALL;
--> DISCARD ALL
[client] SELECT current_user::text, count(*) FROM orders;
--> current_user:text | count:int8
--> tenant | 1
[client2] \connect user=shop
[client2] SET SESSION AUTHORIZATION DEFAULT; RESET ALL;
--> SET
--> RESET
[client2] SELECT current_user::text, count(*) FROM orders;
--> current_user:text | count:int8
--> tenant | 1
[client3] \connect user=shop
[client3] RESET SESSION AUTHORIZATION;
--> RESET
[client3] SELECT current_user::text, count(*) FROM orders;
--> current_user:text | count:int8
--> tenant | 1
