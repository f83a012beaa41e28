=== text_queries
-- Queries that differ only in weights or prefixes are equal.
CREATE TABLE searches (id int PRIMARY KEY, query tsquery);
--> CREATE TABLE
INSERT INTO searches VALUES (1, 'jazz'), (2, 'jazz:A'), (3, 'jazz:*'), (4, 'rock:B & !pop'), (5, NULL);
--> INSERT 0 5
SELECT query, count(*) FROM searches GROUP BY query;
--> query:tsquery | count:int8
--> 'jazz' | 3
--> 'rock':B & !'pop' | 1
--> NULL | 1
SELECT query, count(*) FROM searches GROUP BY query HAVING query = 'jazz:D';
--> query:tsquery | count:int8
--> 'jazz' | 3
SELECT query, count(*), array_agg(query ORDER BY id DESC) FROM searches GROUP BY query, query;
--> query:tsquery | count:int8 | array_agg:tsquery[]
--> 'jazz' | 3 | {'jazz':*,'jazz':A,'jazz'}
--> 'rock':B & !'pop' | 1 | {"'rock':B & !'pop'"}
--> NULL | 1 | {NULL}
--[postgres18]> query:tsquery | count:int8 | array_agg:tsquery[]
--[postgres18]> 'jazz':* | 3 | {'jazz':*,'jazz':A,'jazz'}
--[postgres18]> 'rock':B & !'pop' | 1 | {"'rock':B & !'pop'"}
--[postgres18]> NULL | 1 | {NULL}
SELECT ARRAY[query], id > 2, count(*) FROM searches GROUP BY 1, 2;
--> array:tsquery[] | ?column?:bool | count:int8
--> {"'rock':B & !'pop'"} | t | 1
--> {'jazz':*} | t | 1
--> {'jazz'} | f | 2
--> {NULL} | t | 1
SELECT query, count(*) FROM searches GROUP BY ROLLUP (query);
--> query:tsquery | count:int8
--> 'jazz' | 3
--> 'rock':B & !'pop' | 1
--> NULL | 1
--> NULL | 5
SELECT a.query, count(*) FROM searches a JOIN searches b ON a.id <= b.id GROUP BY 1;
--> query:tsquery | count:int8
--> 'jazz' | 12
--> 'rock':B & !'pop' | 2
--> NULL | 1
SELECT count(DISTINCT query), cardinality(array_agg(DISTINCT query)) FROM searches;
--> count:int8 | cardinality:int4
--> 2 | 3
SELECT count(*) FROM (SELECT DISTINCT query FROM searches) s;
--> count:int8
--> 3
SELECT DISTINCT ON (query) id, query FROM searches ORDER BY query, id DESC;
--> id:int4 | query:tsquery
--> 3 | 'jazz':*
--> 4 | 'rock':B & !'pop'
--> 5 | NULL
SELECT id FROM searches ORDER BY query, id DESC;
--> id:int4
--> 3
--> 2
--> 1
--> 4
--> 5
SELECT id, count(*) OVER (PARTITION BY query), rank() OVER (ORDER BY query) FROM searches;
--> id:int4 | count:int8 | rank:int8
--> 1 | 3 | 1
--> 2 | 3 | 1
--> 3 | 3 | 1
--> 4 | 1 | 4
--> 5 | 1 | 5
SELECT query, count(*) OVER (PARTITION BY query) FROM searches GROUP BY query;
--> query:tsquery | count:int8
--> 'jazz' | 1
--> 'rock':B & !'pop' | 1
--> NULL | 1
SELECT count(*) FROM (SELECT query FROM searches UNION SELECT 'jazz:C') s;
--> count:int8
--> 3
SELECT query FROM searches EXCEPT SELECT 'jazz:C';
--> query:tsquery
--> 'rock':B & !'pop'
--> NULL
SELECT id FROM searches WHERE (query, 1) IN (SELECT 'jazz:C'::tsquery, 1);
--> id:int4
--> 1
--> 2
--> 3
SELECT numnode(query) FROM (SELECT query FROM searches INTERSECT SELECT 'rock & !pop:*') s;
--> numnode:int4
--> 4
SELECT id FROM searches WHERE query IN (SELECT 'jazz:C'::tsquery);
--> id:int4
--> 1
--> 2
--> 3
SELECT id FROM searches WHERE query IS NOT DISTINCT FROM 'jazz:C';
--> id:int4
--> 1
--> 2
--> 3
ALTER TABLE searches ADD UNIQUE (query);
--> ERROR 23505
CREATE UNIQUE INDEX ON searches ((query && 'live'));
--> ERROR 23505
DELETE FROM searches WHERE id IN (1, 3);
--> DELETE 2
ALTER TABLE searches ADD UNIQUE (query) DEFERRABLE;
--> ALTER TABLE
INSERT INTO searches VALUES (6, 'jazz');
--> ERROR 23505
CREATE TABLE alerts (query tsquery PRIMARY KEY, hits int);
--> CREATE TABLE
CREATE INDEX ON alerts (hits);
--> CREATE INDEX
INSERT INTO alerts VALUES ('jazz:A', 1);
--> INSERT 0 1
INSERT INTO alerts VALUES ('jazz:B', 1);
--> ERROR 23505
INSERT INTO alerts VALUES ('jazz:*', 1) ON CONFLICT (query) DO UPDATE SET hits = alerts.hits + 1 RETURNING *;
--> query:tsquery | hits:int4
--> 'jazz':A | 2
UPDATE alerts SET query = 'jazz:C';
--> UPDATE 1
SELECT query FROM alerts WHERE hits = 2;
--> query:tsquery
--> 'jazz':C
CREATE TABLE words (word text UNIQUE);
--> CREATE TABLE
INSERT INTO words VALUES ('jazz'), ('jazz:A');
--> INSERT 0 2
ALTER TABLE words ALTER word TYPE tsquery USING word::tsquery;
--> ERROR 23505
