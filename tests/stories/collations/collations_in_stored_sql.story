=== collations_in_stored_sql
-- VALUE has the collation of its domain's base type, and a standard body's parameter that of its type.
CREATE DOMAIN plain AS text COLLATE "C" CHECK (VALUE <> upper(VALUE) OR VALUE = 'É');
--> CREATE DOMAIN
CREATE DOMAIN lowercase AS plain COLLATE "en-x-icu" CHECK (VALUE = lower(VALUE));
--> CREATE DOMAIN
CREATE DOMAIN label AS name CHECK (VALUE = lower(VALUE));
--> CREATE DOMAIN
SELECT 'é'::plain, 'É'::lowercase, 'É'::label;
--> plain:text | lowercase:text | label:name
--> é | É | É
CREATE TABLE fans (a plain, b lowercase COLLATE "default", c label, CHECK (a = upper(a)));
--> CREATE TABLE
INSERT INTO fans VALUES ('é', 'É', 'É');
--> INSERT 0 1
ALTER DOMAIN plain ADD CHECK (VALUE ~ '[[:alpha:]]');
--> ALTER DOMAIN
INSERT INTO fans VALUES ('é', 'E', 'É');
--> ERROR 23514
CREATE FUNCTION folded(name text) RETURNS text RETURN lower(name);
--> CREATE FUNCTION
SELECT folded('É' COLLATE "C"), upper(folded('É' COLLATE "C"));
--> folded:text | upper:text
--> é | é
