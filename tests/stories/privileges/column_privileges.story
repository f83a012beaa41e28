=== column_privileges
\except ordinary: a superuser takes on the ordinary roles that it is about
CREATE ROLE support;
--> CREATE ROLE
GRANT CREATE ON SCHEMA public TO support;
--> GRANT
CREATE TABLE fans (id int PRIMARY KEY, gone int, name text, hash text UNIQUE, visits int DEFAULT 0);
--> CREATE TABLE
ALTER TABLE fans DROP gone;
--> ALTER TABLE
INSERT INTO fans VALUES (1, 'Ann', 'x');
--> INSERT 0 1
CREATE TABLE guesses (hash text);
--> CREATE TABLE
CREATE VIEW all_fans AS SELECT id, name, hash, upper(hash) AS loud FROM fans;
--> CREATE VIEW
GRANT SELECT (id, name), UPDATE (name, visits), INSERT (id, name), REFERENCES (id) ON fans TO support;
--> GRANT
GRANT SELECT (id), UPDATE (name) ON all_fans TO support;
--> GRANT
GRANT SELECT ON guesses TO support;
--> GRANT
GRANT DELETE (id) ON fans TO support;
--> ERROR 0LP01
GRANT SELECT (missing) ON fans TO support;
--> ERROR 42703
SELECT attname, attacl::text FROM pg_attribute WHERE attrelid = 'fans'::regclass AND attacl IS NOT NULL;
--> attname:name | attacl:text
--> id | {support=arx/ledgerline}
--> name | {support=arw/ledgerline}
--> visits | {support=w/ledgerline}
SET ROLE support;
--> SET
SELECT id, name FROM fans;
--> id:int4 | name:text
--> 1 | Ann
SELECT count(*) FROM fans;
--> count:int8
--> 1
SELECT hash FROM fans;
--> ERROR 42501
SELECT * FROM fans;
--> ERROR 42501
SELECT fans FROM fans;
--> ERROR 42501
SELECT to_json(f.*) FROM fans f;
--> ERROR 42501
SELECT ROW(f.*) FROM fans f;
--> ERROR 42501
SELECT (f).hash FROM fans f;
--> ERROR 42501
SELECT c FROM fans f (a, b, c);
--> ERROR 42501
SELECT id FROM (SELECT * FROM fans) f;
--> ERROR 42501
SELECT id FROM fans WHERE hash = 'x';
--> ERROR 42501
SELECT id FROM fans ORDER BY hash;
--> ERROR 42501
SELECT count(*) FROM fans GROUP BY hash;
--> ERROR 42501
SELECT DISTINCT ON (hash) id FROM fans;
--> ERROR 42501
SELECT rank() OVER (ORDER BY hash) FROM fans;
--> ERROR 42501
SELECT id FROM fans NATURAL JOIN guesses;
--> ERROR 42501
SELECT j.hash FROM (fans JOIN (SELECT 1 AS id) o USING (id)) j;
--> ERROR 42501
SELECT j FROM (fans JOIN (SELECT 1 AS id) o USING (id)) j;
--> ERROR 42501
SELECT j.name FROM (fans JOIN (SELECT 1 AS id) o USING (id)) j;
--> name:text
--> Ann
SELECT (SELECT fans.hash) FROM fans;
--> ERROR 42501
SELECT l FROM fans, length(hash) l;
--> ERROR 42501
SELECT id FROM fans FOR UPDATE;
--> id:int4
--> 1
TABLE fans;
--> ERROR 42501
UPDATE fans SET name = 'Anne' WHERE id = 1 RETURNING name;
--> name:text
--> Anne
UPDATE fans SET name = hash;
--> ERROR 42501
UPDATE fans SET hash = 'y';
--> ERROR 42501
UPDATE fans SET visits = visits + 1;
--> ERROR 42501
UPDATE fans SET visits = 1;
--> UPDATE 1
UPDATE fans SET (name, hash) = (SELECT 'a', 'b');
--> ERROR 42501
UPDATE fans SET name = 'Ann' RETURNING *;
--> ERROR 42501
DELETE FROM fans;
--> ERROR 42501
INSERT INTO fans VALUES (2, 'Bob');
--> INSERT 0 1
INSERT INTO fans VALUES (3, 'Cy', 'z');
--> ERROR 42501
INSERT INTO fans (id, hash) SELECT 3, 'z';
--> ERROR 42501
INSERT INTO fans VALUES (2, 'Rob') ON CONFLICT (id) DO UPDATE SET name = excluded.name;
--> INSERT 0 1
INSERT INTO fans VALUES (2, 'Rob') ON CONFLICT (id) DO UPDATE SET name = fans.hash;
--> ERROR 42501
INSERT INTO fans VALUES (2, 'Rob') ON CONFLICT (id) DO UPDATE SET hash = 'y';
--> ERROR 42501
INSERT INTO fans VALUES (4, 'Di') ON CONFLICT (hash) DO NOTHING;
--> ERROR 42501
INSERT INTO fans VALUES (4, 'Di') ON CONFLICT ON CONSTRAINT fans_hash_key DO NOTHING;
--> ERROR 42501
MERGE INTO fans USING (VALUES (1)) v (n) ON id = n WHEN MATCHED THEN UPDATE SET name = 'A';
--> MERGE 1
MERGE INTO fans USING (VALUES (1)) v (n) ON id = n WHEN MATCHED THEN UPDATE SET hash = 'A';
--> ERROR 42501
MERGE INTO fans USING (VALUES (1)) v (n) ON id = n WHEN MATCHED AND hash = 'x' THEN DO NOTHING;
--> ERROR 42501
SELECT id FROM all_fans;
--> id:int4
--> 1
--> 2
SELECT loud FROM all_fans;
--> ERROR 42501
UPDATE all_fans SET name = 'B' WHERE id = 1;
--> UPDATE 1
UPDATE all_fans SET name = loud;
--> ERROR 42501
UPDATE all_fans SET hash = 'B';
--> ERROR 42501
CREATE TABLE notes (fan int REFERENCES fans);
--> CREATE TABLE
CREATE TABLE probes (hash text REFERENCES fans (hash));
--> ERROR 42501
SELECT has_column_privilege('fans', 'name', 'SELECT'), has_column_privilege('fans', 'hash', 'SELECT'), has_any_column_privilege('fans', 'UPDATE'), has_table_privilege('fans', 'SELECT');
--> has_column_privilege:bool | has_column_privilege:bool | has_any_column_privilege:bool | has_table_privilege:bool
--> t | f | t | f
SELECT column_name FROM information_schema.columns WHERE table_name = 'fans';
--> column_name:name
--> id
--> name
--> visits
SELECT column_name, privilege_type FROM information_schema.column_privileges WHERE table_name = 'fans';
--> column_name:name | privilege_type:varchar
--> id | INSERT
--> id | REFERENCES
--> id | SELECT
--> name | INSERT
--> name | SELECT
--> name | UPDATE
--> visits | UPDATE
RESET ROLE;
--> RESET
REVOKE SELECT (name) ON fans FROM support;
--> REVOKE
REVOKE UPDATE ON fans FROM support;
--> REVOKE
SET ROLE support;
--> SET
SELECT name FROM fans;
--> ERROR 42501
SELECT id FROM fans;
--> id:int4
--> 1
--> 2
UPDATE fans SET name = 'C';
--> ERROR 42501
RESET ROLE;
--> RESET
DROP TABLE notes, guesses;
--> DROP TABLE
REVOKE CREATE ON SCHEMA public FROM support;
--> REVOKE
DROP ROLE support;
--> ERROR 2BP01
REVOKE ALL ON fans, all_fans FROM support;
--> REVOKE
DROP ROLE support;
--> DROP ROLE

