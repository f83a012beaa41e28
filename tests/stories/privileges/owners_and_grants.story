=== a_delete_through_a_view_needs_the_right_on_its_table
-- Fixed (S3): A role that may only read a table can delete all its rows, through a temporary view that it makes itself.
\except ordinary: it needs a superuser beside the roles that it is about
[admin] CREATE USER analyst;
--> CREATE ROLE
[admin] CREATE USER auditor;
--> CREATE ROLE
[admin] CREATE USER clerk;
--> CREATE ROLE
[admin] GRANT pg_read_all_data TO auditor;
--> GRANT ROLE
[admin] CREATE TABLE wallets (id int PRIMARY KEY, balance int);
--> CREATE TABLE
[admin] GRANT SELECT (id) ON wallets TO analyst;
--> GRANT
[admin] CREATE VIEW mine WITH (security_invoker) AS SELECT id FROM wallets;
--> CREATE VIEW
[admin] GRANT SELECT ON wallets TO clerk;
--> GRANT
[admin] GRANT ALL ON mine TO clerk;
--> GRANT
[admin] DELETE FROM wallets;
--> DELETE 0
[admin] INSERT INTO wallets VALUES (1, 10), (2, 20), (3, 30);
--> INSERT 0 3
[session] \connect user=analyst
[session] DELETE FROM wallets;
--> ERROR 42501
[admin] SELECT count(*) FROM wallets;
--> count:int8
--> 3
[session] \disconnect
[admin] DELETE FROM wallets;
--> DELETE 3
[admin] INSERT INTO wallets VALUES (1, 10), (2, 20), (3, 30);
--> INSERT 0 3
[session2] \connect user=analyst
[session2] CREATE TEMP VIEW v AS SELECT id FROM wallets;
--> CREATE VIEW
[session2] DELETE FROM v;
--> ERROR 42501
[admin] SELECT count(*) FROM wallets;
--> count:int8
--> 3
[session2] \disconnect
[admin] DELETE FROM wallets;
--> DELETE 3
[admin] INSERT INTO wallets VALUES (1, 10), (2, 20), (3, 30);
--> INSERT 0 3
[session3] \connect user=auditor
[session3] CREATE TEMP VIEW v AS SELECT id FROM wallets;
--> CREATE VIEW
[session3] DELETE FROM v WHERE id = 2;
--> ERROR 42501
[admin] SELECT count(*) FROM wallets;
--> count:int8
--> 3
[session3] \disconnect
[admin] DELETE FROM wallets;
--> DELETE 3
[admin] INSERT INTO wallets VALUES (1, 10), (2, 20), (3, 30);
--> INSERT 0 3
[session4] \connect user=clerk
[session4] DELETE FROM mine WHERE id < 3;
--> ERROR 42501
[admin] SELECT count(*) FROM wallets;
--> count:int8
--> 3

=== a_domains_owner_can_constrain_it_although_another_role_uses_it
-- Fixed (S5): A domain's owner gets 42501, "must be owner of table", for ADD CHECK or SET NOT NULL once any other role has a column of that domain.
[setup] CREATE USER maker;
--> CREATE ROLE
[setup] CREATE USER other;
--> CREATE ROLE
[setup] GRANT CREATE ON SCHEMA public TO maker, other;
--> GRANT
[maker] \connect user=maker
[maker] CREATE DOMAIN price AS int;
--> CREATE DOMAIN
[maker] ALTER DOMAIN price ADD CHECK (VALUE < 1000);
--> ALTER DOMAIN
[other] \connect user=other
[other] CREATE TABLE offers (amount price);
--> CREATE TABLE
[maker] ALTER DOMAIN price ADD CHECK (VALUE > 0);
--> ALTER DOMAIN
[maker] ALTER DOMAIN price SET NOT NULL;
--> ALTER DOMAIN

=== a_foreign_keys_action_runs_as_the_owner_of_its_table
-- Fixed (S3): the BEFORE triggers and the defaults that a foreign key's action runs have the rights of whoever changed the parent.
\except ordinary: it needs a superuser beside the roles that it is about
[admin] CREATE USER owner;
--> CREATE ROLE
[admin] CREATE USER clerk;
--> CREATE ROLE
[admin] GRANT CREATE ON SCHEMA public TO owner;
--> GRANT
[admin] CREATE TABLE events (id int PRIMARY KEY);
--> CREATE TABLE
[admin] INSERT INTO events VALUES (0), (1), (2), (3);
--> INSERT 0 4
[admin] GRANT REFERENCES ON events TO owner;
--> GRANT
[admin] GRANT SELECT, DELETE ON events TO clerk;
--> GRANT
[owner] \connect user=owner
[clerk] \connect user=clerk
[owner] CREATE TABLE audit (event int, who text);
--> CREATE TABLE
[owner] CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit VALUES (OLD.event, current_user); RETURN OLD; END $$;
--> CREATE FUNCTION
[owner] CREATE TABLE seats (event int REFERENCES events ON DELETE CASCADE);
--> CREATE TABLE
[owner] INSERT INTO seats VALUES (1), (2);
--> INSERT 0 2
[owner] CREATE TRIGGER note BEFORE DELETE ON seats FOR EACH ROW EXECUTE FUNCTION note();
--> CREATE TRIGGER
[owner] CREATE SEQUENCE numbers;
--> CREATE SEQUENCE
[owner] CREATE TABLE posters (event int DEFAULT 0 * nextval('numbers') REFERENCES events ON DELETE SET DEFAULT);
--> CREATE TABLE
[owner] INSERT INTO posters VALUES (3);
--> INSERT 0 1
[admin] DELETE FROM events WHERE id = 1;
--> DELETE 1
[admin] SELECT who FROM audit WHERE event = 1;
--> who:text
--> owner
[clerk] DELETE FROM events WHERE id = 2;
--> DELETE 1
[clerk] DELETE FROM events WHERE id = 3;
--> DELETE 1

