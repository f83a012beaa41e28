=== a_merge_that_reads_no_column_is_not_bound_by_policies_for_select
-- Fixed (S2): A MERGE that names no column of its target matches only the rows that the policies for SELECT show, so it updates too few or inserts too many.
[setup] CREATE USER sensor;
--> CREATE ROLE
[setup] CREATE TABLE latest (reading int);
--> CREATE TABLE
[setup] INSERT INTO latest VALUES (1);
--> INSERT 0 1
[setup] GRANT INSERT, UPDATE ON latest TO sensor;
--> GRANT
[setup] ALTER TABLE latest ENABLE ROW LEVEL SECURITY;
--> ALTER TABLE
[setup] CREATE POLICY changes ON latest FOR UPDATE USING (true);
--> CREATE POLICY
[setup] CREATE POLICY adds ON latest FOR INSERT WITH CHECK (true);
--> CREATE POLICY
[sensor] \connect user=sensor
[sensor] UPDATE latest SET reading = 2;
--> UPDATE 1
[sensor] MERGE INTO latest USING (VALUES (3)) new (n) ON true WHEN MATCHED THEN UPDATE SET reading = n WHEN NOT MATCHED THEN INSERT VALUES (n);
--> MERGE 1
[other] TABLE latest ORDER BY 1;
--> reading:int4
--> 3

=== a_restrictive_policy_binds_a_new_member_at_once
-- Fixed (S3): A role that is put in a group which a restrictive policy shuts out goes on reading and writing in its open transaction, and commits.
[admin] CREATE USER seller;
--> CREATE ROLE
[admin] CREATE ROLE suspended;
--> CREATE ROLE
[admin] CREATE TABLE listings (id int PRIMARY KEY);
--> CREATE TABLE
[admin] INSERT INTO listings VALUES (1), (2);
--> INSERT 0 2
[admin] GRANT ALL ON listings TO seller;
--> GRANT
[admin] ALTER TABLE listings ENABLE ROW LEVEL SECURITY;
--> ALTER TABLE
[admin] CREATE POLICY everyone ON listings USING (true);
--> CREATE POLICY
[admin] CREATE POLICY shut_out ON listings AS RESTRICTIVE TO suspended USING (false);
--> CREATE POLICY
[seller] \connect user=seller
[seller] BEGIN;
--> BEGIN
[seller] SELECT count(*) FROM listings;
--> count:int8
--> 2
[admin] GRANT suspended TO seller;
--> GRANT ROLE
[admin] INSERT INTO listings VALUES (3);
--> INSERT 0 1
[seller] SELECT count(*) FROM listings;
--> ERROR 40001
--[rc-postgresql]> count:int8
--[rc-postgresql]> 0
[seller] DELETE FROM listings WHERE id < 3;
--> ERROR 25P02
--[rc-postgresql]> DELETE 0
[seller] COMMIT;
--> ROLLBACK
--[rc-postgresql]> COMMIT
[admin] SELECT count(*) FROM listings;
--> count:int8
--> 3

=== a_revoke_stops_a_policy_or_a_mask_that_asks_for_the_right
-- Fixed (S3): after a REVOKE has returned, an open transaction still reads and deletes the rows that a policy gives by `pg_has_role`, and its deletes commit.
[admin] CREATE ROLE support;
--> CREATE ROLE
[admin] CREATE USER clerk;
--> CREATE ROLE
[admin] CREATE TABLE orders (id int PRIMARY KEY);
--> CREATE TABLE
[admin] INSERT INTO orders VALUES (1), (2);
--> INSERT 0 2
[admin] ALTER TABLE orders ENABLE ROW LEVEL SECURITY;
--> ALTER TABLE
[admin] CREATE POLICY staff ON orders USING (pg_has_role('support', 'member'));
--> CREATE POLICY
[admin] CREATE TABLE fans (email text);
--> CREATE TABLE
[admin] INSERT INTO fans VALUES ('ann@example.com');
--> INSERT 0 1
[admin] CREATE VIEW by_role AS SELECT CASE WHEN pg_has_role('support', 'member') THEN email ELSE '***' END FROM fans;
--> CREATE VIEW
[admin] CREATE VIEW by_column AS SELECT CASE WHEN has_column_privilege('fans', 'email', 'select') THEN email ELSE '***' END FROM fans;
--> CREATE VIEW
[admin] GRANT SELECT, DELETE ON orders, by_role, by_column TO clerk;
--> GRANT
[admin] GRANT support TO clerk;
--> GRANT ROLE
[admin] GRANT SELECT (email) ON fans TO clerk;
--> GRANT
[clerk] \connect user=clerk
[clerk] BEGIN;
--> BEGIN
[clerk] SELECT count(*) FROM orders;
--> count:int8
--> 2
[admin] REVOKE support FROM clerk;
--> REVOKE ROLE
[clerk] SELECT count(*) FROM orders;
--> count:int8
--> 0
[clerk] COMMIT;
--> COMMIT
[admin] GRANT support TO clerk;
--> GRANT ROLE
[admin] GRANT SELECT (email) ON fans TO clerk;
--> GRANT
[clerk2] \connect user=clerk
[clerk2] BEGIN;
--> BEGIN
[clerk2] SELECT count(*) FROM orders;
--> count:int8
--> 2
[admin] REVOKE support FROM clerk;
--> REVOKE ROLE
[clerk2] TABLE by_role;
--> case:text
--> ***
[clerk2] COMMIT;
--> COMMIT
[admin] GRANT support TO clerk;
--> GRANT ROLE
[admin] GRANT SELECT (email) ON fans TO clerk;
--> GRANT
[clerk3] \connect user=clerk
[clerk3] BEGIN;
--> BEGIN
[clerk3] SELECT count(*) FROM orders;
--> count:int8
--> 2
[admin] REVOKE SELECT (email) ON fans FROM clerk;
--> REVOKE
[clerk3] TABLE by_column;
--> case:text
--> ***
[clerk3] COMMIT;
--> COMMIT
[admin] GRANT support TO clerk;
--> GRANT ROLE
[admin] GRANT SELECT (email) ON fans TO clerk;
--> GRANT
[clerk4] \connect user=clerk
[clerk4] BEGIN;
--> BEGIN
[clerk4] SELECT count(*) FROM orders;
--> count:int8
--> 2
[admin] REVOKE support FROM clerk;
--> REVOKE ROLE
[clerk4] DELETE FROM orders;
--> DELETE 0
[clerk4] COMMIT;
--> COMMIT
[admin] SELECT count(*) FROM orders;
--> count:int8
--> 2

=== a_policy_means_what_was_written
-- Fixed (S3): a policy with a cast to `pg_catalog.bpchar` compares only first letters, so `anna` reads the rows of `arno`.
[one] CREATE USER anna;
--> CREATE ROLE
[one] CREATE TABLE wallets (holder text);
--> CREATE TABLE
[one] INSERT INTO wallets VALUES ('anna'), ('arno');
--> INSERT 0 2
[one] GRANT SELECT ON wallets TO anna;
--> GRANT
[one] ALTER TABLE wallets ENABLE ROW LEVEL SECURITY;
--> ALTER TABLE
[one] CREATE POLICY own ON wallets USING (holder::pg_catalog.bpchar = current_user::pg_catalog.bpchar);
--> CREATE POLICY
[anna] \connect user=anna
[anna] TABLE wallets;
--> holder:text
--> anna
