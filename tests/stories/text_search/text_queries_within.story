=== text_queries_within
-- Queries that differ only in weights or prefixes are equal within rows and arrays too.
CREATE TYPE search AS (label text, query tsquery);
--> CREATE TYPE
CREATE TABLE s (id int PRIMARY KEY, query tsquery, queries tsquery[], search search, searches search[]);
--> CREATE TABLE
INSERT INTO s SELECT id, q, ARRAY[q, r], ROW('a', q)::search, ARRAY[ROW('a', q)::search]
  FROM (VALUES (1, 'jazz'::tsquery, 'b'::tsquery), (2, 'jazz:A', 'b:*'), (3, 'jazz:B', 'c'), (4, 'rock', NULL)) v (id, q, r);
--> INSERT 0 4
SELECT id, queries = '{jazz:C,b}', queries <> '{jazz:C,b}', queries <= '{jazz:C,b}', queries >= '{jazz:C,b}', queries IS DISTINCT FROM '{jazz,b}' FROM s WHERE id < 3;
--> id:int4 | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool
--> 1 | t | f | t | t | f
--> 2 | t | f | t | t | f
SELECT id, search = '(a,jazz)'::search, searches = '{"(a,jazz:D)"}', search = ANY ('{"(a,jazz:D)","(b,x)"}'::search[]), nullif(queries, '{jazz,b}') IS NULL FROM s;
--> id:int4 | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool
--> 1 | t | t | t | t
--> 2 | t | t | t | t
--> 3 | t | t | t | f
--> 4 | f | f | f | f
SELECT id, queries IN (SELECT queries FROM s WHERE id = 1), search IN (SELECT search FROM s WHERE id = 2), (queries, 1) IN (SELECT queries, 1 FROM s WHERE id = 1) FROM s;
--> id:int4 | ?column?:bool | ?column?:bool | ?column?:bool
--> 1 | t | t | t
--> 2 | t | t | t
--> 3 | f | t | f
--> 4 | f | f | f
SELECT id, queries @> '{jazz:D}', queries <@ '{jazz:D,b}', queries && '{b:A}', array_position(queries, 'b'), array_positions(queries, 'jazz') FROM s;
--> id:int4 | ?column?:bool | ?column?:bool | ?column?:bool | array_position:int4 | array_positions:int4[]
--> 1 | t | t | t | 2 | {1}
--> 2 | t | t | t | 2 | {1}
--> 3 | t | f | f | NULL | {1}
--> 4 | f | f | f | NULL | {}
SELECT id, array_remove(queries, 'jazz:D'), array_replace(queries, 'jazz:*', 'pop:A'), array_remove(searches, '(a,jazz)'::search) FROM s;
--> id:int4 | array_remove:tsquery[] | array_replace:tsquery[] | array_remove:record[]
--> 1 | {'b'} | {'pop':A,'b'} | {}
--> 2 | {'b':*} | {'pop':A,'b':*} | {}
--> 3 | {'c'} | {'pop':A,'c'} | {}
--> 4 | {'rock',NULL} | {'rock',NULL} | {"(a,'rock')"}
SELECT count(DISTINCT queries), count(DISTINCT search), count(DISTINCT searches), count(DISTINCT ROW(query, 1)), count(DISTINCT ROW(ROW(search), 1)) FROM s;
--> count:int8 | count:int8 | count:int8 | count:int8 | count:int8
--> 3 | 2 | 2 | 2 | 2
SELECT cardinality(array_agg(DISTINCT search)), cardinality(array_agg(DISTINCT ROW(query))) FROM s;
--> cardinality:int4 | cardinality:int4
--> 2 | 2
SELECT count(*) FROM s GROUP BY search;
--> count:int8
--> 1
--> 3
SELECT (search).label, count(*) FROM s GROUP BY ROLLUP (search);
--> label:text | count:int8
--> NULL | 4
--> a | 1
--> a | 3
SELECT count(*) FROM (SELECT ROW(query, 1) AS r FROM s) t GROUP BY r;
--> count:int8
--> 1
--> 3
SELECT count(*) FROM (SELECT DISTINCT searches FROM s) t;
--> count:int8
--> 2
SELECT count(*) FROM (SELECT search FROM s UNION SELECT search FROM s) t;
--> count:int8
--> 2
SELECT count(*) FROM (SELECT search FROM s EXCEPT SELECT search FROM s WHERE id = 1) t;
--> count:int8
--> 1
SELECT count(*) FROM s a JOIN s b USING (search);
--> count:int8
--> 10
SELECT count(*) FROM s a JOIN s b USING (queries);
--> count:int8
--> 6
SELECT id, count(*) OVER (PARTITION BY search) FROM s;
--> id:int4 | count:int8
--> 1 | 3
--> 2 | 3
--> 3 | 3
--> 4 | 1
SELECT id FROM s WHERE id < 4 ORDER BY search, id DESC;
--> id:int4
--> 3
--> 2
--> 1
SELECT id FROM s WHERE id < 4 ORDER BY search, id;
--> id:int4
--> 1
--> 2
--> 3
SELECT greatest(ROW('x:A'::tsquery, 1), ROW('x'::tsquery, 2))::text, least(ROW('x:A'::tsquery, 1), ROW('x'::tsquery, 2))::text;
--> greatest:text | least:text
--> ('x',2) | ('x':A,1)
SELECT min(q), max(q) FROM (VALUES ('{x:A}'::tsquery[]), ('{x,y}'), ('{x:*,y,z}')) v (q);
--> min:tsquery[] | max:tsquery[]
--> {'x':A} | {'x':*,'y','z'}
SELECT min(q) OVER () FROM (VALUES ('{x:A}'::tsquery[]), ('{x,y}')) v (q);
--> min:tsquery[]
--> {'x':A}
--> {'x':A}
-- An index changes no answer.
CREATE INDEX ON s (queries);
--> CREATE INDEX
SELECT id FROM s WHERE queries = '{jazz,b}';
--> id:int4
--> 1
--> 2
CREATE TABLE keyed (queries tsquery[] PRIMARY KEY, others tsquery[] UNIQUE, n int DEFAULT 0);
--> CREATE TABLE
INSERT INTO keyed VALUES ('{jazz:A}', '{{a},{jazz:A}}');
--> INSERT 0 1
INSERT INTO keyed VALUES ('{jazz}', NULL);
--> ERROR 23505
INSERT INTO keyed VALUES ('{rock}', '{{a},{jazz}}');
--> ERROR 23505
INSERT INTO keyed VALUES ('{jazz:*}', NULL) ON CONFLICT (queries) DO UPDATE SET n = keyed.n + 1;
--> INSERT 0 1
UPDATE keyed SET queries = '{jazz:B}', others = '{{a},{jazz:B}}' WHERE queries = '{jazz}';
--> UPDATE 1
SELECT * FROM keyed WHERE others = '{{a},{jazz}}';
--> queries:tsquery[] | others:tsquery[] | n:int4
--> {'jazz':B} | {{'a'},{'jazz':B}} | 1
CREATE UNIQUE INDEX ON s (queries);
--> ERROR 23505
CREATE UNIQUE INDEX ON s ((ARRAY[query]));
--> ERROR 23505
CREATE TABLE retyped (queries text[] UNIQUE);
--> CREATE TABLE
INSERT INTO retyped VALUES ('{jazz}'), ('{jazz:A}');
--> INSERT 0 2
ALTER TABLE retyped ALTER queries TYPE tsquery[] USING queries::tsquery[];
--> ERROR 23505
CREATE INDEX ON s USING gin (queries);
--> CREATE INDEX
SELECT id FROM s WHERE queries @> '{jazz:D}';
--> id:int4
--> 1
--> 2
--> 3