=== a_former_owner_keeps_no_rights
-- Fixed (S3): whoever has granted rights on her own object to herself keeps them all after the object is taken from her.
\except ordinary: a superuser gives objects to the roles that it is about
[admin] CREATE USER contractor;
--> CREATE ROLE
[admin] CREATE USER shop;
--> CREATE ROLE
[admin] CREATE SCHEMA books AUTHORIZATION contractor;
--> CREATE SCHEMA
[admin] GRANT USAGE ON SCHEMA books TO PUBLIC;
--> GRANT
[contractor] \connect user=contractor
[contractor] CREATE TABLE books.wallets (cents int);
--> CREATE TABLE
[contractor] GRANT ALL ON books.wallets TO contractor;
--> GRANT
[contractor] GRANT ALL ON SCHEMA books TO contractor;
--> GRANT
[admin] ALTER SCHEMA books OWNER TO shop;
--> ALTER SCHEMA
[admin] ALTER TABLE books.wallets OWNER TO shop;
--> ALTER TABLE
[admin] INSERT INTO books.wallets VALUES (100);
--> INSERT 0 1
[contractor] SELECT cents FROM books.wallets;
--> ERROR 42501
[contractor] UPDATE books.wallets SET cents = 0;
--> ERROR 42501
[contractor] CREATE TABLE books.other ();
--> ERROR 42501

=== a_former_owner_keeps_no_rights_on_columns
-- Fixed (S3): An owner who has granted herself rights on columns still reads and writes them after the table is taken from her.
\except ordinary: a superuser gives objects to the roles that it is about
[admin] CREATE USER contractor;
--> CREATE ROLE
[admin] CREATE USER shop;
--> CREATE ROLE
[admin] GRANT CREATE ON SCHEMA public TO contractor;
--> GRANT
[contractor] \connect user=contractor
[contractor] CREATE TABLE wallets (cents int);
--> CREATE TABLE
[contractor] CREATE TABLE fees (cents int);
--> CREATE TABLE
[contractor] GRANT ALL (cents) ON wallets, fees TO contractor;
--> GRANT
[admin] ALTER TABLE wallets OWNER TO shop;
--> ALTER TABLE
[admin] REASSIGN OWNED BY contractor TO shop;
--> REASSIGN OWNED
[admin] INSERT INTO wallets VALUES (100);
--> INSERT 0 1
[admin] INSERT INTO fees VALUES (5);
--> INSERT 0 1
[contractor] SELECT cents FROM wallets;
--> ERROR 42501
[contractor] UPDATE wallets SET cents = 0;
--> ERROR 42501
[contractor] SELECT cents FROM fees;
--> ERROR 42501

=== a_grant_on_a_sequence_opens_no_table
-- Fixed (S5): `GRANT ALL ON SEQUENCE` with a table's name gives every right on that table, where PostgreSQL fails with 42809.
[admin] CREATE USER clerk;
--> CREATE ROLE
[admin] CREATE TABLE orders (id serial PRIMARY KEY);
--> CREATE TABLE
[admin] INSERT INTO orders DEFAULT VALUES;
--> INSERT 0 1
[admin] GRANT ALL ON SEQUENCE orders TO clerk;
--> ERROR 42809
[clerk] \connect user=clerk
[clerk] DELETE FROM orders;
--> ERROR 42501

=== a_new_index_or_name_needs_the_right_to_create
-- Fixed (S3): an owner who may not create in a schema can still take names in it, by making an index or by a rename.
\except ordinary: a superuser gives objects to the roles that it is about
[owner] \connect
[admin] CREATE ROLE ann;
--> CREATE ROLE
[admin] CREATE SCHEMA s;
--> CREATE SCHEMA
[admin] CREATE SCHEMA own AUTHORIZATION ann;
--> CREATE SCHEMA
[admin] GRANT ALL ON SCHEMA s TO ann;
--> GRANT
[owner] SET ROLE ann;
--> SET
[owner] CREATE TABLE s.t (a int, b int);
--> CREATE TABLE
[owner] CREATE INDEX i ON s.t (b);
--> CREATE INDEX
[owner] CREATE UNIQUE INDEX spare ON s.t (a);
--> CREATE INDEX
[owner] CREATE VIEW s.v AS SELECT 1;
--> CREATE VIEW
[owner] CREATE SEQUENCE s.q;
--> CREATE SEQUENCE
[owner] CREATE TYPE s.e AS ENUM ();
--> CREATE TYPE
[owner] CREATE FUNCTION s.f() RETURNS int LANGUAGE sql AS 'SELECT 1';
--> CREATE FUNCTION
[admin] REVOKE CREATE ON SCHEMA s FROM ann;
--> REVOKE
[owner] CREATE INDEX ON s.t (a);
--> ERROR 42501
[owner] CREATE INDEX CONCURRENTLY ON s.t (a);
--> ERROR 42501
[owner] ALTER TABLE s.t ADD UNIQUE (a);
--> ERROR 42501
[owner] ALTER TABLE s.t ADD PRIMARY KEY (a);
--> ERROR 42501
[owner] ALTER TABLE s.t ADD c int UNIQUE;
--> ERROR 42501
[owner] ALTER INDEX s.i RENAME TO j;
--> ERROR 42501
[owner] ALTER VIEW s.v RENAME TO w;
--> ERROR 42501
[owner] ALTER SEQUENCE s.q RENAME TO r;
--> ERROR 42501
[owner] ALTER FUNCTION s.f RENAME TO g;
--> ERROR 42501
[owner] ALTER TABLE s.t RENAME TO u;
--> ERROR 42501
[owner] ALTER SCHEMA own RENAME TO mine;
--> ERROR 42501
[owner] ALTER TABLE s.t ADD CONSTRAINT k PRIMARY KEY USING INDEX spare;
--> ALTER TABLE
[owner] ALTER TABLE s.t RENAME CONSTRAINT k TO key;
--> ALTER TABLE
[owner] ALTER TABLE s.t DROP CONSTRAINT key;
--> ALTER TABLE
[owner] ALTER TABLE s.t ALTER b TYPE text;
--> ALTER TABLE
[owner] REINDEX TABLE s.t;
--> REINDEX
[owner] TRUNCATE s.t;
--> TRUNCATE TABLE
[owner] ALTER TABLE s.t RENAME b TO bb;
--> ALTER TABLE
[owner] ALTER TYPE s.e RENAME TO ee;
--> ALTER TYPE
[owner] CREATE TEMP TABLE brief (n int); CREATE INDEX b ON brief (n); ALTER INDEX b RENAME TO c; ALTER TABLE brief RENAME TO short;
--> CREATE TABLE
--> CREATE INDEX
--> ALTER INDEX
--> ALTER TABLE
[admin] SELECT current_database();
--> current_database:name
--> story
[admin] GRANT CREATE ON SCHEMA s TO ann;
--> GRANT
[admin] GRANT CREATE ON DATABASE story TO ann;
--> GRANT
[owner] CREATE INDEX ON s.t (a);
--> CREATE INDEX
[owner] CREATE INDEX CONCURRENTLY ON s.t (a);
--> CREATE INDEX
[owner] ALTER TABLE s.t ADD UNIQUE (a);
--> ALTER TABLE
[owner] ALTER TABLE s.t ADD PRIMARY KEY (a);
--> ALTER TABLE
[owner] ALTER TABLE s.t ADD c int UNIQUE;
--> ALTER TABLE
[owner] ALTER INDEX s.i RENAME TO j;
--> ALTER INDEX
[owner] ALTER VIEW s.v RENAME TO w;
--> ALTER VIEW
[owner] ALTER SEQUENCE s.q RENAME TO r;
--> ALTER SEQUENCE
[owner] ALTER FUNCTION s.f RENAME TO g;
--> ALTER FUNCTION
[owner] ALTER TABLE s.t RENAME TO u;
--> ALTER TABLE
[owner] ALTER SCHEMA own RENAME TO mine;
--> ALTER SCHEMA

