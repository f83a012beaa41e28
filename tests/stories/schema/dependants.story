=== dependants
-- A text search configuration is named like any object of its schema, and keeps its owner from being dropped.
CREATE ROLE configuration_editor;
--> CREATE ROLE
GRANT configuration_editor TO CURRENT_USER;
--> GRANT ROLE
GRANT CREATE ON SCHEMA public TO configuration_editor;
--> GRANT
CREATE SCHEMA closed;
--> CREATE SCHEMA
CREATE TEXT SEARCH CONFIGURATION closed.words (COPY = english);
--> CREATE TEXT SEARCH CONFIGURATION
CREATE VIEW stems AS SELECT to_tsvector('closed.words', 'cats')::text AS stem;
--> CREATE VIEW
GRANT SELECT ON stems TO configuration_editor;
--> GRANT
SET ROLE configuration_editor;
--> SET
SELECT to_tsvector('closed.words', 'cats');
--> ERROR 42501
SELECT ('closed.' || 'words')::regconfig;
--> ERROR 42501
CREATE TEXT SEARCH CONFIGURATION copied (COPY = closed.words);
--> ERROR 42501
SELECT stem FROM stems;
--> stem:text
--> 'cat':1
CREATE TEXT SEARCH CONFIGURATION hers (COPY = english);
--> CREATE TEXT SEARCH CONFIGURATION
RESET ROLE;
--> RESET
REVOKE CREATE ON SCHEMA public FROM configuration_editor;
--> REVOKE
DROP VIEW stems;
--> DROP VIEW
DROP ROLE configuration_editor;
--> ERROR 2BP01
DROP TEXT SEARCH CONFIGURATION hers;
--> DROP TEXT SEARCH CONFIGURATION
DROP ROLE configuration_editor;
--> DROP ROLE

-- A column that a trigger names keeps its type.
CREATE TABLE watched (listed int, tested int, other int);
--> CREATE TABLE
CREATE FUNCTION idle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
--> CREATE FUNCTION
CREATE TRIGGER idle BEFORE UPDATE OF listed ON watched FOR EACH ROW WHEN (NEW.tested > 0) EXECUTE FUNCTION idle();
--> CREATE TRIGGER
ALTER TABLE watched ALTER listed TYPE bigint;
--> ERROR 0A000
ALTER TABLE watched ALTER tested TYPE bigint;
--> ERROR 0A000
ALTER TABLE watched ALTER other TYPE bigint;
--> ALTER TABLE
