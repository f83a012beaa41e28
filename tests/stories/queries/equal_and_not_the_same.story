=== a_condition_does_not_split_a_group_of_equal_values
-- Fixed (S2): a condition that read only the keys was tested first, although it could tell two equal keys apart.
-- PostgreSQL 18 still does so for all but citext, and is wrong there.
CREATE EXTENSION citext; CREATE TABLE payments (id int PRIMARY KEY, buyer citext, price numeric, hold interval, ratio float8, code bpchar, tags jsonb, cents int);
--> CREATE EXTENSION
--> CREATE TABLE
INSERT INTO payments VALUES (1, 'Box', 1.0, '1 day', 0, 'a', '[1.0]', 100), (2, 'box', 1.00, '24 hours', '-0', 'a ', '[1.00]', 20);
--> INSERT 0 2
SELECT id, total FROM (SELECT *, sum(cents) OVER (PARTITION BY buyer) AS total FROM payments) p WHERE buyer::text = 'box';
--> id:int4 | total:int8
--> 2 | 120
--[postgres15]> id:int4 | total:int8
--[postgres15]> 2 | 20
SELECT id, total FROM (SELECT *, sum(cents) OVER (PARTITION BY buyer) AS total FROM payments) p WHERE buyer = 'BOX';
--> id:int4 | total:int8
--> 1 | 120
--> 2 | 120
SELECT id, total FROM (SELECT *, sum(cents) OVER (PARTITION BY price) AS total FROM payments) p WHERE scale(price) = 2;
--> id:int4 | total:int8
--> 2 | 120
--[postgres]> id:int4 | total:int8
--[postgres]> 2 | 20
SELECT id, total FROM (SELECT *, sum(cents) OVER (PARTITION BY hold) AS total FROM payments) p WHERE extract(day FROM hold) = 0;
--> id:int4 | total:int8
--> 2 | 120
--[postgres]> id:int4 | total:int8
--[postgres]> 2 | 20
SELECT id, total FROM (SELECT *, sum(cents) OVER (PARTITION BY ratio) AS total FROM payments) p WHERE ratio::text = '-0';
--> id:int4 | total:int8
--> 2 | 120
--[postgres]> id:int4 | total:int8
--[postgres]> 2 | 20
SELECT id, total FROM (SELECT *, sum(cents) OVER (PARTITION BY code) AS total FROM payments) p WHERE code LIKE 'a ';
--> id:int4 | total:int8
--> 2 | 120
--[postgres]> id:int4 | total:int8
--[postgres]> 2 | 20
SELECT id, total FROM (SELECT *, sum(cents) OVER (PARTITION BY tags) AS total FROM payments) p WHERE tags ->> 0 = '1.00';
--> id:int4 | total:int8
--> 2 | 120
--[postgres]> id:int4 | total:int8
--[postgres]> 2 | 20
SELECT id FROM (SELECT DISTINCT ON (buyer) * FROM payments ORDER BY buyer, id) p WHERE buyer::text = 'box';
--> id:int4
--[postgres15]> id:int4
--[postgres15]> 2
-- Either spelling may stand for a group, but the group is whole.
SELECT sum(total) FROM (VALUES ('Box'), ('box')) s (spelling), LATERAL (SELECT buyer, sum(cents) AS total FROM payments GROUP BY buyer HAVING buyer::text = spelling) p WHERE total <> 120;
--> sum:numeric
--> NULL
--[postgres15]> sum:numeric
--[postgres15]> 120
SELECT count(*) FROM (SELECT buyer FROM payments WHERE id = 1 EXCEPT SELECT buyer FROM payments WHERE id = 2) p WHERE buyer::text = 'Box';
--> count:int8
--> 0
SELECT (SELECT count(*) FROM (SELECT buyer FROM payments UNION SELECT buyer FROM payments) p WHERE buyer::text = 'Box')
  + (SELECT count(*) FROM (SELECT buyer FROM payments UNION SELECT buyer FROM payments) p WHERE buyer::text = 'box') AS spellings;
--> spellings:int8
--> 1
--[postgres15]> spellings:int8
--[postgres15]> 2

=== nothing_else_takes_one_equal_value_for_another
CREATE EXTENSION citext; CREATE TABLE payments (id int PRIMARY KEY, buyer citext, price numeric); CREATE INDEX ON payments (buyer); CREATE INDEX ON payments (price);
--> CREATE EXTENSION
--> CREATE TABLE
--> CREATE INDEX
--> CREATE INDEX
INSERT INTO payments VALUES (1, 'Box', 1.0), (2, 'box', 1.00);
--> INSERT 0 2
SELECT id, (SELECT p.buyer::text), (SELECT p.price::text) FROM payments p;
--> id:int4 | buyer:text | price:text
--> 1 | Box | 1.0
--> 2 | box | 1.00
SELECT id, EXISTS (SELECT FROM payments q WHERE q.buyer::text = p.buyer::text AND q.id = 1) FROM payments p;
--> id:int4 | exists:bool
--> 1 | t
--> 2 | f
SELECT p.id, q.spelling FROM payments p, LATERAL (SELECT p.buyer::text AS spelling OFFSET 0) q;
--> id:int4 | spelling:text
--> 1 | Box
--> 2 | box
SELECT p.id, q.id FROM payments p JOIN payments q USING (buyer) WHERE p.buyer::text = 'Box';
--> id:int4 | id:int4
--> 1 | 1
--> 1 | 2
SELECT p.id, q.id FROM payments p JOIN payments q ON p.price = q.price WHERE scale(p.price) = 1;
--> id:int4 | id:int4
--> 1 | 1
--> 1 | 2
SELECT buyer FROM payments WHERE buyer = 'BOX';
--> buyer:citext
--> Box
--> box
SELECT price FROM payments WHERE price = 1 AND price::text = '1.00';
--> price:numeric
--> 1.00