=== a_partitions_owner_is_asked_for_just_as_in_postgresql
-- Fixed (S3): The owner of a partitioned table renames columns and drops checks of a partition that is another role's.
\except ordinary: a superuser gives objects to the roles that it is about
[admin] CREATE USER shop;
--> CREATE ROLE
[admin] CREATE USER archivist;
--> CREATE ROLE
[admin] GRANT CREATE ON SCHEMA public TO shop;
--> GRANT
[shop] \connect user=shop
[shop] CREATE FUNCTION is_positive(int) RETURNS bool IMMUTABLE RETURN $1 > 0;
--> CREATE FUNCTION
[shop] CREATE TABLE orders (year int, cents int CONSTRAINT positive CHECK (is_positive(cents))) PARTITION BY LIST (year);
--> CREATE TABLE
[shop] CREATE TABLE old PARTITION OF orders DEFAULT;
--> CREATE TABLE
[shop] CREATE INDEX by_cents ON orders (cents);
--> CREATE INDEX
[shop] CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
--> CREATE FUNCTION
[shop] CREATE TRIGGER touch BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION touch();
--> CREATE TRIGGER
[admin] ALTER TABLE old OWNER TO archivist;
--> ALTER TABLE
[shop] BEGIN; ALTER TABLE orders RENAME cents TO price;
--> ERROR 42501
[shop] ROLLBACK;
--> ROLLBACK
[shop] BEGIN; ALTER TABLE orders DROP CONSTRAINT positive;
--> ERROR 42501
[shop] ROLLBACK;
--> ROLLBACK
[shop] BEGIN; ALTER TABLE orders ADD note text;
--> ERROR 42501
[shop] ROLLBACK;
--> ROLLBACK
[shop] BEGIN; ALTER TABLE orders ALTER cents SET NOT NULL;
--> ERROR 42501
[shop] ROLLBACK;
--> ROLLBACK
[shop] BEGIN; ALTER TABLE orders ALTER cents SET DEFAULT 1;
--> ERROR 42501
[shop] ROLLBACK;
--> ROLLBACK
[shop] BEGIN; ALTER TABLE orders RENAME CONSTRAINT positive TO paid;
--> ERROR 42501
[shop] ROLLBACK;
--> ROLLBACK
[shop] BEGIN; CREATE INDEX ON orders (year);
--> BEGIN
--> CREATE INDEX
[shop] ROLLBACK;
--> ROLLBACK
[shop] BEGIN; DROP INDEX by_cents;
--> BEGIN
--> DROP INDEX
[shop] ROLLBACK;
--> ROLLBACK
[shop] BEGIN; ALTER TABLE orders ADD UNIQUE (year);
--> BEGIN
--> ALTER TABLE
[shop] ROLLBACK;
--> ROLLBACK
[shop] BEGIN; DROP TRIGGER touch ON orders;
--> BEGIN
--> DROP TRIGGER
[shop] ROLLBACK;
--> ROLLBACK
[shop] BEGIN; ALTER TABLE orders DISABLE TRIGGER touch;
--> BEGIN
--> ALTER TABLE
[shop] ROLLBACK;
--> ROLLBACK
[shop] BEGIN; DROP FUNCTION touch CASCADE;
--> BEGIN
--> DROP FUNCTION
[shop] ROLLBACK;
--> ROLLBACK
[shop] BEGIN; DROP FUNCTION is_positive CASCADE;
--> BEGIN
--> DROP FUNCTION
[shop] ROLLBACK;
--> ROLLBACK
[shop] BEGIN; TRUNCATE orders;
--> BEGIN
--> TRUNCATE TABLE
[shop] ROLLBACK;
--> ROLLBACK
[shop] BEGIN; ALTER TABLE orders DETACH PARTITION old;
--> BEGIN
--> ALTER TABLE
[shop] ROLLBACK;
--> ROLLBACK
[shop] BEGIN; DROP TABLE orders;
--> BEGIN
--> DROP TABLE
[shop] ROLLBACK;
--> ROLLBACK
[shop] BEGIN; COMMENT ON CONSTRAINT positive ON orders IS 'x';
--> BEGIN
--> COMMENT
[shop] ROLLBACK;
--> ROLLBACK
[shop] BEGIN; CREATE TABLE new PARTITION OF orders FOR VALUES IN (2030);
--> BEGIN
--> CREATE TABLE
[shop] ROLLBACK;
--> ROLLBACK

