=== a_unique_array_of_text_queries_admits_no_equal_one
-- Fixed (S2): a unique key on a `tsquery[]` admits two arrays that differ only in weights, although `DISTINCT` now takes them for one.
CREATE TABLE searches (queries tsquery[]);
--> CREATE TABLE
INSERT INTO searches VALUES ('{jazz}');
--> INSERT 0 1
ALTER TABLE searches ADD UNIQUE (queries);
--> ALTER TABLE
INSERT INTO searches VALUES ('{jazz:A}');
--> ERROR 23505
SELECT count(*), count(DISTINCT queries) FROM searches;
--> count:int8 | count:int8
--> 1 | 1

=== a_unique_text_query_admits_no_equal_one
-- Fixed (S2): a unique key on a `tsquery` admits two values that `=` calls equal, because they differ only in weights or prefixes.
CREATE TABLE searches (query tsquery);
--> CREATE TABLE
INSERT INTO searches VALUES ('jazz');
--> INSERT 0 1
ALTER TABLE searches ADD UNIQUE (query);
--> ALTER TABLE
INSERT INTO searches VALUES ('jazz:A');
--> ERROR 23505

=== equal_text_queries_share_a_partition
-- Fixed (S2): two `tsquery` values that differ only in weights go to different partitions, so a unique key admits both.
CREATE TABLE searches (query tsquery UNIQUE) PARTITION BY LIST (query);
--> ERROR 0A000
--[postgres]> CREATE TABLE

=== equal_text_queries_are_equal_within_rows_and_arrays
-- Fixed (S2): two rows or two arrays are unequal if their `tsquery` values differ only in weights or prefixes. PostgreSQL calls them equal.
CREATE TABLE searches AS SELECT 'jazz'::tsquery AS query UNION ALL SELECT 'jazz:A';
--> SELECT 2
SELECT count(*) FROM searches WHERE ARRAY[query] = '{jazz}';
--> count:int8
--> 2
SELECT count(DISTINCT searches) FROM searches;
--> count:int8
--> 1

=== equal_text_queries_fall_into_one_group
-- Fixed (S2): `GROUP BY`, `DISTINCT` and `UNION` tell apart two `tsquery` values that `=` calls equal, because they differ only in weights or prefixes.
CREATE TABLE searches (query tsquery);
--> CREATE TABLE
INSERT INTO searches VALUES ('jazz'), ('jazz:A'), ('jazz:*');
--> INSERT 0 3
SELECT count(*) FROM searches WHERE query = 'jazz';
--> count:int8
--> 3
SELECT count(*) FROM (SELECT query FROM searches GROUP BY 1) found;
--> count:int8
--> 1
SELECT count(*) FROM (SELECT DISTINCT query FROM searches) found;
--> count:int8
--> 1
SELECT count(*) FROM (TABLE searches UNION TABLE searches) found;
--> count:int8
--> 1
SELECT count(*) FROM searches a JOIN searches b USING (query);
--> count:int8
--> 9

=== mode_counts_equal_text_queries_as_one
-- Fixed (S2): `mode()` counts text queries that differ only in their marks apart, and so gives a value that is not the commonest.
SELECT (mode() WITHIN GROUP (ORDER BY q))::text LIKE '%jazz%' FROM unnest('{jazz:A,jazz:B,jazz,rock,rock}'::tsquery[]) q;
--> ?column?:bool
--> t
SELECT (mode() WITHIN GROUP (ORDER BY ARRAY[q]))::text LIKE '%jazz%' FROM unnest('{jazz:A,jazz:B,jazz,rock,rock}'::tsquery[]) q;
--> ?column?:bool
--> t
SELECT (mode() WITHIN GROUP (ORDER BY ROW(q, 1)))::text LIKE '%jazz%' FROM unnest('{jazz:A,jazz:B,jazz,rock,rock}'::tsquery[]) q;
--> ?column?:bool
--> t

=== the_default_search_configuration_outlasts_a_new_search_path
-- Fixed (S2): `default_text_search_config` is looked up anew under each search path, so `to_tsvector` takes another schema's configuration, or gets 42704.
CREATE TEXT SEARCH CONFIGURATION words (COPY = english);
--> CREATE TEXT SEARCH CONFIGURATION
CREATE SCHEMA tenant;
--> CREATE SCHEMA
CREATE TEXT SEARCH CONFIGURATION tenant.words (COPY = simple);
--> CREATE TEXT SEARCH CONFIGURATION
CREATE FUNCTION stems(t text) RETURNS text LANGUAGE sql SET search_path = '' AS 'SELECT to_tsvector(t)::text';
--> CREATE FUNCTION
SET default_text_search_config = words;
--> SET
SELECT to_tsvector('dancing')::text;
--> to_tsvector:text
--> 'danc':1
SELECT stems('dancing');
--> stems:text
--> 'danc':1
SET search_path = tenant, public; SELECT to_tsvector('dancing')::text;
--> SET
--> to_tsvector:text
--> 'danc':1
SHOW default_text_search_config;
--> default_text_search_config:text
--> public.words