-- Roles that manage roles.
CREATE ROLE vault CREATEROLE;
--> CREATE ROLE
CREATE ROLE readers IN ROLE pg_read_all_data;
--> CREATE ROLE
CREATE ROLE writers IN ROLE pg_write_all_data;
--> CREATE ROLE
CREATE ROLE chief SUPERUSER;
--> CREATE ROLE
GRANT readers TO vault WITH ADMIN OPTION;
--> GRANT ROLE
SET SESSION AUTHORIZATION vault;
--> SET
CREATE ROLE today LOGIN VALID UNTIL '2099-01-01' IN ROLE readers;
--> CREATE ROLE
CREATE ROLE aloof NOINHERIT IN ROLE readers;
--> CREATE ROLE
CREATE ROLE greedy IN ROLE writers;
--> ERROR 42501
--[postgres15]> CREATE ROLE
CREATE ROLE greedy SUPERUSER;
--> ERROR 42501
CREATE ROLE greedy CREATEDB;
--> ERROR 42501
--[postgres15]> ERROR 42710
CREATE ROLE greedy REPLICATION;
--> ERROR 42501
CREATE ROLE greedy BYPASSRLS;
--> ERROR 42501
ALTER ROLE today BYPASSRLS;
--> ERROR 42501
ALTER ROLE vault CREATEDB;
--> ERROR 42501
--[postgres15]> ALTER ROLE
ALTER ROLE today PASSWORD 'new' CONNECTION LIMIT 2;
--> ALTER ROLE
ALTER ROLE today SET statement_timeout = '1s';
--> ALTER ROLE
ALTER ROLE writers PASSWORD 'new';
--> ERROR 42501
--[postgres15]> ALTER ROLE
ALTER ROLE writers SET statement_timeout = '1s';
--> ERROR 42501
--[postgres15]> ALTER ROLE
ALTER ROLE chief PASSWORD 'new';
--> ERROR 42501
ALTER ROLE ALL SET statement_timeout = '1s';
--> ERROR 42501
GRANT writers TO vault;
--> ERROR 42501
--[postgres15]> GRANT ROLE
GRANT pg_write_all_data TO today;
--> ERROR 42501
--[postgres15]> GRANT ROLE
GRANT chief TO today;
--> ERROR 42501
DROP ROLE writers;
--> ERROR 42501
--[postgres15]> DROP ROLE
SET ROLE today;
--> ERROR 42501
SELECT rolname, rolinherit, rolcreaterole, rolvaliduntil FROM pg_roles WHERE rolname IN ('today', 'aloof', 'vault');
--> rolname:name | rolinherit:bool | rolcreaterole:bool | rolvaliduntil:timestamptz
--> aloof | f | f | NULL
--> today | t | f | 2099-01-01 00:00:00+00
--> vault | t | t | NULL
SELECT has_table_privilege('today', 'fans', 'SELECT'), has_table_privilege('today', 'fans', 'INSERT'), has_table_privilege('aloof', 'fans', 'SELECT'), has_table_privilege('writers', 'fans', 'DELETE');
--> has_table_privilege:bool | has_table_privilege:bool | has_table_privilege:bool | has_table_privilege:bool
--> t | f | f | t
--[postgres15]> ERROR 42704
SELECT pg_has_role('aloof', 'readers', 'MEMBER'), pg_has_role('aloof', 'readers', 'USAGE');
--> pg_has_role:bool | pg_has_role:bool
--> t | f
SET SESSION AUTHORIZATION aloof;
--> SET
SELECT id FROM fans;
--> ERROR 42501
SET ROLE readers;
--> SET
SELECT id FROM fans;
--> id:int4
--> 1
--> 2
CREATE ROLE other;
--> ERROR 42501
GRANT readers TO writers;
--> ERROR 42501
--[postgres15]> ERROR 42704
RESET SESSION AUTHORIZATION;
--> RESET
SET ROLE vault;
--> SET
DROP ROLE today, aloof;
--> DROP ROLE
RESET ROLE;
--> RESET
REVOKE ADMIN OPTION FOR readers FROM vault;
--> REVOKE ROLE
SET ROLE vault;
--> SET
SELECT count(*) FROM fans;
--> count:int8
--> 2
GRANT readers TO writers;
--> ERROR 42501
--[postgres15]> ERROR 42704
RESET ROLE;
--> RESET
DROP ROLE vault, readers, writers, chief;
--> DROP ROLE
--[postgres15]> ERROR 42704