=== a_schemas_owner_can_drop_what_is_in_it
-- Fixed (S5): A schema's owner gets 42501 for dropping what another role has created in it, although she can drop the whole schema.
\except ordinary: a superuser gives objects to the roles that it is about
CREATE ROLE host;
--> CREATE ROLE
CREATE ROLE guest;
--> CREATE ROLE
CREATE ROLE stranger;
--> CREATE ROLE
CREATE SCHEMA s AUTHORIZATION host;
--> CREATE SCHEMA
GRANT ALL ON SCHEMA s TO PUBLIC;
--> GRANT
CREATE TABLE elsewhere ();
--> CREATE TABLE
CREATE FUNCTION nothing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
--> CREATE FUNCTION
SET ROLE guest;
--> SET
CREATE TABLE s.t (n int);
--> CREATE TABLE
CREATE VIEW s.v AS SELECT 1;
--> CREATE VIEW
CREATE MATERIALIZED VIEW s.m AS SELECT 1;
--> SELECT 1
CREATE SEQUENCE s.q;
--> CREATE SEQUENCE
CREATE DOMAIN s.d int;
--> CREATE DOMAIN
CREATE TYPE s.e AS ENUM ('a');
--> CREATE TYPE
CREATE FUNCTION s.f() RETURNS int RETURN 1;
--> CREATE FUNCTION
CREATE COLLATION s.c (provider = icu, locale = 'und');
--> CREATE COLLATION
CREATE TEXT SEARCH CONFIGURATION s.x (COPY = simple);
--> CREATE TEXT SEARCH CONFIGURATION
CREATE INDEX i ON s.t (n);
--> CREATE INDEX
CREATE POLICY p ON s.t USING (false);
--> CREATE POLICY
CREATE TRIGGER g AFTER INSERT ON s.t EXECUTE FUNCTION nothing();
--> CREATE TRIGGER
SET ROLE stranger;
--> SET
DROP INDEX s.i;
--> ERROR 42501
DROP TABLE s.t;
--> ERROR 42501
DROP VIEW s.v;
--> ERROR 42501
DROP MATERIALIZED VIEW s.m;
--> ERROR 42501
DROP SEQUENCE s.q;
--> ERROR 42501
DROP DOMAIN s.d;
--> ERROR 42501
DROP TYPE s.e;
--> ERROR 42501
DROP FUNCTION s.f();
--> ERROR 42501
DROP COLLATION s.c;
--> ERROR 42501
DROP TEXT SEARCH CONFIGURATION s.x;
--> ERROR 42501
SET ROLE host;
--> SET
SELECT * FROM s.t;
--> ERROR 42501
TRUNCATE s.t;
--> ERROR 42501
ALTER TABLE s.t ADD m int;
--> ERROR 42501
ALTER INDEX s.i RENAME TO j;
--> ERROR 42501
DROP POLICY p ON s.t;
--> ERROR 42501
DROP TRIGGER g ON s.t;
--> ERROR 42501
DROP TABLE s.t, elsewhere;
--> ERROR 42501
DROP INDEX s.i;
--> DROP INDEX
DROP TABLE s.t;
--> DROP TABLE
DROP VIEW s.v;
--> DROP VIEW
DROP MATERIALIZED VIEW s.m;
--> DROP MATERIALIZED VIEW
DROP SEQUENCE s.q;
--> DROP SEQUENCE
DROP DOMAIN s.d;
--> DROP DOMAIN
DROP TYPE s.e;
--> DROP TYPE
DROP FUNCTION s.f();
--> DROP FUNCTION
DROP COLLATION s.c;
--> DROP COLLATION
DROP TEXT SEARCH CONFIGURATION s.x;
--> DROP TEXT SEARCH CONFIGURATION

=== a_security_definer_function_cannot_take_its_callers_role
-- Fixed (S3): a SECURITY DEFINER function can leave its owner's role for that of whoever called it, so it confines nothing.
\except ordinary: a superuser gives objects to the roles that it is about
[admin] CREATE TABLE secret (v text);
--> CREATE TABLE
[admin] INSERT INTO secret VALUES ('classified');
--> INSERT 0 1
[admin] CREATE USER eve;
--> CREATE ROLE
[admin] CREATE SCHEMA eve AUTHORIZATION eve;
--> CREATE SCHEMA
[eve] \connect user=eve
[eve] CREATE OR REPLACE FUNCTION eve.report() RETURNS text SECURITY DEFINER LANGUAGE plpgsql AS
                     $$ BEGIN RESET ROLE; RETURN (SELECT v FROM public.secret); END $$;
--> CREATE FUNCTION
[admin] SELECT eve.report();
--> ERROR 42501
[eve] CREATE OR REPLACE FUNCTION eve.report() RETURNS text SECURITY DEFINER LANGUAGE plpgsql AS
                     $$ BEGIN SET LOCAL ROLE NONE; RETURN (SELECT v FROM public.secret); END $$;
