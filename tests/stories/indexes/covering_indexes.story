=== covering_indexes
-- Queries that read only an index's keys and included columns, after every kind of write.
CREATE TABLE orders (id int PRIMARY KEY, fan int, code text, total numeric, score float8, facts jsonb, seen timestamp, visits int, twice int GENERATED ALWAYS AS (2 * visits) STORED, note text);
--> CREATE TABLE
INSERT INTO orders SELECT n, n % 3, 'c' || n, n * 1.50, 0, jsonb_build_object('n', n), '2026-01-01', n FROM generate_series(1, 9) n;
--> INSERT 0 9
ALTER TABLE orders ADD COLUMN status text DEFAULT 'paid';
--> ALTER TABLE
CREATE INDEX by_fan ON orders (fan) INCLUDE (total, score, facts, status, twice, seen);
--> CREATE INDEX
BEGIN;
--> BEGIN
CREATE UNIQUE INDEX by_code ON orders (code) INCLUDE (visits, fan);
--> CREATE INDEX
CREATE INDEX by_total ON orders (total) INCLUDE (total, note) WHERE fan = 2;
--> CREATE INDEX
COMMIT;
--> COMMIT
CREATE VIEW of_one AS SELECT id, total, score, facts, status, twice, seen FROM orders WHERE fan = 1;
--> CREATE VIEW
SELECT * FROM of_one;
--> id:int4 | total:numeric | score:float8 | facts:jsonb | status:text | twice:int4 | seen:timestamp
--> 1 | 1.50 | 0 | {"n": 1} | paid | 2 | 2026-01-01 00:00:00
--> 4 | 6.00 | 0 | {"n": 4} | paid | 8 | 2026-01-01 00:00:00
--> 7 | 10.50 | 0 | {"n": 7} | paid | 14 | 2026-01-01 00:00:00
UPDATE orders SET total = 1.5000, score = '-0' WHERE id = 1;
--> UPDATE 1
UPDATE orders SET total = total + 1, seen = '2026-02-02' WHERE id = 4;
--> UPDATE 1
UPDATE orders SET status = NULL, facts = '[1.0]', visits = visits + 10 WHERE id = 7;
--> UPDATE 1
SELECT * FROM of_one;
--> id:int4 | total:numeric | score:float8 | facts:jsonb | status:text | twice:int4 | seen:timestamp
--> 1 | 1.5000 | -0 | {"n": 1} | paid | 2 | 2026-01-01 00:00:00
--> 4 | 7.00 | 0 | {"n": 4} | paid | 8 | 2026-02-02 00:00:00
--> 7 | 10.50 | 0 | [1.0] | NULL | 34 | 2026-01-01 00:00:00
SELECT visits, fan, id FROM orders WHERE code = 'c7';
--> visits:int4 | fan:int4 | id:int4
--> 17 | 1 | 7
UPDATE orders SET id = 17 WHERE id = 7;
--> UPDATE 1
UPDATE orders SET total = 3.000, note = 'same key' WHERE id = 2;
--> UPDATE 1
SELECT total, note FROM orders WHERE fan = 2 AND total = 3;
--> total:numeric | note:text
--> 3.000 | same key
INSERT INTO orders (id, fan, code, visits) VALUES (20, 1, 'c4', 5) ON CONFLICT (code) DO UPDATE SET visits = orders.visits + excluded.visits;
--> INSERT 0 1
SELECT code, visits FROM orders WHERE code BETWEEN 'c3' AND 'c7' ORDER BY code DESC;
--> code:text | visits:int4
--> c7 | 17
--> c6 | 6
--> c5 | 5
--> c4 | 9
--> c3 | 3
INSERT INTO orders (id, code, visits) VALUES (21, 'c4', 99);
--> ERROR 23505
BEGIN;
--> BEGIN
UPDATE orders SET status = 'refunded' WHERE fan = 1;
--> UPDATE 3
SAVEPOINT before;
--> SAVEPOINT
DELETE FROM orders WHERE id = 4;
--> DELETE 1
SELECT id, status FROM orders WHERE fan = 1;
--> id:int4 | status:text
--> 1 | refunded
--> 17 | refunded
ROLLBACK TO before;
--> ROLLBACK
SELECT status, count(*), sum(total), max(twice) FROM orders WHERE fan = 1 AND total > 2 GROUP BY status;
--> status:text | count:int8 | sum:numeric | max:int4
--> refunded | 2 | 17.50 | 34
COMMIT;
--> COMMIT
SELECT sum(twice), count(status), count(*) FROM orders WHERE fan IN (0, 1);
--> sum:int8 | count:int8 | count:int8
--> 90 | 6 | 6
SELECT o.id, p.status FROM orders o JOIN orders p ON p.fan = o.id WHERE o.id = 1;
--> id:int4 | status:text
--> 1 | refunded
--> 1 | refunded
--> 1 | refunded
ALTER TABLE orders ALTER note TYPE varchar(20);
--> ALTER TABLE
REINDEX TABLE orders;
--> REINDEX
SELECT * FROM of_one;
--> id:int4 | total:numeric | score:float8 | facts:jsonb | status:text | twice:int4 | seen:timestamp
--> 1 | 1.5000 | -0 | {"n": 1} | refunded | 2 | 2026-01-01 00:00:00
--> 17 | 10.50 | 0 | [1.0] | refunded | 34 | 2026-01-01 00:00:00
--> 4 | 7.00 | 0 | {"n": 4} | refunded | 18 | 2026-02-02 00:00:00
CREATE TABLE tickets (code text REFERENCES orders (code));
--> CREATE TABLE
INSERT INTO tickets VALUES ('c1');
--> INSERT 0 1
UPDATE orders SET visits = visits + 1 WHERE code = 'c1';
--> UPDATE 1
SELECT visits FROM orders WHERE code = 'c1';
--> visits:int4
--> 2
CREATE TABLE tills (id int PRIMARY KEY, hall int, takings int, used timestamp);
--> CREATE TABLE
CREATE INDEX ON tills (hall) INCLUDE (used);
--> CREATE INDEX
INSERT INTO tills VALUES (1, 1, 0, '2026-01-01');
--> INSERT 0 1
UPDATE tills SET takings = takings + 1, used = '2026-03-03' WHERE id = 1;
--> UPDATE 1
SELECT used FROM tills WHERE hall = 1;
--> used:timestamp
--> 2026-03-03 00:00:00
CREATE INDEX ON tills (hall) INCLUDE (takings);
--> CREATE INDEX
UPDATE tills SET takings = takings + 1 WHERE id = 1;
--> UPDATE 1
ALTER TABLE tills DROP used, ALTER takings TYPE numeric(6, 2);
--> ALTER TABLE
UPDATE tills SET takings = takings + 1 WHERE id = 1;
--> UPDATE 1
SELECT takings FROM tills WHERE hall = 1;
--> takings:numeric
--> 3.00
