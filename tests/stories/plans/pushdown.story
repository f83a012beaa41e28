=== pushdown
-- What storage does for a scan: conditions, projections, partial aggregates and top-N, and reading only an index.
-- The rows share a few buckets, so that storage has many to fold, and some are such that it cannot decide.
CREATE TYPE tier AS ENUM ('standing', 'seated', 'box');
--> CREATE TYPE
CREATE TABLE sales (shop int, id int, qty smallint, price numeric, cents bigint, city text, code char(4), day date, paid bool, tier tier, weight float8, PRIMARY KEY (shop, id));
--> CREATE TABLE
INSERT INTO sales SELECT n % 3, n, nullif(n % 7, 0), CASE n % 4 WHEN 0 THEN n WHEN 1 THEN n * 0.25 WHEN 2 THEN n * -0.001 END, n * 1000003::bigint, (ARRAY['Oslo', 'oslo', 'Åre', '', NULL])[n % 5 + 1], (ARRAY['a', 'a  ', 'ab', 'B'])[n % 4 + 1], date '2024-01-01' + n % 400, n % 11 > 2, (enum_range(NULL::tier))[n % 7 % 3 + 1], n % 8 * 0.5 FROM generate_series(1, 9000) n;
--> INSERT 0 9000
SELECT count(*), count(qty), count(weight), sum(qty), sum(price), sum(cents), avg(qty), avg(price), avg(cents) FROM sales;
--> count:int8 | count:int8 | count:int8 | sum:int8 | sum:numeric | sum:numeric | avg:numeric | avg:numeric | avg:numeric
--> 9000 | 7715 | 9000 | 27000 | 12650062.500 | 40504621513500 | 3.4996759559300065 | 1874.0833333333333333 | 4500513501.50000000
SELECT min(price), max(price), min(city), max(city), min(day), max(day), min(tier), max(tier), max(code), max(weight), bool_and(paid), bool_or(paid) FROM sales;
--> min:numeric | max:numeric | min:text | max:text | min:date | max:date | min:enum | max:enum | max:bpchar | max:float8 | bool_and:bool | bool_or:bool
--> -8.998 | 9000 |  | Åre | 2024-01-01 | 2025-02-03 | standing | box | ab␣␣ | 3.5 | f | t
SELECT count(*), sum(qty), min(city), avg(price) FROM sales WHERE cents < 0;
--> count:int8 | sum:int8 | min:text | avg:numeric
--> 0 | NULL | NULL | NULL
SELECT city, count(*), sum(qty * price), sum(price * (1 - qty)), sum(qty + 1) FROM sales GROUP BY city;
--> city:text | count:int8 | sum:numeric | sum:numeric | sum:int8
-->  | 1800 | 7552285.012 | -5389045.600 | 6943
--> NULL | 1800 | 7594908.250 | -5427165.440 | 6944
--> Oslo | 1800 | 7613067.320 | -5443058.100 | 6945
--> oslo | 1800 | 7574709.620 | -5402470.266 | 6941
--> Åre | 1800 | 7612964.056 | -5442963.028 | 6942
SELECT lower(city), code, count(*) FROM sales WHERE city < 'p' GROUP BY 1, 2;
--> lower:text | code:bpchar | count:int8
-->  | B␣␣␣ | 450
-->  | ab␣␣ | 450
-->  | a␣␣␣ | 900
--> oslo | B␣␣␣ | 900
--> oslo | ab␣␣ | 900
--> oslo | a␣␣␣ | 1800
SELECT date_trunc('year', day::timestamp), tier, count(DISTINCT qty), sum(DISTINCT qty), count(*) FROM sales GROUP BY 1, 2;
--> date_trunc:timestamp | tier:enum | count:int8 | sum:int8 | count:int8
--> 2024-01-01 00:00:00 | box | 2 | 7 | 2358
--> 2024-01-01 00:00:00 | seated | 2 | 5 | 2359
--> 2024-01-01 00:00:00 | standing | 2 | 9 | 3535
--> 2025-01-01 00:00:00 | box | 2 | 7 | 214
--> 2025-01-01 00:00:00 | seated | 2 | 5 | 213
--> 2025-01-01 00:00:00 | standing | 2 | 9 | 321
SELECT count(*) FILTER (WHERE paid), sum(qty) FILTER (WHERE NOT paid AND price > 10.5), sum(CASE WHEN tier = 'box' THEN price ELSE 0 END) FROM sales;
--> count:int8 | sum:int8 | sum:numeric
--> 6544 | 3673 | 3615914.862
SELECT count(*), sum(cents) FROM sales WHERE length(city) = 4 AND day <= date '2024-06-01' - interval '30 days';
--> count:int8 | sum:numeric
--> 1149 | 5129590388725
SELECT count(*) FROM sales WHERE code = 'a ' OR code > 'aa';
--> count:int8
--> 6750
SELECT count(*) FROM sales WHERE code::text = 'a';
--> count:int8
--> 4500
SELECT count(*) FROM sales WHERE code::text = 'a ';
--> count:int8
--> 0
SELECT count(*) FROM sales WHERE code LIKE 'a';
--> count:int8
--> 0
SELECT count(*) FILTER (WHERE city LIKE '%sl%'), count(*) FILTER (WHERE city NOT LIKE 'O%o'), count(*) FILTER (WHERE city LIKE 'Osl%slo'), count(*) FILTER (WHERE city LIKE ''), count(*) FILTER (WHERE city LIKE '_re') FROM sales;
--> count:int8 | count:int8 | count:int8 | count:int8 | count:int8
--> 3600 | 5400 | 0 | 1800 | 1800
SELECT count(*) FILTER (WHERE qty IN (1, 2, NULL)), count(*) FILTER (WHERE qty NOT IN (1, NULL)), count(*) FILTER (WHERE NOT (qty = 1 OR city = 'Oslo')) FROM sales;
--> count:int8 | count:int8 | count:int8
--> 2572 | 0 | 3857
SELECT sum(weight), count(*) FROM sales WHERE qty > id;
--> sum:float8 | count:int8
--> NULL | 0
SELECT shop, (SELECT sum(qty * s.shop) FROM sales WHERE shop = s.shop AND qty > s.shop) FROM (VALUES (0), (1), (2), (3)) s (shop);
--> shop:int4 | sum:int8
--> 0 | 0
--> 1 | 8567
--> 2 | 15426
--> 3 | NULL
-- Errors are the gateway's to raise, and only for rows that are there.
SELECT sum(qty * 10000::smallint) FROM sales;
--> ERROR 22003
SELECT sum(id * 1000000) FROM sales;
--> ERROR 22003
SELECT sum(id * 1000000) FROM sales WHERE id < 2000;
--> sum:int8
--> 1999000000000
SELECT count(*) FROM sales WHERE cents * cents > 0;
--> ERROR 22003
SELECT id, price FROM sales ORDER BY price DESC, id LIMIT 3;
--> id:int4 | price:numeric
--> 3 | NULL
--> 7 | NULL
--> 11 | NULL
SELECT id, price FROM sales ORDER BY price DESC NULLS LAST, id LIMIT 3 OFFSET 2;
--> id:int4 | price:numeric
--> 8992 | 8992
--> 8988 | 8988
--> 8984 | 8984
SELECT id, city FROM sales WHERE paid ORDER BY city DESC NULLS LAST, qty * price, id DESC LIMIT 4;
--> id:int4 | city:text
--> 8882 | Åre
--> 8742 | Åre
--> 8462 | Åre
--> 8322 | Åre
SELECT id FROM sales WHERE length(city) = 3 ORDER BY cents DESC LIMIT 2;
--> id:int4
--> 8997
--> 8992
SELECT id, upper(city) FROM sales WHERE shop = 1 ORDER BY code, qty NULLS FIRST, id LIMIT 3;
--> id:int4 | upper:text
--> 7 | ÅRE
--> 91 | OSLO
--> 175 | OSLO
-- Values that do not fit a cell's number.
INSERT INTO sales (shop, id, price, day) VALUES (0, -1, 1e38, 'infinity'), (0, -2, 1e38, '-infinity'), (0, -3, 1e60, NULL), (0, -4, 1e-30, '200000-01-01');
--> INSERT 0 4
SELECT sum(price), min(price), max(price), count(price) FROM sales;
--> sum:numeric | min:numeric | max:numeric | count:int8
--> 1000000000000000000000200000000000000000000000000000012650062.500000000000000000000000000001 | -8.998 | 1000000000000000000000000000000000000000000000000000000000000 | 6754
SELECT count(*) FROM sales WHERE day > timestamp '2025-01-01 12:00';
--> count:int8
--> 728
SELECT id FROM sales ORDER BY price DESC NULLS LAST, id LIMIT 4;
--> id:int4
--> -3
--> -2
--> -1
--> 9000
INSERT INTO sales (shop, id, price) VALUES (1, -5, 'NaN');
--> INSERT 0 1
SELECT shop, sum(price), max(price), count(*) FROM sales WHERE price > 0 GROUP BY shop;
--> shop:int4 | sum:numeric | max:numeric | count:int8
--> 0 | 1000000000000000000000200000000000000000000000000000004223812.500000000000000000000000000001 | 1000000000000000000000000000000000000000000000000000000000000 | 1504
--> 1 | NaN | NaN | 1501
--> 2 | 4220062.50 | 8996 | 1500
-- Rows that are older than a column.
ALTER TABLE sales ADD COLUMN fee int DEFAULT 5;
--> ALTER TABLE
UPDATE sales SET fee = nullif(id % 3, 0) WHERE id < 100;
--> UPDATE 104
SELECT sum(fee), count(fee), count(*) FILTER (WHERE fee = 5) FROM sales;
--> sum:int8 | count:int8 | count:int8
--> 44598 | 8971 | 8901
SELECT fee, count(*) FROM sales GROUP BY fee;
--> fee:int4 | count:int8
--> -1 | 2
--> -2 | 2
--> 1 | 33
--> 2 | 33
--> 5 | 8901
--> NULL | 34
SELECT id FROM sales ORDER BY fee DESC NULLS LAST, id LIMIT 2;
--> id:int4
--> 100
--> 101
-- A transaction's own writes.
CREATE INDEX ON sales (city, day);
--> CREATE INDEX
BEGIN;
--> BEGIN
DELETE FROM sales WHERE shop = 0 AND id > 50;
--> DELETE 2984
UPDATE sales SET cents = cents - 9000000000 WHERE shop = 1 AND id = 8998;
--> UPDATE 1
INSERT INTO sales (shop, id, qty, city, day) VALUES (9, 9, 9, 'Oslo', '2020-01-01');
--> INSERT 0 1
SELECT shop, count(*), sum(cents), max(qty) FROM sales GROUP BY shop;
--> shop:int4 | count:int8 | sum:numeric | max:int2
--> 0 | 20 | 408001224 | 6
--> 1 | 3001 | 13489540495500 | 6
--> 2 | 3000 | 13501540504500 | 6
--> 9 | 1 | NULL | 9
SELECT id FROM sales WHERE cents > 0 ORDER BY cents DESC LIMIT 3;
--> id:int4
--> 8999
--> 8996
--> 8995
SELECT count(*), min(day), max(id) FROM sales WHERE city = 'Oslo';
--> count:int8 | min:date | max:int4
--> 1204 | 2020-01-01 | 8995
SELECT count(*) FROM sales WHERE city = 'Oslo';
--> count:int8
--> 1204
ROLLBACK;
--> ROLLBACK
SELECT count(*) FROM sales WHERE city = 'Oslo';
--> count:int8
--> 1800
SELECT day, shop, id FROM sales WHERE city = 'Åre' ORDER BY day, shop, id LIMIT 3;
--> day:date | shop:int4 | id:int4
--> 2024-01-03 | 0 | 402
--> 2024-01-03 | 0 | 1602
--> 2024-01-03 | 0 | 2802
SELECT city, day, count(*) FROM sales WHERE city IS NULL AND day < '2024-01-12' GROUP BY 1, 2;
--> city:text | day:date | count:int8
--> NULL | -infinity | 1
--> NULL | 2024-01-05 | 23
--> NULL | 2024-01-10 | 23
-- A volatile function counts the rows that its caller has written so far.
CREATE TABLE tally (n int PRIMARY KEY, before bigint);
--> CREATE TABLE
CREATE FUNCTION counted() RETURNS bigint VOLATILE LANGUAGE sql AS 'SELECT count(*) FROM tally';
--> CREATE FUNCTION
INSERT INTO tally SELECT n, counted() FROM generate_series(1, 3) n RETURNING *;
--> n:int4 | before:int8
--> 1 | 0
--> 2 | 1
--> 3 | 2