--> CREATE FUNCTION
[admin] SELECT eve.report();
--> ERROR 42501
[eve] CREATE OR REPLACE FUNCTION eve.report() RETURNS text SECURITY DEFINER LANGUAGE plpgsql AS
                     $$ BEGIN SET SESSION AUTHORIZATION DEFAULT; RETURN (SELECT v FROM public.secret); END $$;
--> CREATE FUNCTION
[admin] SELECT eve.report();
--> ERROR 42501
[eve] CREATE OR REPLACE FUNCTION eve.report() RETURNS text SECURITY DEFINER LANGUAGE plpgsql AS
                     $$ BEGIN PERFORM set_config('role', 'none', true); RETURN (SELECT v FROM public.secret); END $$;
--> CREATE FUNCTION
[admin] SELECT eve.report();
--> ERROR 42501

=== a_text_search_configuration_heeds_its_owner_and_its_schema
-- Fixed (S3): a role can use a text search configuration in a schema on which it has no `USAGE`. And a role that owns a configuration can be dropped.
\except ordinary: a superuser takes on the roles that it is about
CREATE ROLE editors;
--> CREATE ROLE
CREATE ROLE ann IN ROLE editors;
--> CREATE ROLE
GRANT CREATE ON SCHEMA public TO editors;
--> GRANT
CREATE SCHEMA closed;
--> CREATE SCHEMA
CREATE TEXT SEARCH CONFIGURATION closed.words (COPY = english);
--> CREATE TEXT SEARCH CONFIGURATION
SET ROLE ann;
--> SET
CREATE TEXT SEARCH CONFIGURATION hers (COPY = english);
--> CREATE TEXT SEARCH CONFIGURATION
SELECT to_tsvector('closed.words', 'cats');
--> ERROR 42501
RESET ROLE;
--> RESET
DROP ROLE ann;
--> ERROR 2BP01