=== the_vector_trigger_reads_each_of_its_columns
-- Fixed (S2): `tsvector_update_trigger` stores a wrong vector: it keeps the old one after its text column is renamed, and markup in one column hides the next one's words.
CREATE TABLE events (id int, title text, body text, words tsvector);
--> CREATE TABLE
TRUNCATE events;
--> TRUNCATE TABLE
CREATE OR REPLACE TRIGGER words BEFORE INSERT OR UPDATE ON events FOR EACH ROW EXECUTE FUNCTION tsvector_update_trigger(words, 'pg_catalog.english', title, body);
--> CREATE TRIGGER
INSERT INTO events VALUES (1, $1, $2) RETURNING words::text;
<-- $1 "cats"
<-- $2 "dogs"
--> words:text
--> 'cat':1 'dog':2
TRUNCATE events;
--> TRUNCATE TABLE
CREATE OR REPLACE TRIGGER words BEFORE INSERT OR UPDATE ON events FOR EACH ROW EXECUTE FUNCTION tsvector_update_trigger(words, 'pg_catalog.english', title, body);
--> CREATE TRIGGER
INSERT INTO events VALUES (1, $1, $2) RETURNING words::text;
<-- $1 "kids <ten"
<-- $2 "free concert -> tonight"
--> words:text
--> 'concert':4 'free':3 'kid':1 'ten':2 'tonight':5
TRUNCATE events;
--> TRUNCATE TABLE
CREATE OR REPLACE TRIGGER words BEFORE INSERT OR UPDATE ON events FOR EACH ROW EXECUTE FUNCTION tsvector_update_trigger(words, 'pg_catalog.english', title, body);
--> CREATE TRIGGER
INSERT INTO events VALUES (1, $1, $2) RETURNING words::text;
<-- $1 "the <style> talk"
<-- $2 "concert tonight"
--> words:text
--> 'concert':2 'tonight':3
TRUNCATE events;
--> TRUNCATE TABLE
CREATE OR REPLACE TRIGGER words BEFORE INSERT OR UPDATE ON events FOR EACH ROW EXECUTE FUNCTION tsvector_update_trigger(words, 'pg_catalog.english', title, id);
--> CREATE TRIGGER
INSERT INTO events VALUES (1, $1, $2) RETURNING words::text;
<-- $1 "cats"
<-- $2 ""
--> ERROR 42804
TRUNCATE events;
--> TRUNCATE TABLE
CREATE OR REPLACE TRIGGER words BEFORE INSERT OR UPDATE ON events FOR EACH ROW EXECUTE FUNCTION tsvector_update_trigger(words, 'english', title);
--> CREATE TRIGGER
INSERT INTO events VALUES (1, $1, $2) RETURNING words::text;
<-- $1 "cats"
<-- $2 ""
--> ERROR 22023
TRUNCATE events;
--> TRUNCATE TABLE
CREATE OR REPLACE TRIGGER words BEFORE INSERT OR UPDATE ON events FOR EACH ROW EXECUTE FUNCTION tsvector_update_trigger(words, 'pg_catalog.english', title, body);
--> CREATE TRIGGER
INSERT INTO events VALUES (1, $1, $2) RETURNING words::text;
<-- $1 "cats"
<-- $2 ""
--> words:text
--> 'cat':1
ALTER TABLE events RENAME title TO name;
--> ALTER TABLE
UPDATE events SET name = 'dogs' RETURNING words::text;
--> ERROR 42703

=== a_row_can_be_deleted_after_its_search_configuration_is_dropped
-- Fixed (S5): a row cannot be deleted once its index's expression fails for it, as when the search configuration in its `regconfig` column is dropped.
CREATE TEXT SEARCH CONFIGURATION ours (COPY = english);
--> CREATE TEXT SEARCH CONFIGURATION
CREATE TABLE events (id int PRIMARY KEY, language regconfig, title text);
--> CREATE TABLE
CREATE INDEX ON events USING gin (to_tsvector(language, title));
--> CREATE INDEX
INSERT INTO events VALUES (1, 'ours', 'cats'), (2, 'ours', 'dogs');
--> INSERT 0 2
CREATE DOMAIN amount AS int;
--> CREATE DOMAIN
CREATE TABLE orders (id int PRIMARY KEY, total int);
--> CREATE TABLE
CREATE INDEX ON orders ((total::amount));
--> CREATE INDEX
INSERT INTO orders VALUES (1, 500);
--> INSERT 0 1
DROP TEXT SEARCH CONFIGURATION ours;
--> DROP TEXT SEARCH CONFIGURATION
ALTER DOMAIN amount ADD CHECK (VALUE < 100);
--> ALTER DOMAIN
DELETE FROM events WHERE id = 1;
--> DELETE 1
UPDATE events SET language = 'english' WHERE id = 2;
--> UPDATE 1
DELETE FROM orders;
--> DELETE 1
