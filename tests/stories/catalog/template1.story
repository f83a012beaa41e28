=== a_tool_manages_databases_and_roles_from_template1
[t] \connect database=template1
[t] SELECT current_database(), (SELECT datistemplate FROM pg_database WHERE datname = 'template1'), (SELECT count(*) FROM pg_database WHERE datname = 'story');
--> current_database:name | datistemplate:bool | count:int8
--> template1 | t | 1
[t] CREATE DATABASE shop;
--> CREATE DATABASE
[t] CREATE ROLE clerk LOGIN;
--> CREATE ROLE
[t] SELECT count(*) FROM pg_tables WHERE schemaname NOT IN ('pg_catalog', 'information_schema');
--> count:int8
--> 0
[s] \connect database=shop
[s] CREATE TABLE seats (id int); INSERT INTO seats VALUES (1);
--> CREATE TABLE
--> INSERT 0 1
[t] SELECT * FROM seats;
--> ERROR 42P01
[s] \disconnect
[t] DROP DATABASE shop;
--> DROP DATABASE
[t] DROP ROLE clerk;
--> DROP ROLE

=== template1_stays_empty
\except postgres: There it can be changed, and every new database is a copy of it.
[t] \connect user=ledgerline database=template1
[t] CREATE SCHEMA tidy;
--> ERROR 0A000
[t] CREATE TABLE seats (id int);
--> ERROR 3F000
[t] CREATE EXTENSION pg_trgm;
--> ERROR 3F000
[t] CREATE TEMPORARY TABLE seats (id int);
--> ERROR 0A000
[t] CREATE PUBLICATION everything FOR ALL TABLES;
--> ERROR 0A000
[t] ALTER DATABASE template1 SET timezone = 'UTC';
--> ERROR 0A000
[t] GRANT CREATE ON DATABASE template1 TO PUBLIC;
--> ERROR 0A000
[t] ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC;
--> ERROR 0A000
[t] DROP DATABASE template1;
--> ERROR 55006
[t] DROP SCHEMA public CASCADE;
--> ERROR 3F000
[t] SELECT count(*) FROM pg_stat_activity WHERE datname = 'template1';
--> count:int8
--> 1
SELECT count(*) FROM pg_database WHERE datname = 'template1';
--> count:int8
--> 0

=== template1_is_closed_to_whom_the_first_database_is
\except postgres: There it has privileges of its own.
[admin] \connect user=ledgerline
[admin] CREATE ROLE guest LOGIN; REVOKE CONNECT ON DATABASE postgres FROM PUBLIC;
--> CREATE ROLE
--> REVOKE
[t] \connect user=guest database=template1
--> ERROR 42501
[admin] GRANT CONNECT ON DATABASE postgres TO PUBLIC;
--> GRANT
[t] \connect user=guest database=template1
[t] CREATE DATABASE mine;
--> ERROR 42501