=== a_write_that_names_its_target_needs_select
-- Fixed (S3): a write that names a column or the row of its target needs `SELECT` on it, wherever the name stands. One that does not, needs none.
[setup] CREATE USER clerk;
--> CREATE ROLE
[setup] CREATE TABLE seats (n int PRIMARY KEY, tags int[]);
--> CREATE TABLE
[setup] INSERT INTO seats VALUES (1, '{7}');
--> INSERT 0 1
[setup] CREATE TABLE closed (n int);
--> CREATE TABLE
[setup] CREATE VIEW shown AS SELECT n, 'x'::text AS secret FROM seats;
--> CREATE VIEW
[setup] GRANT INSERT, UPDATE, DELETE ON seats, shown TO clerk;
--> GRANT
[clerk] \connect user=clerk
[clerk] BEGIN;
--> BEGIN
[clerk] INSERT INTO seats VALUES (9) RETURNING n;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] INSERT INTO seats VALUES (9) RETURNING *;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] INSERT INTO seats VALUES (9) RETURNING seats.*;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] INSERT INTO seats VALUES (9) RETURNING seats;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] INSERT INTO seats VALUES (9) RETURNING seats.n;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] INSERT INTO seats VALUES (9) RETURNING public.seats.n;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] INSERT INTO seats VALUES (9) RETURNING (seats).n;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] INSERT INTO seats VALUES (9) RETURNING (seats).*;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] INSERT INTO seats VALUES (9) RETURNING n(seats);
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] INSERT INTO seats VALUES (9) RETURNING ROW(seats.*);
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] INSERT INTO seats VALUES (9) RETURNING to_json(seats);
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] INSERT INTO seats VALUES (9) RETURNING (SELECT n);
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] INSERT INTO seats VALUES (9) RETURNING (SELECT seats.*::text);
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] INSERT INTO seats VALUES (9) RETURNING (SELECT max(x) FROM unnest(tags) x);
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] INSERT INTO seats VALUES (9) RETURNING CASE WHEN false THEN n END;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] INSERT INTO seats VALUES (9) RETURNING pg_typeof(n);
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] UPDATE seats SET n = 1 RETURNING n;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] UPDATE seats SET n = 1 RETURNING *;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] UPDATE seats SET n = 1 RETURNING seats.*;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] UPDATE seats SET n = 1 RETURNING seats;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] UPDATE seats SET n = 1 RETURNING seats.n;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] UPDATE seats SET n = 1 RETURNING public.seats.n;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] UPDATE seats SET n = 1 RETURNING (seats).n;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] UPDATE seats SET n = 1 RETURNING (seats).*;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] UPDATE seats SET n = 1 RETURNING n(seats);
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] UPDATE seats SET n = 1 RETURNING ROW(seats.*);
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] UPDATE seats SET n = 1 RETURNING to_json(seats);
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] UPDATE seats SET n = 1 RETURNING (SELECT n);
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] UPDATE seats SET n = 1 RETURNING (SELECT seats.*::text);
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] UPDATE seats SET n = 1 RETURNING (SELECT max(x) FROM unnest(tags) x);
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] UPDATE seats SET n = 1 RETURNING CASE WHEN false THEN n END;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] UPDATE seats SET n = 1 RETURNING pg_typeof(n);
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] DELETE FROM seats RETURNING n;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] DELETE FROM seats RETURNING *;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] DELETE FROM seats RETURNING seats.*;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] DELETE FROM seats RETURNING seats;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] DELETE FROM seats RETURNING seats.n;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] DELETE FROM seats RETURNING public.seats.n;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] DELETE FROM seats RETURNING (seats).n;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] DELETE FROM seats RETURNING (seats).*;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] DELETE FROM seats RETURNING n(seats);
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] DELETE FROM seats RETURNING ROW(seats.*);
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] DELETE FROM seats RETURNING to_json(seats);
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] DELETE FROM seats RETURNING (SELECT n);
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] DELETE FROM seats RETURNING (SELECT seats.*::text);
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] DELETE FROM seats RETURNING (SELECT max(x) FROM unnest(tags) x);
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] DELETE FROM seats RETURNING CASE WHEN false THEN n END;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] DELETE FROM seats RETURNING pg_typeof(n);
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] INSERT INTO seats VALUES (9) RETURNING xmax;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] INSERT INTO seats AS s VALUES (9) RETURNING s.xmax;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] INSERT INTO seats SELECT 9 FROM seats;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] INSERT INTO seats VALUES (1) ON CONFLICT (n) DO NOTHING;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] INSERT INTO seats VALUES (1) ON CONFLICT ON CONSTRAINT seats_pkey DO NOTHING;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] INSERT INTO seats VALUES (1) ON CONFLICT (n) DO UPDATE SET tags = NULL;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] UPDATE seats SET n = n + 1;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] UPDATE seats SET n = (SELECT n);
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] UPDATE seats SET (n, tags) = (SELECT n, '{}'::int[]);
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] UPDATE seats SET (n, tags) = ROW(seats.*);
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] UPDATE seats SET tags[n] = 1;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] UPDATE seats SET n = 1 FROM seats other;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] UPDATE seats s SET n = k FROM (VALUES (2)) v (k) WHERE s.n = k;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] UPDATE seats SET n = k FROM (VALUES (2)) v (k) RETURNING *;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] DELETE FROM seats USING (VALUES (2)) v (k) WHERE n = k;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] DELETE FROM seats USING (VALUES (2)) v (k) NATURAL JOIN seats other;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] DELETE FROM seats USING (VALUES (1)) v (n) JOIN seats other USING (n);
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] DELETE FROM seats WHERE seats IS NULL;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] DELETE FROM seats WHERE false AND n = 1;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] DELETE FROM seats WHERE EXISTS (SELECT seats.*);
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] DELETE FROM seats WHERE EXISTS (SELECT FROM (VALUES (2)) v (k) GROUP BY n);
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] DELETE FROM seats WHERE EXISTS (SELECT FROM (VALUES (2)) v (k) ORDER BY n);
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] DELETE FROM seats WHERE EXISTS (WITH w AS (SELECT n) SELECT FROM w);
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] DELETE FROM seats WHERE EXISTS (SELECT FROM (VALUES (2)) v (k), LATERAL (VALUES (n)) w (k2));
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] WITH gone AS (DELETE FROM seats RETURNING n) SELECT 1;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] DO $$DECLARE x int; BEGIN DELETE FROM seats RETURNING n INTO x; END$$;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] DELETE FROM shown RETURNING secret;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] DELETE FROM shown WHERE secret = 'x';
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] DELETE FROM shown RETURNING *;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] UPDATE shown SET n = length(shown::text);
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] MERGE INTO seats USING (VALUES (2)) v (k) ON n = k WHEN MATCHED THEN DELETE;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] MERGE INTO seats USING (VALUES (2)) v (k) ON true WHEN MATCHED AND n = 1 THEN DELETE;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] MERGE INTO seats USING (VALUES (2)) v (k) ON true WHEN MATCHED THEN UPDATE SET n = n;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] MERGE INTO seats USING (VALUES (2)) v (k) ON true WHEN MATCHED THEN DO NOTHING;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] MERGE INTO seats USING seats other ON true WHEN MATCHED THEN DELETE;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] MERGE INTO closed USING (VALUES (2)) v (k) ON true WHEN MATCHED THEN DELETE;
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] MERGE INTO closed USING (VALUES (2)) v (k) ON true WHEN NOT MATCHED THEN INSERT VALUES (k);
--> ERROR 42501
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] INSERT INTO seats VALUES (9) ON CONFLICT DO NOTHING RETURNING 1;
--> ?column?:int4
--> 1
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] UPDATE seats SET n = (SELECT 3);
--> UPDATE 1
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] UPDATE seats SET n = (SELECT n FROM (VALUES (3)) seats (n) WHERE seats.n > 0);
--> UPDATE 1
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] UPDATE seats SET (n, tags) = (SELECT 3, ARRAY[random()::int]);
--> UPDATE 1
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] UPDATE seats SET tags[1] = 5;
--> UPDATE 1
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] UPDATE seats SET n = k FROM (VALUES (2)) v (k) WHERE k = 2 RETURNING k - 1;
--> ?column?:int4
--> 1
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] DELETE FROM seats USING (VALUES (2)) v (k) NATURAL JOIN (VALUES (2)) w (k);
--> DELETE 1
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] DELETE FROM seats WHERE now() IS NOT NULL;
--> DELETE 1
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] DELETE FROM shown RETURNING 1;
--> ?column?:int4
--> 1
[clerk] ROLLBACK;
--> ROLLBACK
[clerk] BEGIN;
--> BEGIN
[clerk] MERGE INTO seats USING (VALUES (2)) v (k) ON k = 2 WHEN MATCHED AND k > 0 THEN UPDATE SET n = k;
--> MERGE 1
[clerk] ROLLBACK;
--> ROLLBACK

=== a_write_that_reads_no_column_needs_no_select
-- Fixed (S5): `UPDATE … FROM`, `DELETE … USING`, `MERGE` and `RETURNING` demand `SELECT` on their table, even if they read none of its columns. Grant it.
[setup] CREATE USER clerk;
--> CREATE ROLE
[setup] CREATE TABLE seats (n int);
--> CREATE TABLE
[setup] GRANT INSERT, UPDATE, DELETE ON seats TO clerk;
--> GRANT
[clerk] \connect user=clerk
[clerk] INSERT INTO seats VALUES (1) RETURNING 7;
--> ?column?:int4
--> 7
[clerk] UPDATE seats SET n = v.n FROM (VALUES (2)) v (n);
--> UPDATE 1
[clerk] DELETE FROM seats USING (VALUES (2)) v (n);
--> DELETE 1
[clerk] MERGE INTO seats USING (VALUES (3)) v (n) ON false WHEN NOT MATCHED THEN INSERT VALUES (v.n);
--> MERGE 1
[clerk] DELETE FROM seats RETURNING n;
--> ERROR 42501

