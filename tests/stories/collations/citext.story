=== citext
-- The extension citext. The answers are those of PostgreSQL 18.
SELECT 'a'::citext;
--> ERROR 42704
CREATE EXTENSION citext;
--> CREATE EXTENSION
CREATE DOMAIN email AS citext CHECK (VALUE ~ '@[a-z]');
--> CREATE DOMAIN
CREATE TABLE fans (name citext PRIMARY KEY, email email UNIQUE, city citext, tags citext[]);
--> CREATE TABLE
INSERT INTO fans VALUES ('Ann', 'Ann@X.org', 'Évry', '{Rock}'), ('bob', 'bob@x.org', 'ÉVRY', '{}'), ('Cy', 'CY@X.ORG', 'Oslo', '{POP}');
--> INSERT 0 3
INSERT INTO fans VALUES ('ANN');
--> ERROR 23505
INSERT INTO fans VALUES ('Di', 'ann@x.ORG');
--> ERROR 23505
INSERT INTO fans VALUES ('BOB') ON CONFLICT (name) DO UPDATE SET name = excluded.name RETURNING name, email;
--> name:citext | email:citext
--> BOB | bob@x.org
SELECT name FROM fans ORDER BY name;
--> name:citext
--> Ann
--> BOB
--> Cy
SELECT email FROM fans WHERE email = 'cy@x.org';
--> email:citext
--> CY@X.ORG
SELECT name FROM fans WHERE name > 'B' AND name < 'c';
--> name:citext
--> BOB
SELECT name FROM fans WHERE name IN ('ANN', 'cY');
--> name:citext
--> Ann
--> Cy
SELECT name FROM fans WHERE name LIKE 'a%';
--> name:citext
--> Ann
SELECT name FROM fans WHERE name = 'ann'::text;
--> name:citext
SELECT name FROM fans WHERE tags @> '{rock}';
--> name:citext
--> Ann
SELECT count(DISTINCT city), min(name), max(name) FROM fans;
--> count:int8 | min:citext | max:citext
--> 2 | Ann | Cy
SELECT count(*) FROM fans a JOIN fans b USING (city);
--> count:int8
--> 5
SELECT pg_typeof(name), name || '!', length(name), replace(email, 'x.o', '-'), strpos(email, 'x'), regexp_match(email, 'a(N+)'), to_json(name) FROM fans WHERE name = 'ann';
--> pg_typeof:regtype | ?column?:text | length:int4 | replace:text | strpos:int4 | regexp_match:text[] | to_json:json
--> citext | Ann! | 3 | Ann@-rg | 5 | {nn} | "Ann"
CREATE VIEW locals AS SELECT name FROM fans WHERE city = 'oslo' OR name NOT IN ('cy', 'bob');
--> CREATE VIEW
TABLE locals;
--> name:citext
--> Ann
--> Cy
SET search_path = '';
--> SET
TABLE public.locals;
--> name:citext
--> Ann
--> Cy
SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'public.fans'::regclass AND attnum > 0 ORDER BY attnum;
--> format_type:text
--> public.citext
--> public.email
--> public.citext
--> public.citext[]
SELECT 'a'::public.citext OPERATOR(public.=) 'A', public.strpos('a'::public.citext, 'A');
--> ?column?:bool | strpos:int4
--> t | 1
RESET search_path;
--> RESET
DROP EXTENSION citext;
--> ERROR 2BP01
