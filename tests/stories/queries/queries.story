=== queries
CREATE TABLE venues (id int PRIMARY KEY, city text, seats int);
--> CREATE TABLE
CREATE TABLE shows (id int PRIMARY KEY, venue_id int, title varchar(20) NOT NULL, price numeric(6, 2));
--> CREATE TABLE
CREATE INDEX ON shows (venue_id);
--> CREATE INDEX
INSERT INTO venues VALUES (1, 'Oslo', 100), (2, 'Lima', 200), (3, 'Oslo', NULL), (4, NULL, 50);
--> INSERT 0 4
INSERT INTO shows VALUES (10, 1, 'Aida', 30), (11, 1, 'Tosca', 45.5), (12, 2, 'Aida', 20), (13, NULL, 'Norma', NULL), (14, 9, 'Faust', 45.5);
--> INSERT 0 5
-- Joins.
SELECT v.city, s.title FROM venues v JOIN shows s ON s.venue_id = v.id;
--> city:text | title:varchar
--> Lima | Aida
--> Oslo | Aida
--> Oslo | Tosca
SELECT v.id, s.id FROM venues v LEFT JOIN shows s ON s.venue_id = v.id AND s.price > 25;
--> id:int4 | id:int4
--> 1 | 10
--> 1 | 11
--> 2 | NULL
--> 3 | NULL
--> 4 | NULL
SELECT v.id, s.id FROM venues v LEFT JOIN shows s ON s.venue_id = v.id AND v.seats > 150;
--> id:int4 | id:int4
--> 1 | NULL
--> 2 | 12
--> 3 | NULL
--> 4 | NULL
SELECT v.id FROM venues v LEFT JOIN shows s ON s.venue_id = v.id WHERE s.id IS NULL;
--> id:int4
--> 3
--> 4
SELECT v.id, s.id FROM venues v RIGHT JOIN shows s ON s.venue_id = v.id;
--> id:int4 | id:int4
--> 1 | 10
--> 1 | 11
--> 2 | 12
--> NULL | 13
--> NULL | 14
SELECT v.id, s.id FROM venues v FULL JOIN shows s ON s.venue_id = v.id AND s.title <> 'Tosca';
--> id:int4 | id:int4
--> 1 | 10
--> 2 | 12
--> 3 | NULL
--> 4 | NULL
--> NULL | 11
--> NULL | 13
--> NULL | 14
SELECT * FROM venues FULL JOIN (SELECT venue_id AS id, title FROM shows) s USING (id);
--> id:int4 | city:text | seats:int4 | title:varchar
--> 1 | Oslo | 100 | Aida
--> 1 | Oslo | 100 | Tosca
--> 2 | Lima | 200 | Aida
--> 3 | Oslo | NULL | NULL
--> 4 | NULL | 50 | NULL
--> 9 | NULL | NULL | Faust
--> NULL | NULL | NULL | Norma
SELECT * FROM venues NATURAL JOIN (SELECT venue_id AS id, title FROM shows) s;
--> id:int4 | city:text | seats:int4 | title:varchar
--> 1 | Oslo | 100 | Aida
--> 1 | Oslo | 100 | Tosca
--> 2 | Lima | 200 | Aida
SELECT j.* FROM (venues a JOIN venues b USING (city)) j (city, one, one_seats, other) WHERE one < other;
--> city:text | one:int4 | one_seats:int4 | other:int4 | seats:int4
--> Oslo | 1 | 100 | 3 | NULL
SELECT count(*) FROM venues, shows, venues again WHERE again.id > venues.id;
--> count:int8
--> 30
SELECT v.id, c.one FROM venues v LEFT JOIN (SELECT 1 AS one, venue_id FROM shows) c ON c.venue_id = v.id;
--> id:int4 | one:int4
--> 1 | 1
--> 1 | 1
--> 2 | 1
--> 3 | NULL
--> 4 | NULL
SELECT v.id, best.title FROM venues v LEFT JOIN LATERAL (SELECT title FROM shows WHERE venue_id = v.id ORDER BY price DESC LIMIT 1) best ON true;
--> id:int4 | title:varchar
--> 1 | Tosca
--> 2 | Aida
--> 3 | NULL
--> 4 | NULL
SELECT v.id, n FROM venues v, generate_series(1, v.id) n WHERE v.id < 3;
--> id:int4 | n:int4
--> 1 | 1
--> 2 | 1
--> 2 | 2
SELECT id FROM venues, shows;
--> ERROR 42702
SELECT venues.id FROM venues v;
--> ERROR 42P01
SELECT 1 FROM venues, venues;
--> ERROR 42712
SELECT 1 FROM venues v, (SELECT v.id) s;
--> ERROR 42P01
SELECT v::text FROM venues v WHERE id = 1;
--> v:text
--> (1,Oslo,100)
-- Subqueries.
SELECT id, (SELECT max(price) FROM shows WHERE venue_id = v.id) FROM venues v;
--> id:int4 | max:numeric
--> 1 | 45.50
--> 2 | 20.00
--> 3 | NULL
--> 4 | NULL
SELECT id FROM venues v WHERE EXISTS (SELECT 1 FROM shows WHERE venue_id = v.id LIMIT 1);
--> id:int4
--> 1
--> 2
SELECT id FROM venues v WHERE NOT EXISTS (SELECT FROM shows WHERE venue_id = v.id AND price > v.seats / 4);
--> id:int4
--> 2
--> 3
--> 4
SELECT id FROM venues v WHERE EXISTS (SELECT count(*) FROM shows WHERE venue_id = v.id);
--> id:int4
--> 1
--> 2
--> 3
--> 4
SELECT id FROM venues WHERE id IN (SELECT venue_id FROM shows);
--> id:int4
--> 1
--> 2
SELECT id FROM venues WHERE id NOT IN (SELECT venue_id FROM shows);
--> id:int4
SELECT id FROM shows WHERE price >= ALL (SELECT price FROM shows WHERE price IS NOT NULL);
--> id:int4
--> 11
--> 14
SELECT id, (venue_id, title) IN (SELECT id, 'Aida' FROM venues) FROM shows;
--> id:int4 | ?column?:bool
--> 10 | t
--> 11 | f
--> 12 | t
--> 13 | f
--> 14 | f
SELECT id FROM shows WHERE (venue_id, title) = (SELECT 1, 'Tosca'::text);
--> id:int4
--> 11
SELECT (SELECT id FROM venues);
--> ERROR 21000
SELECT (SELECT id, city FROM venues);
--> ERROR 42601
SELECT id, CASE WHEN id > 9 THEN (SELECT id FROM venues) END FROM venues;
--> id:int4 | case:int4
--> 1 | NULL
--> 2 | NULL
--> 3 | NULL
--> 4 | NULL
SELECT id FROM venues v WHERE EXISTS (SELECT FROM shows s WHERE EXISTS (SELECT FROM shows t WHERE t.price = s.price AND t.id <> s.id AND t.venue_id = v.id));
--> id:int4
--> 1
-- Grouping.
SELECT count(*), count(price), sum(price), avg(price), min(title), max(id), count(DISTINCT title) FROM shows;
--> count:int8 | count:int8 | sum:numeric | avg:numeric | min:text | max:int4 | count:int8
--> 5 | 4 | 141.00 | 35.2500000000000000 | Aida | 14 | 4
SELECT count(*), sum(id), max(id) FROM shows WHERE false;
--> count:int8 | sum:int8 | max:int4
--> 0 | NULL | NULL
SELECT min(id) FROM shows;
--> min:int4
--> 10
SELECT max(venue_id) FROM shows;
--> max:int4
--> 9
SELECT title, string_agg(id::text, ',' ORDER BY id DESC), array_agg(DISTINCT venue_id), count(*) FILTER (WHERE price > 25) FROM shows GROUP BY title ORDER BY 1;
--> title:varchar | string_agg:text | array_agg:int4[] | count:int8
--> Aida | 12,10 | {1,2} | 1
--> Faust | 14 | {9} | 1
--> Norma | 13 | {NULL} | 0
--> Tosca | 11 | {1} | 1
SELECT id % 2 AS odd, id % 2 + 1, count(*) FROM shows GROUP BY odd HAVING count(*) > 2;
--> odd:int4 | ?column?:int4 | count:int8
--> 0 | 1 | 3
SELECT v.id, v.city, count(s.id) FROM venues v LEFT JOIN shows s ON s.venue_id = v.id GROUP BY v.id;
--> id:int4 | city:text | count:int8
--> 1 | Oslo | 2
--> 2 | Lima | 1
--> 3 | Oslo | 0
--> 4 | NULL | 0
SELECT city, (SELECT count(*) FROM venues w WHERE w.city = v.city) FROM venues v GROUP BY 1;
--> city:text | count:int8
--> Lima | 1
--> NULL | 0
--> Oslo | 2
SELECT city, seats FROM venues GROUP BY city;
--> ERROR 42803
SELECT (SELECT seats) FROM venues GROUP BY city;
--> ERROR 42803
SELECT id FROM venues WHERE count(*) > 1;
--> ERROR 42803
SELECT sum(count(*)) FROM venues;
--> ERROR 42803
SELECT 1 FROM venues HAVING true;
--> ?column?:int4
--> 1
-- Order, DISTINCT and limits.
SELECT id FROM shows ORDER BY price DESC, id;
--> id:int4
--> 13
--> 11
--> 14
--> 10
--> 12
SELECT id FROM shows ORDER BY price NULLS FIRST, 1 DESC LIMIT 3 OFFSET 1;
--> id:int4
--> 12
--> 10
--> 14
SELECT id FROM shows ORDER BY venue_id DESC, id DESC FETCH FIRST 3 ROWS ONLY;
--> id:int4
--> 13
--> 14
--> 12
SELECT -id AS id FROM shows ORDER BY id LIMIT ALL OFFSET 3;
--> id:int4
--> -11
--> -10
SELECT id FROM shows ORDER BY 2;
--> ERROR 42P10
SELECT id FROM shows LIMIT -1;
--> ERROR 2201W
SELECT DISTINCT price FROM shows ORDER BY price;
--> price:numeric
--> 20.00
--> 30.00
--> 45.50
--> NULL
SELECT DISTINCT title FROM shows ORDER BY price;
--> ERROR 42P10
SELECT DISTINCT ON (title) title, id FROM shows ORDER BY title, price;
--> title:varchar | id:int4
--> Aida | 12
--> Faust | 14
--> Norma | 13
--> Tosca | 11
-- Set operations.
SELECT city FROM venues UNION SELECT 'Rome' ORDER BY 1;
--> city:text
--> Lima
--> Oslo
--> Rome
--> NULL
SELECT 1 UNION ALL SELECT 2.5 UNION ALL SELECT NULL;
--> ?column?:numeric
--> 1
--> 2.5
--> NULL
SELECT venue_id FROM shows INTERSECT SELECT id FROM venues;
--> venue_id:int4
--> 1
--> 2
SELECT venue_id FROM shows EXCEPT ALL SELECT id FROM venues;
--> venue_id:int4
--> 1
--> 9
--> NULL
SELECT venue_id FROM shows EXCEPT SELECT id FROM venues;
--> venue_id:int4
--> 9
--> NULL
SELECT title FROM shows INTERSECT ALL VALUES ('Aida'), ('Aida'), ('Aida');
--> title:varchar
--> Aida
--> Aida
SELECT * FROM (SELECT id FROM venues UNION ALL SELECT id FROM shows) u WHERE id IN (2, 12);
--> id:int4
--> 12
--> 2
(SELECT id FROM venues ORDER BY id LIMIT 1) UNION (SELECT id FROM shows ORDER BY id DESC LIMIT 1) ORDER BY id;
--> id:int4
--> 1
--> 14
SELECT 1 UNION SELECT 1, 2;
--> ERROR 42601
VALUES (1, 'a'), (2.5, NULL) ORDER BY 1 DESC;
--> column1:numeric | column2:text
--> 2.5 | NULL
--> 1 | a
-- WITH.
WITH oslo AS (SELECT * FROM venues WHERE city = 'Oslo') SELECT a.id, b.id FROM oslo a, oslo b;
--> id:int4 | id:int4
--> 1 | 1
--> 1 | 3
--> 3 | 1
--> 3 | 3
WITH a (n) AS (SELECT id FROM venues), b AS (SELECT n * 2 AS m FROM a) SELECT * FROM b WHERE m > 4;
--> m:int4
--> 6
--> 8
WITH drawn AS (SELECT random() AS r) SELECT count(DISTINCT r) FROM drawn, venues;
--> count:int8
--> 1
WITH RECURSIVE fib (a, b) AS (SELECT 1, 1 UNION ALL SELECT b, a + b FROM fib WHERE b < 20) SELECT a FROM fib;
--> a:int4
--> 1
--> 1
--> 13
--> 2
--> 3
--> 5
--> 8
WITH RECURSIVE endless (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM endless) SELECT n FROM endless LIMIT 3;
--> n:int4
--> 1
--> 2
--> 3
WITH RECURSIVE ring (n) AS (SELECT 0 UNION SELECT (n + 1) % 3 FROM ring) SELECT n FROM ring;
--> n:int4
--> 0
--> 1
--> 2
SELECT id, (WITH own AS MATERIALIZED (SELECT * FROM shows WHERE venue_id = v.id) SELECT (SELECT count(*) FROM own)) FROM venues v;
--> id:int4 | count:int8
--> 1 | 2
--> 2 | 1
--> 3 | 0
--> 4 | 0
-- Windows.
SELECT id, row_number() OVER w, rank() OVER (ORDER BY price), dense_rank() OVER (ORDER BY price), ntile(2) OVER w FROM shows WINDOW w AS (ORDER BY id) ORDER BY id;
--> id:int4 | row_number:int8 | rank:int8 | dense_rank:int8 | ntile:int4
--> 10 | 1 | 2 | 2 | 1
--> 11 | 2 | 3 | 3 | 1
--> 12 | 3 | 1 | 1 | 1
--> 13 | 4 | 5 | 4 | 2
--> 14 | 5 | 3 | 3 | 2
SELECT id, sum(price) OVER (PARTITION BY title), sum(price) OVER (ORDER BY price), count(*) OVER () FROM shows ORDER BY id;
--> id:int4 | sum:numeric | sum:numeric | count:int8
--> 10 | 50.00 | 50.00 | 5
--> 11 | 45.50 | 141.00 | 5
--> 12 | 50.00 | 20.00 | 5
--> 13 | NULL | 141.00 | 5
--> 14 | 45.50 | 141.00 | 5
SELECT id, lag(title) OVER w, lead(id, 2, 0) OVER w, first_value(id) OVER w, last_value(id) OVER w, nth_value(id, 2) OVER w FROM shows WINDOW w AS (ORDER BY id) ORDER BY id;
--> id:int4 | lag:varchar | lead:int4 | first_value:int4 | last_value:int4 | nth_value:int4
--> 10 | NULL | 12 | 10 | 10 | NULL
--> 11 | Aida | 13 | 10 | 11 | 11
--> 12 | Tosca | 14 | 10 | 12 | 11
--> 13 | Aida | 0 | 10 | 13 | 11
--> 14 | Norma | 0 | 10 | 14 | 11
SELECT id, sum(id) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING), count(*) OVER (ORDER BY price DESC RANGE BETWEEN 16 PRECEDING AND 10 FOLLOWING) FROM shows ORDER BY id;
--> id:int4 | sum:int8 | count:int8
--> 10 | 21 | 4
--> 11 | 33 | 2
--> 12 | 36 | 2
--> 13 | 39 | 1
--> 14 | 27 | 2
SELECT id, count(*) OVER (ORDER BY price GROUPS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING), percent_rank() OVER (ORDER BY price), cume_dist() OVER (ORDER BY price) FROM shows ORDER BY id;
--> id:int4 | count:int8 | percent_rank:float8 | cume_dist:float8
--> 10 | 3 | 0.25 | 0.4
--> 11 | 1 | 0.5 | 0.8
--> 12 | 4 | 0 | 0.2
--> 13 | 0 | 1 | 1
--> 14 | 1 | 0.5 | 0.8
SELECT title, sum(count(*)) OVER (ORDER BY title) FROM shows GROUP BY title ORDER BY title;
--> title:varchar | sum:numeric
--> Aida | 2
--> Faust | 3
--> Norma | 4
--> Tosca | 5
SELECT id FROM shows WHERE row_number() OVER () = 1;
--> ERROR 42P20
-- Functions that return rows.
SELECT generate_series(1, 3), unnest(ARRAY['a', 'b']) || '!';
--> generate_series:int4 | ?column?:text
--> 1 | a!
--> 2 | b!
--> 3 | NULL
SELECT * FROM unnest(ARRAY[1, 2], ARRAY['a']) WITH ORDINALITY AS u (n, letter, place);
--> n:int4 | letter:text | place:int8
--> 1 | a | 1
--> 2 | NULL | 2
SELECT * FROM jsonb_each('{"a": 1, "b": [2]}');
--> key:text | value:jsonb
--> a | 1
--> b | [2]
SELECT (jsonb_each_text('{"a": 1}')).*;
--> key:text | value:text
--> a | 1
SELECT * FROM upper('a');
--> upper:text
--> A
SELECT g FROM generate_series(1, 2) g;
--> g:int4
--> 1
--> 2
-- Views.
CREATE VIEW billing AS SELECT v.*, s.title FROM venues v JOIN shows s ON s.venue_id = v.id;
--> CREATE VIEW
ALTER TABLE venues ADD COLUMN title text;
--> ALTER TABLE
ALTER TABLE venues RENAME city TO town;
--> ALTER TABLE
ALTER TABLE shows RENAME TO performances;
--> ALTER TABLE
SELECT * FROM billing WHERE id = 1;
--> id:int4 | city:text | seats:int4 | title:varchar
--> 1 | Oslo | 100 | Aida
--> 1 | Oslo | 100 | Tosca
ALTER TABLE venues DROP COLUMN seats;
--> ERROR 2BP01
ALTER TABLE performances DROP COLUMN price;
--> ALTER TABLE
DROP TABLE venues;
--> ERROR 2BP01
DROP TABLE venues CASCADE;
--> DROP TABLE
SELECT * FROM billing;
--> ERROR 42P01
-- A row that an outer join leaves out is NULL, not a row of NULLs.
CREATE TABLE halls (id int);
--> CREATE TABLE
INSERT INTO halls VALUES (1), (9), (NULL);
--> INSERT 0 3
SELECT h.id, count(p.*), json_agg(p) FILTER (WHERE p.id = 14 OR p IS NULL) FROM halls h LEFT JOIN performances p ON p.venue_id = h.id GROUP BY 1;
--> id:int4 | count:int8 | json_agg:json
--> 1 | 2 | NULL
--> 9 | 1 | [{"id":14,"venue_id":9,"title":"Faust"}]
--> NULL | 0 | [null]
SELECT a::text, b::text FROM (SELECT * FROM halls) a FULL JOIN halls b ON a.id = b.id;
--> a:text | b:text
--> () | NULL
--> (1) | (1)
--> (9) | (9)
--> NULL | ()
WITH RECURSIVE halls (n) AS (SELECT 1 UNION SELECT 2) SELECT * FROM halls;
--> n:int4
--> 1
--> 2
SELECT h::text FROM halls h GROUP BY id;
--> ERROR 42803
SELECT h::text, count(*) FROM halls h GROUP BY h;
--> h:text | count:int8
--> () | 1
--> (1) | 1
--> (9) | 1
SELECT h::text, count(*) FROM halls h GROUP BY h::text;
--> h:text | count:int8
--> () | 1
--> (1) | 1
--> (9) | 1
SELECT to_json(p) FROM performances p GROUP BY id;
--> to_json:json
--> {"id":10,"venue_id":1,"title":"Aida"}
--> {"id":11,"venue_id":1,"title":"Tosca"}
--> {"id":12,"venue_id":2,"title":"Aida"}
--> {"id":13,"venue_id":null,"title":"Norma"}
--> {"id":14,"venue_id":9,"title":"Faust"}
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM (SELECT 1 a) one LEFT JOIN r ON n = a WHERE n < 3) TABLE r;
--> ERROR 42P19
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r LEFT JOIN (SELECT 1 a) one ON n = a WHERE n < 3) TABLE r;
--> n:int4
--> 1
--> 2
--> 3
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT 2 WHERE EXISTS (SELECT FROM r WHERE n = 1)) TABLE r;
--> ERROR 42P19
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT max(n) + 1 FROM r HAVING max(n) < 3) TABLE r;
--> ERROR 42P19
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL (SELECT 5 EXCEPT SELECT n + 4 FROM r)) TABLE r;
--> ERROR 42P19
CREATE SEQUENCE drawn;
--> CREATE SEQUENCE
SELECT nextval('drawn') FROM generate_series(1, 3) OFFSET 2;
--> nextval:int8
--> 3
SELECT nextval('drawn') FROM generate_series(1, 3) ORDER BY nextval('drawn') LIMIT 1;
--> nextval:int8
--> 4
BEGIN;
--> BEGIN
SAVEPOINT before;
--> SAVEPOINT
SET TRANSACTION READ ONLY;
--> SET
RELEASE before;
--> RELEASE
SHOW transaction_read_only;
--> transaction_read_only:text
--> off
SAVEPOINT before;
--> SAVEPOINT
DECLARE lost CURSOR FOR SELECT 1;
--> DECLARE CURSOR
ROLLBACK TO before;
--> ROLLBACK
FETCH lost;
--> ERROR 34000
ROLLBACK;
--> ROLLBACK
BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY;
--> BEGIN
COMMIT AND CHAIN;
--> COMMIT
SELECT 1 / 0;
--> ERROR 22012
ROLLBACK AND CHAIN;
--> ROLLBACK
SELECT current_setting('transaction_isolation') AS level, current_setting('transaction_read_only');
--> level:text | current_setting:text
--> serializable | on
ROLLBACK;
--> ROLLBACK
-- ntile reads its argument once, from the first row that has one.
SELECT k, ntile(v) OVER (ORDER BY k) FROM (VALUES (1, 2), (2, NULL), (3, 9)) t (k, v) ORDER BY k;
--> k:int4 | ntile:int4
--> 1 | 1
--> 2 | 1
--> 3 | 2
SELECT k, ntile(v) OVER (ORDER BY k) FROM (VALUES (1, NULL), (2, 3), (3, 1), (4, 0), (5, NULL)) t (k, v) ORDER BY k;
--> k:int4 | ntile:int4
--> 1 | NULL
--> 2 | 1
--> 3 | 1
--> 4 | 2
--> 5 | 2
WITH one AS (SELECT 1 AS named) SELECT (SELECT * FROM one), (SELECT one.* FROM one), (SELECT 1), (SELECT * FROM one) + 1;
--> named:int4 | named:int4 | ?column?:int4 | ?column?:int4
--> 1 | 1 | 1 | 2
CREATE VIEW starred AS SELECT (SELECT * FROM (SELECT 1 AS named) one);
--> CREATE VIEW
TABLE starred;
--> named:int4
--> 1

-- The WITH query of a lateral subquery belongs to its own row, though a join reads ahead.
CREATE TABLE towns (id int PRIMARY KEY);
--> CREATE TABLE
CREATE TABLE buyers (id int PRIMARY KEY, town int, account int);
--> CREATE TABLE
CREATE TABLE bills (id int PRIMARY KEY, account int, total int);
--> CREATE TABLE
INSERT INTO buyers VALUES (1, 1, 11), (2, 1, 12), (3, 1, 13);
--> INSERT 0 3
INSERT INTO bills VALUES (1, 11, 10), (2, 12, 200), (3, 12, 300), (4, 13, 4000);
--> INSERT 0 4
SELECT b.id, s.* FROM buyers b LEFT JOIN towns t ON t.id = b.town
  CROSS JOIN LATERAL (WITH own AS (SELECT * FROM bills WHERE account = b.account) SELECT (SELECT sum(total) FROM own), (SELECT count(*) FROM own)) s
  WHERE b.id IN (1, 2, 3);
--> id:int4 | sum:int8 | count:int8
--> 1 | 10 | 1
--> 2 | 500 | 2
--> 3 | 4000 | 1