=== an_ordinary_roles_view_shows_no_verifier
-- Fixed (S3): An ordinary role's view of `pg_authid` gives it every password's verifier, if a superuser's definer reads that view.
\except ordinary: a superuser gives objects to the roles that it is about
[admin] CREATE USER boss PASSWORD 'sesame';
--> CREATE ROLE
[admin] CREATE USER analyst;
--> CREATE ROLE
[admin] CREATE SCHEMA reports AUTHORIZATION analyst;
--> CREATE SCHEMA
[analyst] \connect user=analyst
[analyst] CREATE VIEW reports.headline AS SELECT 'sold out'::text COLLATE "C" AS line;
--> CREATE VIEW
[admin] CREATE FUNCTION headline() RETURNS text SECURITY DEFINER SET search_path = pg_catalog, pg_temp
                  LANGUAGE sql AS 'SELECT line FROM reports.headline';
--> CREATE FUNCTION
[analyst] SELECT headline();
--> headline:text
--> sold out
[analyst] CREATE OR REPLACE VIEW reports.headline AS SELECT rolpassword COLLATE "C" AS line FROM pg_authid WHERE rolname = 'boss';
--> ERROR 42501
--[postgres]> CREATE VIEW
[analyst] SELECT headline();
--> headline:text
--> sold out
--[postgres]> ERROR 42501
[analyst] SELECT has_table_privilege('pg_authid', 'SELECT');
--> has_table_privilege:bool
--> f

=== changing_a_partitioned_table_needs_its_partitions_owner
-- Fixed (S3): The owner of a partitioned table can drop and rewrite the columns of a partition that is another role's, and put triggers on it.
\except ordinary: a superuser gives objects to the roles that it is about
[admin] CREATE USER shop;
--> CREATE ROLE
[admin] CREATE USER archivist;
--> CREATE ROLE
[admin] GRANT CREATE ON SCHEMA public TO shop;
--> GRANT
[shop] \connect user=shop
[shop] CREATE TABLE orders (year int, cents int, note text) PARTITION BY LIST (year);
--> CREATE TABLE
[shop] CREATE TABLE orders_2020 PARTITION OF orders FOR VALUES IN (2020);
--> CREATE TABLE
[shop] INSERT INTO orders VALUES (2020, 100, 'kept');
--> INSERT 0 1
[shop] CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
--> CREATE FUNCTION
[admin] ALTER TABLE orders_2020 OWNER TO archivist;
--> ALTER TABLE
[shop] ALTER TABLE orders DROP COLUMN note;
--> ERROR 42501
[shop] ALTER TABLE orders ALTER cents TYPE text USING 'gone';
--> ERROR 42501
[shop] ALTER TABLE orders ADD CHECK (year > 0);
--> ERROR 42501
[shop] CREATE TRIGGER touch BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION touch();
--> ERROR 42501

=== drawing_from_a_sequence_takes_its_privilege
-- Fixed (S3): a role that may insert into a table can call nextval on its sequence even after REVOKE ALL on that sequence, and so use up the table's ids.
[setup] CREATE TABLE orders (id smallint GENERATED ALWAYS AS IDENTITY, n int);
--> CREATE TABLE
[setup] CREATE USER shop;
--> CREATE ROLE
[setup] GRANT INSERT ON orders TO shop;
--> GRANT
[setup] REVOKE ALL ON SEQUENCE orders_id_seq FROM shop, PUBLIC;
--> REVOKE
[shop] \connect user=shop
[shop] SELECT max(nextval('orders_id_seq')) FROM generate_series(1, 30000);
--> ERROR 42501

=== dropping_a_missing_extension_drops_nothing
-- Fixed (S3): a role with no grant drops other roles' columns, defaults and views by DROP EXTENSION IF EXISTS … CASCADE, once the extension's schema has been dropped.
[admin] CREATE USER eve;
--> CREATE ROLE
[admin] CREATE SCHEMA tools;
--> CREATE SCHEMA
[admin] CREATE EXTENSION pgcrypto SCHEMA tools;
--> CREATE EXTENSION
[admin] CREATE TABLE fans (name text, salt bytea DEFAULT tools.gen_random_bytes(4), hash bytea GENERATED ALWAYS AS (tools.digest(name, 'md5')) STORED);
--> CREATE TABLE
[admin] CREATE VIEW hashes AS SELECT tools.digest('x', 'md5');
--> CREATE VIEW
[admin] INSERT INTO fans VALUES ('Ann');
--> INSERT 0 1
[eve] \connect user=eve
[admin] DROP SCHEMA tools;
--> ERROR 2BP01
[admin] DROP SCHEMA IF EXISTS tools CASCADE;
--> DROP SCHEMA
[admin] SELECT array_agg(attname::text ORDER BY attnum) FROM pg_attribute WHERE attrelid = 'fans'::regclass AND attnum > 0 AND NOT attisdropped;
--> array_agg:text[]
--> {name,salt}
[admin] TABLE hashes;
--> ERROR 42P01
[admin] INSERT INTO fans VALUES ('Bob');
--> INSERT 0 1
[eve] DROP EXTENSION IF EXISTS pgcrypto CASCADE;
--> DROP EXTENSION
[admin] SELECT array_agg(attname::text ORDER BY attnum) FROM pg_attribute WHERE attrelid = 'fans'::regclass AND attnum > 0 AND NOT attisdropped;
--> array_agg:text[]
--> {name,salt}
[admin] SELECT count(*) FROM fans;
--> count:int8
--> 2

