=== writes
CREATE TABLE stock (id serial PRIMARY KEY, code text UNIQUE, count int NOT NULL DEFAULT 0 CHECK (count >= 0), cost numeric(5, 2), label varchar(3));
--> CREATE TABLE
INSERT INTO stock (code) VALUES ('a') RETURNING *;
--> id:int4 | code:text | count:int4 | cost:numeric | label:varchar
--> 1 | a | 0 | NULL | NULL
INSERT INTO stock VALUES (DEFAULT, 'b', 5, 1.005), (DEFAULT, NULL, DEFAULT, '2'), (DEFAULT, NULL, 2.6, NULL) RETURNING id, count, cost;
--> id:int4 | count:int4 | cost:numeric
--> 2 | 5 | 1.01
--> 3 | 0 | 2.00
--> 4 | 3 | NULL
INSERT INTO stock DEFAULT VALUES;
--> INSERT 0 1
INSERT INTO stock (id, code) VALUES (100, 'a');
--> ERROR 23505
INSERT INTO stock (id, code) VALUES (100, 'x'), (101, 'x');
--> ERROR 23505
INSERT INTO stock (id, count) VALUES (100, NULL);
--> ERROR 23502
INSERT INTO stock (id, count) VALUES (100, -1);
--> ERROR 23514
INSERT INTO stock (id, label) VALUES (100, 'long');
--> ERROR 22001
INSERT INTO stock (id, count) VALUES (100, true);
--> ERROR 42804
INSERT INTO stock (id, id) VALUES (1, 2);
--> ERROR 42701
INSERT INTO stock (id, code) VALUES (1);
--> ERROR 42601
INSERT INTO stock (id, code, cost) SELECT id + 10, code || '2', '7' FROM stock;
--> INSERT 0 5
UPDATE stock SET (count, label) = (count + 1, 'x'), cost = DEFAULT WHERE id > 12 RETURNING id, count, cost;
--> id:int4 | count:int4 | cost:numeric
--> 13 | 1 | NULL
--> 14 | 1 | NULL
--> 15 | 1 | NULL
UPDATE stock s SET (count, cost) = (SELECT count(*), max(cost) FROM stock WHERE id < s.id) WHERE id = 15 RETURNING s.*;
--> id:int4 | code:text | count:int4 | cost:numeric | label:varchar
--> 15 | NULL | 9 | 7.00 | x
UPDATE stock SET count = new.count FROM (VALUES (1, 10), (2, 20), (2, 20)) new (id, count) WHERE stock.id = new.id RETURNING stock.id, new.count;
--> id:int4 | count:int4
--> 1 | 10
--> 2 | 20
DELETE FROM stock USING stock other WHERE stock.id = other.id + 10 AND other.code IS NULL RETURNING stock.id, other.id;
--> id:int4 | id:int4
--> 13 | 3
--> 14 | 4
--> 15 | 5
-- Counters give the same answers as any other update.
UPDATE stock SET count = count - 4 WHERE id = 1;
--> UPDATE 1
UPDATE stock SET count = count - 7 WHERE id = 1;
--> ERROR 23514
UPDATE stock SET count = count - 7 WHERE id = 1 AND count >= 7;
--> UPDATE 0
UPDATE stock SET count = count - 6 WHERE id = 1 AND count - 6 >= 0;
--> UPDATE 1
UPDATE stock SET count = count + 2147483647 WHERE id = 2;
--> ERROR 22003
UPDATE stock SET count = count + NULL WHERE id = 2;
--> ERROR 23502
UPDATE stock SET cost = cost + 0.005, count = 1 + count;
--> UPDATE 7
UPDATE stock SET cost = cost + 1, count = count + id WHERE count < 10;
--> UPDATE 6
UPDATE stock SET cost = cost + 999 WHERE id = 2;
--> ERROR 22003
BEGIN;
--> BEGIN
UPDATE stock SET count = count + 5 WHERE id = 1;
--> UPDATE 1
UPDATE stock SET count = count - 6 WHERE id = 1;
--> UPDATE 1
SELECT id FROM stock WHERE count = 1;
--> id:int4
--> 1
SAVEPOINT before;
--> SAVEPOINT
UPDATE stock SET count = count + 100 WHERE id = 1;
--> UPDATE 1
UPDATE stock SET label = 'new' WHERE id = 1 RETURNING count;
--> count:int4
--> 101
ROLLBACK TO before;
--> ROLLBACK
COMMIT;
--> COMMIT
SELECT * FROM stock;
--> id:int4 | code:text | count:int4 | cost:numeric | label:varchar
--> 1 | a | 1 | NULL | NULL
--> 11 | a2 | 12 | 8.01 | NULL
--> 12 | b2 | 13 | 8.01 | NULL
--> 2 | b | 21 | 1.02 | NULL
--> 3 | NULL | 4 | 3.01 | NULL
--> 4 | NULL | 8 | NULL | NULL
--> 5 | NULL | 6 | NULL | NULL
-- ON CONFLICT.
INSERT INTO stock (id, code) VALUES (1, 'q'), (50, 'a'), (51, 'q'), (52, 'q') ON CONFLICT DO NOTHING RETURNING id;
--> id:int4
--> 51
INSERT INTO stock (id, code) VALUES (53, 'a') ON CONFLICT (id) DO NOTHING;
--> ERROR 23505
INSERT INTO stock AS s (id, code, count) VALUES (60, 'a', 3), (61, 'r', 4) ON CONFLICT (code) DO UPDATE SET count = s.count + excluded.count;
--> INSERT 0 2
INSERT INTO stock (id, count) VALUES (1, 9), (2, 9) ON CONFLICT ON CONSTRAINT stock_pkey DO UPDATE SET count = excluded.count WHERE stock.id > 1 RETURNING id, count;
--> id:int4 | count:int4
--> 2 | 9
INSERT INTO stock (id) VALUES (1), (1) ON CONFLICT (id) DO UPDATE SET label = 'two';
--> ERROR 21000
INSERT INTO stock (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET count = count + 1;
--> ERROR 42702
INSERT INTO stock (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET count = stock.count - 1000;
--> ERROR 23514
INSERT INTO stock (id) VALUES (1) ON CONFLICT (count) DO NOTHING;
--> ERROR 42P10
SELECT id, code, count FROM stock;
--> id:int4 | code:text | count:int4
--> 1 | a | 4
--> 11 | a2 | 12
--> 12 | b2 | 13
--> 2 | b | 9
--> 3 | NULL | 4
--> 4 | NULL | 8
--> 5 | NULL | 6
--> 51 | q | 0
--> 61 | r | 4
-- The parts of one statement all see the rows as they were.
WITH gone AS (DELETE FROM stock WHERE id > 50 RETURNING id), added AS (INSERT INTO stock (id) SELECT id + 100 FROM gone) SELECT (SELECT count(*) FROM gone), max(id) FROM stock;
--> count:int8 | max:int4
--> 2 | 61
SELECT id FROM stock WHERE id > 50;
--> id:int4
--> 151
--> 161
-- Transactions.
BEGIN;
--> BEGIN
DELETE FROM stock;
--> DELETE 9
SELECT 1 / 0;
--> ERROR 22012
SELECT 1;
--> ERROR 25P02
COMMIT;
--> ROLLBACK
BEGIN;
--> BEGIN
SAVEPOINT a;
--> SAVEPOINT
SET LOCAL application_name = 'inner';
--> SET
INSERT INTO stock (id) VALUES (1);
--> ERROR 23505
RELEASE a;
--> ERROR 25P02
ROLLBACK TO a;
--> ROLLBACK
SHOW application_name;
--> application_name:text
-->
ROLLBACK TO b;
--> ERROR 3B001
ROLLBACK;
--> ROLLBACK
BEGIN ISOLATION LEVEL SERIALIZABLE, READ ONLY;
--> BEGIN
SHOW transaction_isolation;
--> transaction_isolation:text
--> serializable
DELETE FROM stock;
--> ERROR 25006
ROLLBACK AND CHAIN;
--> ROLLBACK
SHOW transaction_read_only;
--> transaction_read_only:text
--> off
SELECT 1;
--> ?column?:int4
--> 1
SET TRANSACTION ISOLATION LEVEL REPEATABLE READ;
--> ERROR 25001
END;
--> ROLLBACK
SAVEPOINT outside;
--> ERROR 25P01
DELETE FROM stock; SELECT 1 / 0;
--> ERROR 22012
SELECT count(*) FROM stock;
--> count:int8
--> 9
-- Prepared statements and cursors.
PREPARE priced (numeric) AS SELECT id, $2 || code FROM stock WHERE cost > $1 ORDER BY id LIMIT $3;
--> PREPARE
EXECUTE priced (1, 'x', 2);
--> id:int4 | ?column?:text
--> 2 | xb
--> 3 | NULL
EXECUTE priced (1);
--> ERROR 42601
DEALLOCATE priced;
--> DEALLOCATE
EXECUTE priced (1, 'x', 2);
--> ERROR 26000
BEGIN;
--> BEGIN
DECLARE walk CURSOR FOR SELECT id FROM stock ORDER BY id;
--> DECLARE CURSOR
FETCH 2 FROM walk;
--> id:int4
--> 1
--> 2
MOVE 1 IN walk;
--> MOVE 1
FETCH walk;
--> id:int4
--> 4
CLOSE walk;
--> CLOSE CURSOR
COMMIT;
--> COMMIT
-- A table needs no key.
CREATE TABLE log (line text);
--> CREATE TABLE
INSERT INTO log VALUES ('a'), ('a'), ('b');
--> INSERT 0 3
UPDATE log SET line = 'c' WHERE line = 'a';
--> UPDATE 2
SELECT * FROM log;
--> line:text
--> b
--> c
--> c
TRUNCATE log;
--> TRUNCATE TABLE
SELECT * FROM log;
--> line:text
-- A held cursor outlives a commit, but not the rollback of the transaction that made it.
DECLARE kept CURSOR WITH HOLD FOR SELECT 1;
--> DECLARE CURSOR
BEGIN;
--> BEGIN
DECLARE lost CURSOR WITH HOLD FOR SELECT 1;
--> DECLARE CURSOR
ROLLBACK;
--> ROLLBACK
FETCH kept;
--> ?column?:int4
--> 1
FETCH lost;
--> ERROR 34000
