=== inverted_indexes
-- Queries that an inverted index narrows down, after every kind of write. The answers are those of PostgreSQL 18.
CREATE EXTENSION pg_trgm;
--> CREATE EXTENSION
CREATE TABLE events (id int PRIMARY KEY, day int, title text, tags int[], facts jsonb, words tsvector GENERATED ALWAYS AS (to_tsvector('english', title)) STORED);
--> CREATE TABLE
INSERT INTO events SELECT n, n * 7 % 400, 'Tour ' || md5(n::text) || (ARRAY[' Foxes', ' Lights', ' Strings'])[n % 3 + 1] || ' hall' || n % 50,
  ARRAY[n % 5, n % 97], jsonb_build_object('age', n % 40, 'k' || n % 60, jsonb_build_array(jsonb_build_object('x', n % 2))) FROM generate_series(1, 400) n;
--> INSERT 0 400
CREATE INDEX ON events USING gin (words);
--> CREATE INDEX
CREATE INDEX ON events USING gin (title gin_trgm_ops, tags);
--> CREATE INDEX
BEGIN;
--> BEGIN
CREATE INDEX ON events USING gin (facts);
--> CREATE INDEX
CREATE INDEX ON events USING gin ((facts -> 'k7') jsonb_path_ops) WHERE id < 200;
--> CREATE INDEX
CREATE INDEX ON events (day);
--> CREATE INDEX
COMMIT;
--> COMMIT
CREATE VIEW found AS SELECT
  ARRAY(SELECT id FROM events WHERE words @@ to_tsquery('english', 'tour & fox & hall7') ORDER BY id) AS rare,
  ARRAY(SELECT id FROM events WHERE words @@ 'hall7 | hall8' AND day > 100 ORDER BY day DESC LIMIT 4) AS latest,
  (SELECT count(*) FROM events WHERE words @@ 'tour') AS common,
  (SELECT count(*) FROM events WHERE words @@ 'hall1:* & !fox') AS prefix,
  (SELECT count(*) FROM events WHERE words @@ '!fox | hall7') AS negation,
  (SELECT count(*) FROM events, phraseto_tsquery('english', 'lights hall7') q WHERE q @@ words) AS phrase,
  (SELECT count(*) FROM events WHERE title ILIKE '%XES ha_l7') AS pattern,
  (SELECT count(*) FROM events WHERE 'strngs hall17' <% title) AS misspelt,
  (SELECT count(*) FROM events WHERE tags @> '{2,7}' OR tags && '{90,NULL}' OR facts ? 'k9') AS either,
  (SELECT count(*) FROM events WHERE tags @> '{}') AS empty,
  (SELECT count(*) FROM events WHERE facts @> '{"age": 7.0, "k7": [{}]}') AS contained,
  (SELECT count(*) FROM events WHERE facts -> 'k7' @> '[{"x": 1}]' AND id < 200) AS partial,
  (SELECT count(*) FROM events WHERE facts -> 'k7' @> '[{"x": 1}]') AS beyond;
--> CREATE VIEW
TABLE found;
--> rare:int4[] | latest:int4[] | common:int8 | prefix:int8 | negation:int8 | phrase:int8 | pattern:int8 | misspelt:int8 | either:int8 | empty:int8 | contained:int8 | partial:int8 | beyond:int8
--> {57,207,357} | {57,108,107,158} | 400 | 58 | 270 | 3 | 3 | 3 | 12 | 400 | 4 | 4 | 7
BEGIN;
--> BEGIN
INSERT INTO events VALUES (1000, 500, 'Foxes on tour, hall7', '{2,7}', '["k9"]'), (1001, NULL, NULL, NULL, NULL);
--> INSERT 0 2
UPDATE events SET title = 'Lights hall7', tags = '{90}' WHERE words @@ 'hall8 & fox';
--> UPDATE 2
UPDATE events SET id = id + 2000 WHERE id IN (7, 57);
--> UPDATE 2
DELETE FROM events WHERE facts @> '{"age": 27}';
--> DELETE 10
TABLE found;
--> rare:int4[] | latest:int4[] | common:int8 | prefix:int8 | negation:int8 | phrase:int8 | pattern:int8 | misspelt:int8 | either:int8 | empty:int8 | contained:int8 | partial:int8 | beyond:int8
--> {207,357,1000,2057} | {1000,2057,108,158} | 389 | 57 | 267 | 4 | 3 | 3 | 14 | 391 | 4 | 1 | 4
COMMIT;
--> COMMIT
INSERT INTO events (id, title) VALUES (207, 'Quiet') ON CONFLICT (id) DO UPDATE SET title = excluded.title;
--> INSERT 0 1
UPDATE events SET day = day + 1;
--> UPDATE 392
TABLE found;
--> rare:int4[] | latest:int4[] | common:int8 | prefix:int8 | negation:int8 | phrase:int8 | pattern:int8 | misspelt:int8 | either:int8 | empty:int8 | contained:int8 | partial:int8 | beyond:int8
--> {357,1000,2057} | {1000,2057,108,158} | 388 | 57 | 267 | 4 | 2 | 3 | 14 | 391 | 4 | 1 | 4
SELECT word, (SELECT count(*) FROM events WHERE words @@ word) FROM unnest('{quiet,hall7,none,NULL}'::tsquery[]) word;
--> word:tsquery | count:int8
--> 'hall7' | 8
--> 'none' | 0
--> 'quiet' | 1
--> NULL | 0
SELECT id FROM events WHERE words @@ 'quiet' FOR UPDATE;
--> id:int4
--> 207
DROP INDEX events_words_idx, events_title_tags_idx;
--> DROP INDEX
CREATE INDEX ON events USING gist (words, title gist_trgm_ops);
--> CREATE INDEX
TABLE found;
--> rare:int4[] | latest:int4[] | common:int8 | prefix:int8 | negation:int8 | phrase:int8 | pattern:int8 | misspelt:int8 | either:int8 | empty:int8 | contained:int8 | partial:int8 | beyond:int8
--> {357,1000,2057} | {1000,2057,108,158} | 388 | 57 | 267 | 4 | 2 | 3 | 14 | 391 | 4 | 1 | 4
SELECT indexdef FROM pg_indexes WHERE indexname = 'events_words_title_idx';
--> indexdef:text
--> CREATE INDEX events_words_title_idx ON public.events USING gist (words, title gist_trgm_ops)
TRUNCATE events;
--> TRUNCATE TABLE
TABLE found;
--> rare:int4[] | latest:int4[] | common:int8 | prefix:int8 | negation:int8 | phrase:int8 | pattern:int8 | misspelt:int8 | either:int8 | empty:int8 | contained:int8 | partial:int8 | beyond:int8
--> {} | {} | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0