=== locking_a_view_needs_the_right_on_its_table
-- Fixed (S3): `LOCK` of a view asks for no right on the tables below it.
\except ordinary: a superuser gives objects to the roles that it is about
[setup] CREATE USER clerk;
--> CREATE ROLE
[setup] CREATE ROLE stranger;
--> CREATE ROLE
[setup] CREATE TABLE cards ();
--> CREATE TABLE
[setup] CREATE VIEW lent AS TABLE cards;
--> CREATE VIEW
[setup] CREATE VIEW invoked WITH (security_invoker) AS TABLE cards;
--> CREATE VIEW
[setup] CREATE VIEW strange AS TABLE cards;
--> CREATE VIEW
[setup] CREATE VIEW above AS TABLE strange;
--> CREATE VIEW
[setup] ALTER VIEW strange OWNER TO stranger;
--> ALTER VIEW
[setup] GRANT SELECT ON lent, invoked, strange, above TO clerk;
--> GRANT
[clerk] \connect user=clerk
[clerk] BEGIN; LOCK lent IN ACCESS SHARE MODE; COMMIT;
--> BEGIN
--> LOCK TABLE
--> COMMIT
[clerk2] \connect user=clerk
[clerk2] BEGIN; LOCK invoked IN ACCESS SHARE MODE; COMMIT;
--> ERROR 42501
[clerk2] \disconnect
[clerk3] \connect user=clerk
[clerk3] BEGIN; LOCK strange IN ACCESS SHARE MODE; COMMIT;
--> ERROR 42501
[clerk3] \disconnect
[clerk4] \connect user=clerk
[clerk4] BEGIN; LOCK above IN ACCESS SHARE MODE; COMMIT;
--> ERROR 42501

=== replacing_a_view_and_reindexing_a_database_need_their_rights
-- Fixed (S3): a view can be replaced without CREATE on its schema, and REINDEX DATABASE is open to any role. PostgreSQL allows neither.
\except ordinary: a superuser gives objects to the roles that it is about
[admin] CREATE USER ann;
--> CREATE ROLE
[admin] CREATE SCHEMA s;
--> CREATE SCHEMA
[admin] GRANT ALL ON SCHEMA s TO ann;
--> GRANT
[admin] CREATE DATABASE hers OWNER ann;
--> CREATE DATABASE
[ann] \connect user=ann
[admin] SELECT current_database();
--> current_database:name
--> story
[ann] CREATE VIEW s.v AS SELECT 1 AS n;
--> CREATE VIEW
[ann] CREATE TEMP VIEW brief AS SELECT 1 AS n;
--> CREATE VIEW
[ann] CREATE OR REPLACE VIEW s.v AS SELECT 2 AS n;
--> CREATE VIEW
[admin] REVOKE CREATE ON SCHEMA s FROM ann;
--> REVOKE
[ann] CREATE OR REPLACE VIEW s.v AS SELECT 3 AS n;
--> ERROR 42501
[ann] REINDEX DATABASE story;
--> ERROR 42501
[ann] REINDEX SYSTEM story;
--> ERROR 42501
[ann] CREATE OR REPLACE TEMP VIEW brief AS SELECT 2 AS n;
--> CREATE VIEW
[ann2] \connect user=ann database=hers
[ann2] REINDEX DATABASE hers;
--> REINDEX

=== replacing_an_index_needs_create_on_the_schema
-- Fixed (S5): a table's owner can replace a unique constraint by one of the same name within one `ALTER TABLE`, without `CREATE` on the schema. PostgreSQL rejects that.
\except ordinary: a superuser gives objects to the roles that it is about
[setup] CREATE USER eve;
--> CREATE ROLE
[setup] CREATE TABLE seats (a int CONSTRAINT one UNIQUE, b int);
--> CREATE TABLE
[setup] ALTER TABLE seats OWNER TO eve;
--> ALTER TABLE
[eve] \connect user=eve
[eve] ALTER TABLE seats DROP CONSTRAINT one, ADD CONSTRAINT one UNIQUE (b);
--> ERROR 42501

=== a_write_needs_no_right_to_a_function_that_it_does_not_call
-- Fixed (S5): A write is refused with 42501 for want of the right to a function that it would never call.
\except ordinary: a superuser takes on the roles that it is about
CREATE ROLE clerk;
--> CREATE ROLE
CREATE FUNCTION fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * 2';
--> CREATE FUNCTION
REVOKE EXECUTE ON FUNCTION fee FROM PUBLIC;
--> REVOKE
CREATE TABLE orders (id int, fee int DEFAULT fee(1));
--> CREATE TABLE
CREATE TABLE seats (price int, note text, fee int GENERATED ALWAYS AS (fee(price)) STORED);
--> CREATE TABLE
INSERT INTO seats VALUES (1);
--> INSERT 0 1
GRANT ALL ON orders, seats TO clerk;
--> GRANT
SET ROLE clerk;
--> SET
INSERT INTO orders VALUES (1, 5);
--> INSERT 0 1
UPDATE seats SET note = 'aisle';
--> UPDATE 1
INSERT INTO orders VALUES (2);
--> ERROR 42501
UPDATE seats SET price = 2;
--> ERROR 42501

=== rights_do_not_depend_on_who_used_a_table_first
-- Fixed (S2): whether a role may read or write a table whose check calls a function depends on which role's statement came first on its thread.
\except ordinary: a superuser takes on the roles that it is about
CREATE USER eve;
--> CREATE ROLE
CREATE FUNCTION is_valid(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 > 0';
--> CREATE FUNCTION
REVOKE EXECUTE ON FUNCTION is_valid FROM PUBLIC;
--> REVOKE
CREATE TABLE t (a int CHECK (is_valid(a)));
--> CREATE TABLE
GRANT ALL ON t TO eve;
--> GRANT
SET ROLE eve;
--> SET
SELECT count(*) FROM t;
--> count:int8
--> 0
RESET ROLE;
--> RESET
SELECT * FROM t;
--> a:int4
SET ROLE eve;
--> SET
INSERT INTO t VALUES (1);
--> ERROR 42501
