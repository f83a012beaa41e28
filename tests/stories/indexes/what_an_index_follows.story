=== an_index_on_a_safe_cast_follows_its_type
-- Fixed (S2): a change that only decides whether a step fails was passed over, although a handler turned the failure into a value.
\except postgres: it rebuilds no index for such a change
CREATE TYPE status AS ENUM ('paid', 'unknown'); CREATE DOMAIN seat AS int CONSTRAINT low CHECK (VALUE < 10);
  CREATE FUNCTION as_status(word text) RETURNS status IMMUTABLE LANGUAGE sql AS 'SELECT word::status';
  CREATE FUNCTION status_of(word text) RETURNS status IMMUTABLE LANGUAGE plpgsql
  AS $$ BEGIN RETURN as_status(word); EXCEPTION WHEN invalid_text_representation THEN RETURN 'unknown'::status; END $$;
  CREATE FUNCTION seat_of(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN n::seat + 0; EXCEPTION WHEN check_violation THEN RETURN 0; END $$;
--> CREATE TYPE
--> CREATE DOMAIN
--> CREATE FUNCTION
--> CREATE FUNCTION
--> CREATE FUNCTION
CREATE TABLE orders (id int PRIMARY KEY, word text); INSERT INTO orders VALUES (1, 'held'), (2, 'paid'), (30, 'junk');
  CREATE INDEX ON orders (status_of(word)); CREATE INDEX ON orders (seat_of(id));
--> CREATE TABLE
--> INSERT 0 3
--> CREATE INDEX
--> CREATE INDEX
ALTER TYPE status ADD VALUE 'held';
--> ALTER TYPE
SELECT id FROM orders WHERE status_of(word) = 'held';
--> id:int4
--> 1
SELECT id FROM orders WHERE status_of(word) = 'unknown';
--> id:int4
--> 30
ALTER DOMAIN seat DROP CONSTRAINT low;
--> ALTER DOMAIN
SELECT id FROM orders WHERE seat_of(id) = 30;
--> id:int4
--> 30
ALTER DOMAIN seat ADD CHECK (VALUE > 1);
--> ALTER DOMAIN
SELECT id FROM orders WHERE seat_of(id) = 0;
--> id:int4
--> 1

=== an_index_follows_a_configuration_that_a_standard_body_names
-- Fixed (S2): a change of the configuration did not rebuild the index, if the function's body was not in quotes.
\except postgres: it rebuilds no index for such a change
CREATE TEXT SEARCH CONFIGURATION words (COPY = english);
  CREATE FUNCTION words_of(title text) RETURNS text IMMUTABLE RETURN to_tsvector('words', title)::text;
  CREATE TABLE shows (id int PRIMARY KEY, title text); CREATE INDEX ON shows (words_of(title));
--> ok
INSERT INTO shows VALUES (1, '7'), (2, 'singing');
--> INSERT 0 2
ALTER TEXT SEARCH CONFIGURATION words DROP MAPPING FOR uint;
--> ALTER TEXT SEARCH CONFIGURATION
SELECT id FROM shows WHERE (words_of(title) = '')::text = 'true';
--> id:int4
--> 1
SELECT id FROM shows WHERE words_of(title) = '';
--> id:int4
--> 1

=== an_index_that_prints_values_serves_only_sessions_that_print_alike
-- Fixed (S2): its entries were in the default style, and the sought value in the session's.
SET intervalstyle = iso_8601; SET bytea_output = escape;
--> SET
--> SET
CREATE FUNCTION length_key(length interval) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT length::text';
  CREATE FUNCTION code_key(code bytea) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT concat('#', ROW(code)) $$;
  CREATE FUNCTION table_key(source regclass) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT source::text';
--> CREATE FUNCTION
--> CREATE FUNCTION
--> CREATE FUNCTION
CREATE TABLE shows (id int, length interval, code bytea, source regclass) PARTITION BY RANGE (id); CREATE TABLE all_shows PARTITION OF shows DEFAULT;
  INSERT INTO shows VALUES (1, '90 minutes', 'a', 'shows');
  CREATE INDEX ON all_shows (length_key(length)); CREATE INDEX ON shows (code_key(code)); CREATE INDEX ON shows (table_key(source));
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 1
--> CREATE INDEX
--> CREATE INDEX
--> CREATE INDEX
SELECT id FROM all_shows WHERE length_key(length) = 'PT1H30M';
--> id:int4
--> 1
SELECT id FROM shows WHERE length_key(length) = 'PT1H30M';
--> id:int4
--> 1
SELECT id FROM shows WHERE code_key(code) = '#(a)';
--> id:int4
--> 1
SELECT id FROM shows WHERE table_key(source) = 'shows';
--> id:int4
--> 1

=== an_index_follows_what_its_body_names_when_that_changes_at_the_same_time
-- Fixed (S2): names were taken from the text of a body in SQL. So both changes committed, and the index disagreed with its table.
\except postgres: it rebuilds no index for such a change
CREATE SCHEMA shop; CREATE TABLE fans (id int PRIMARY KEY, mail text, language regconfig); CREATE TEXT SEARCH CONFIGURATION titles (COPY = english);
  INSERT INTO fans VALUES (1, 'Singing', 'titles');
  CREATE FUNCTION tidy(mail text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT mail';
  CREATE FUNCTION mail_key(mail text) RETURNS text IMMUTABLE LANGUAGE plpgsql SET search_path = shop, public AS 'BEGIN RETURN tidy(mail); END';
  CREATE FUNCTION words_of(mail text) RETURNS tsvector IMMUTABLE LANGUAGE plpgsql SET search_path = shop, public AS $$ BEGIN RETURN to_tsvector('titles', mail); END $$;
--> CREATE SCHEMA
--> CREATE TABLE
--> CREATE TEXT SEARCH CONFIGURATION
--> INSERT 0 1
--> CREATE FUNCTION
--> CREATE FUNCTION
--> CREATE FUNCTION
-- A function that PL/pgSQL calls.
BEGIN; CREATE OR REPLACE FUNCTION tidy(mail text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(mail)';
--> BEGIN
--> CREATE FUNCTION
[b] CREATE INDEX by_mail ON fans (mail_key(mail));
--> CREATE INDEX
COMMIT;
--> ERROR 40001
[b] DROP INDEX by_mail;
--> DROP INDEX
-- One that comes to hide it.
BEGIN; CREATE FUNCTION shop.tidy(mail text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT upper(mail)';
--> BEGIN
--> CREATE FUNCTION
[b] CREATE INDEX by_mail ON fans (mail_key(mail));
--> CREATE INDEX
COMMIT;
--> ERROR 40001
-- A configuration that a body names, one that comes to hide it, and one that a column chooses.
BEGIN; ALTER TEXT SEARCH CONFIGURATION titles ALTER MAPPING FOR asciiword WITH simple;
--> BEGIN
--> ALTER TEXT SEARCH CONFIGURATION
[b] CREATE INDEX by_words ON fans USING gin (words_of(mail));
--> CREATE INDEX
COMMIT;
--> ERROR 40001
[b] DROP INDEX by_words;
--> DROP INDEX
BEGIN; CREATE TEXT SEARCH CONFIGURATION shop.titles (COPY = simple);
--> BEGIN
--> CREATE TEXT SEARCH CONFIGURATION
[b] CREATE INDEX by_words ON fans USING gin (words_of(mail));
--> CREATE INDEX
COMMIT;
--> ERROR 40001
[b] DROP INDEX by_words;
--> DROP INDEX
BEGIN; ALTER TEXT SEARCH CONFIGURATION titles ALTER MAPPING FOR asciiword WITH simple;
--> BEGIN
--> ALTER TEXT SEARCH CONFIGURATION
[b] CREATE INDEX by_words ON fans USING gin (to_tsvector(language, mail));
--> CREATE INDEX
COMMIT;
--> ERROR 40001
-- An unrelated change passes.
BEGIN; CREATE FUNCTION other() RETURNS int LANGUAGE sql AS 'SELECT 1';
--> BEGIN
--> CREATE FUNCTION
[b] CREATE INDEX ON fans (mail_key(mail));
--> CREATE INDEX
COMMIT;
--> COMMIT

=== a_body_that_calls_a_function_as_a_column_is_in_no_index
\except postgres: it calls the function for each row
CREATE TABLE tickets (id int PRIMARY KEY, line int); CREATE FUNCTION rank_of(t tickets) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT t.line';
--> CREATE TABLE
--> CREATE FUNCTION
CREATE FUNCTION row_key(t tickets) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN t.rank_of; END';
--> CREATE FUNCTION
CREATE INDEX ON tickets (row_key(tickets));
--> ERROR 0A000

=== two_changes_cannot_alter_an_index_between_them
-- Fixed (S2): the first led the index to another function of the same meaning, which the second took for unused.
\except postgres: it rebuilds no index for such a change
CREATE FUNCTION old_tidy(mail text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT mail'; CREATE FUNCTION new_tidy(mail text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT mail';
  CREATE FUNCTION mail_key(mail text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT old_tidy(mail)';
  CREATE TABLE fans (id int PRIMARY KEY, mail text); INSERT INTO fans VALUES (1, 'Ann'); CREATE INDEX ON fans (mail_key(mail));
--> CREATE FUNCTION
--> CREATE FUNCTION
--> CREATE FUNCTION
--> CREATE TABLE
--> INSERT 0 1
--> CREATE INDEX
BEGIN; CREATE OR REPLACE FUNCTION new_tidy(mail text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(mail)';
--> BEGIN
--> CREATE FUNCTION
[b] CREATE OR REPLACE FUNCTION mail_key(mail text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT new_tidy(mail)';
--> CREATE FUNCTION
COMMIT;
--> ERROR 40001
SELECT id FROM fans WHERE mail_key(mail) = mail_key('Ann');
--> id:int4
--> 1
