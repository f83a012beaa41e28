=== volatile_joins
-- Neither the order of joins nor a WITH query adds calls of a volatile function.
CREATE TABLE calls (id int);
--> CREATE TABLE
CREATE FUNCTION note(id int) RETURNS bool LANGUAGE sql AS 'INSERT INTO calls VALUES ($1) RETURNING true';
--> CREATE FUNCTION
CREATE FUNCTION calls() RETURNS bigint LANGUAGE sql AS 'WITH gone AS (DELETE FROM calls RETURNING 1) SELECT count(*) FROM gone';
--> CREATE FUNCTION
CREATE TABLE wallets (id int PRIMARY KEY, balance int);
--> CREATE TABLE
CREATE TABLE tickets (id int PRIMARY KEY, fan int);
--> CREATE TABLE
CREATE TABLE mails (sent bool);
--> CREATE TABLE
INSERT INTO wallets SELECT n, 100 FROM generate_series(1, 20) n;
--> INSERT 0 20
INSERT INTO tickets SELECT n, 5 + n % 2 FROM generate_series(1, 8) n;
--> INSERT 0 8

-- A condition on one table.
SELECT count(*) FROM wallets w JOIN tickets t ON t.fan = w.id WHERE w.id = 5 AND note(w.id);
--> count:int8
--> 4
SELECT calls();
--> calls:int8
--> 1
SELECT count(*) FROM tickets t JOIN wallets w ON t.fan = w.id AND w.id IN (5, 6) AND note(w.id);
--> count:int8
--> 8
SELECT calls();
--> calls:int8
--> 2
SELECT count(w.id) FROM tickets t LEFT JOIN wallets w ON t.fan = w.id AND w.id = 5 AND note(w.id);
--> count:int8
--> 4
SELECT calls();
--> calls:int8
--> 1
SELECT count(*) FROM tickets t JOIN wallets w ON t.fan = w.id WHERE t.id = 1 AND note(w.id);
--> count:int8
--> 1
SELECT calls();
--> calls:int8
--> 1
SELECT (SELECT count(*) + n FROM wallets w JOIN tickets t ON t.fan = w.id WHERE w.id = 5 AND note(w.id) AND t.id > -n) FROM generate_series(1, 3) n;
--> ?column?:int8
--> 5
--> 6
--> 7
SELECT calls();
--> calls:int8
--> 3
UPDATE tickets t SET fan = fan FROM wallets w WHERE t.fan = w.id AND w.id = 5 AND note(w.id);
--> UPDATE 4
SELECT calls();
--> calls:int8
--> 1
SELECT count(w.id) FROM tickets t LEFT JOIN (SELECT id FROM wallets WHERE id = 5 AND note(id)) w ON t.fan = w.id;
--> count:int8
--> 4
SELECT calls();
--> calls:int8
--> 1

-- Lateral calls.
SELECT count(*) FROM wallets w, LATERAL note(w.id) WHERE NOT EXISTS (SELECT FROM tickets t WHERE t.id = w.id);
--> count:int8
--> 12
SELECT calls();
--> calls:int8
--> 12
SELECT count(n) FROM (SELECT n FROM wallets w, LATERAL (SELECT note(w.id) n) c) s, (VALUES (1), (-1)) sides;
--> count:int8
--> 40
SELECT calls();
--> calls:int8
--> 20

-- A WITH query stops with its reader.
INSERT INTO mails WITH done AS (SELECT note(id) FROM wallets) SELECT * FROM done LIMIT 2;
--> INSERT 0 2
SELECT calls();
--> calls:int8
--> 2
WITH done AS (SELECT note(id) FROM wallets) SELECT count(*) FROM (SELECT * FROM done LIMIT 2) batch;
--> count:int8
--> 2
SELECT calls();
--> calls:int8
--> 2
WITH done AS (SELECT note(id) FROM wallets) SELECT count(*) FROM tickets WHERE EXISTS (SELECT FROM done);
--> count:int8
--> 8
SELECT calls();
--> calls:int8
--> 1
WITH done AS (SELECT note(id) FROM wallets) UPDATE mails SET sent = (SELECT * FROM done LIMIT 1);
--> UPDATE 2
SELECT calls();
--> calls:int8
--> 1
SELECT (WITH RECURSIVE up (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM up WHERE note(n)) SELECT n FROM up WHERE n > 3 LIMIT 1);
--> n:int4
--> 4
SELECT calls();
--> calls:int8
--> 3
