=== collations
-- A database knows all letters unless it is told otherwise, and sorts by code points.
SELECT 'É' ILIKE 'é', 'Überweisung' ILIKE '%über%', 'É' ILIKE 'é' COLLATE "C", 'É' ILIKE ANY (ARRAY['é']), 'É' NOT ILIKE '_';
--> ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool
--> t | t | f | t | f
SELECT lower('ÄİΣ'), upper('äßÿ'), initcap('élan étÉ o''ñ'), lower('Ä' COLLATE "C"), upper('äß' COLLATE "de-x-icu"), upper('i' COLLATE "tr-x-icu"), initcap('ijs élan' COLLATE "nl-x-icu");
--> lower:text | upper:text | initcap:text | lower:text | upper:text | upper:text | initcap:text
--> äiσ | ÄßŸ | Élan Été O'Ñ | Ä | ÄSS | İ | IJs Élan
SELECT 'É' ~* 'é', 'é' ~ '^\w$', 'é' ~ '\W', 'é' ~ '[^[:alpha:]]', 'É' ~ '[[:upper:]]', 'é' ~ '\w' COLLATE "C", 'ü' ~* '[À-Ý]', '€' ~ '[[:punct:]]', '٣' ~ '\d', '٣' ~ '\d' COLLATE "und-x-icu";
--> ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool
--> t | t | f | f | t | f | t | t | f | t
SELECT regexp_replace('größe: 5 €', '(\w+)\W+(\d)', '\2 \1'), regexp_split_to_array('é-à b', '\W');
--> regexp_replace:text | regexp_split_to_array:text[]
--> 5 größe € | {é,à,b}
SHOW lc_ctype;
--> lc_ctype:text
--> C.UTF-8
--[postgres18]> ERROR 42704
CREATE TABLE people (name text COLLATE "de-x-icu" PRIMARY KEY, town varchar(20), code char(3) COLLATE "sv-x-icu", friend text REFERENCES people);
--> CREATE TABLE
CREATE INDEX ON people (town COLLATE "und-x-icu");
--> CREATE INDEX
CREATE UNIQUE INDEX ON people (code);
--> CREATE INDEX
INSERT INTO people VALUES ('Zoë', 'b', 'ä'), ('Ärger', 'B', 'z'), ('arg', 'á', 'a'), ('Arg', 'A', 'Z'), ('b', NULL, NULL), ('', '', ''), ('_x', 'a b', 'å');
--> INSERT 0 7
SELECT name FROM people ORDER BY name;
--> name:text
-->
--> _x
--> arg
--> Arg
--> Ärger
--> b
--> Zoë
SELECT name FROM people ORDER BY name DESC LIMIT 3;
--> name:text
--> Zoë
--> b
--> Ärger
SELECT name FROM people ORDER BY name COLLATE "C" LIMIT 4;
--> name:text
-->
--> Arg
--> Zoë
--> _x
SELECT town FROM people ORDER BY town;
--> town:varchar
-->
--> A
--> B
--> a b
--> b
--> á
--> NULL
SELECT town FROM people ORDER BY town COLLATE "und-x-icu" LIMIT 5;
--> town:varchar
-->
--> A
--> á
--> a b
--> b
SELECT code FROM people WHERE code > 'z' ORDER BY code;
--> code:bpchar
--> Z␣␣
--> å␣␣
--> ä␣␣
SELECT name FROM people WHERE name BETWEEN 'Arg' AND 'b';
--> name:text
--> Arg
--> b
--> Ärger
SELECT name FROM people WHERE name > 'a' COLLATE "C";
--> name:text
--> arg
--> b
--> Ärger
SELECT name FROM people WHERE name IN ('arg', 'ärger', 'Zoë') OR name LIKE 'Ä%';
--> name:text
--> Zoë
--> arg
--> Ärger
SELECT name FROM people WHERE name LIKE 'a%';
--> name:text
--> arg
SELECT town FROM people WHERE town = 'á';
--> town:varchar
--> á
SELECT town FROM people WHERE town < 'B';
--> town:varchar
-->
--> A
SELECT town FROM people WHERE town COLLATE "und-x-icu" < 'B';
--> town:varchar
-->
--> A
--> a b
--> b
--> á
SELECT name FROM people WHERE (name, 1) > ('Ärger', 0) AND name < ALL (ARRAY['z', 'zz']) AND name >= ANY (SELECT 'B');
--> name:text
SELECT min(name), max(name), max(town), max(code), string_agg(name, ',' ORDER BY name), array_agg(DISTINCT lower(name)) FROM people;
--> min:text | max:text | max:text | max:bpchar | string_agg:text | array_agg:text[]
-->  | Zoë | á | ä␣␣ | ,_x,arg,Arg,Ärger,b,Zoë | {"",_x,arg,ärger,b,zoë}
SELECT name, rank() OVER (ORDER BY name), greatest(name, 'B'), max(name) OVER () FROM people;
--> name:text | rank:int8 | greatest:text | max:text
-->  | 1 | B | Zoë
--> _x | 2 | B | Zoë
--> arg | 3 | B | Zoë
--> Arg | 4 | B | Zoë
--> Ärger | 5 | B | Zoë
--> b | 6 | B | Zoë
--> Zoë | 7 | Zoë | Zoë
SELECT DISTINCT upper(n) FROM (SELECT name || '!' AS n FROM people UNION SELECT 'Ö') q ORDER BY 1;
--> upper:text
--> _X!
--> !
--> ARG!
--> ÄRGER!
--> B!
--> Ö
--> ZOË!
WITH q AS (SELECT name FROM people GROUP BY name) SELECT name FROM q ORDER BY ARRAY[name];
--> name:text
-->
--> _x
--> arg
--> Arg
--> Ärger
--> b
--> Zoë
SELECT name < code FROM people;
--> ERROR 42P22
SELECT 'a' COLLATE "C" < 'b' COLLATE "POSIX";
--> ERROR 42P21
SELECT 'a' COLLATE "nowhere";
--> ERROR 42704
SELECT 1 COLLATE "C";
--> ERROR 42804
INSERT INTO people (name) VALUES ('Zoë');
--> ERROR 23505
INSERT INTO people (name, friend) VALUES ('zoë', 'Ärger') ON CONFLICT (name) DO NOTHING;
--> INSERT 0 1
INSERT INTO people (name, friend) VALUES ('x', 'ärger');
--> ERROR 23503
DELETE FROM people WHERE name = 'Ärger';
--> ERROR 23503
SELECT a.name, b.code FROM people a JOIN people b ON b.name = a.friend;
--> name:text | code:bpchar
--> zoë | z␣␣
CREATE TABLE copied AS SELECT name FROM people;
--> SELECT 8
SELECT name FROM copied ORDER BY 1 LIMIT 4;
--> name:text
-->
--> _x
--> arg
--> Arg
ALTER TABLE people ALTER code TYPE char(3);
--> ALTER TABLE
SELECT code FROM people WHERE code >= 'a' ORDER BY code;
--> code:bpchar
--> a␣␣
--> z␣␣
--> ä␣␣
--> å␣␣
SELECT attname, collname FROM pg_attribute JOIN pg_collation c ON c.oid = attcollation WHERE attrelid = 'people'::regclass;
--> attname:name | collname:name
--> code | default
--> friend | default
--> name | de-x-icu
--> town | default
SELECT indexdef FROM pg_indexes WHERE indexname = 'people_town_idx';
--> indexdef:text
--> CREATE INDEX people_town_idx ON public.people USING btree (town COLLATE "und-x-icu")
