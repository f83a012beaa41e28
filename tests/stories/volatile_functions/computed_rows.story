=== computed_rows
-- A volatile condition on one side of a join is tested once for each row of that side, even for rows that are alike.
CREATE TABLE wallets (id int PRIMARY KEY, fee int);
--> CREATE TABLE
INSERT INTO wallets VALUES (5, 1), (6, 1);
--> INSERT 0 2
CREATE TABLE tickets AS SELECT n AS id, 5 + n % 2 AS fan FROM generate_series(1, 8) n;
--> SELECT 8
CREATE TABLE calls (fee bigint);
--> CREATE TABLE
CREATE FUNCTION charge(fee bigint) RETURNS bool LANGUAGE sql AS 'INSERT INTO calls VALUES ($1) RETURNING true';
--> CREATE FUNCTION
CREATE FUNCTION calls() RETURNS bigint LANGUAGE sql AS 'WITH gone AS (DELETE FROM calls RETURNING 1) SELECT count(*) FROM gone';
--> CREATE FUNCTION
SELECT count(*) FROM (SELECT id, fee * 2 AS fee FROM wallets) w JOIN tickets t ON t.fan = w.id WHERE charge(w.fee);
--> count:int8
--> 8
SELECT calls();
--> calls:int8
--> 2
SELECT count(*) FROM (SELECT fan AS id, count(*) AS fee FROM tickets GROUP BY fan) w JOIN tickets t ON t.fan = w.id WHERE charge(w.fee);
--> count:int8
--> 8
SELECT calls();
--> calls:int8
--> 2
SELECT count(*) FROM (SELECT min(id) AS id, count(*) AS fee FROM wallets) w JOIN tickets t ON t.fan = w.id WHERE charge(w.fee);
--> count:int8
--> 4
SELECT calls();
--> calls:int8
--> 1
SELECT count(*) FROM (SELECT DISTINCT fan AS id, 1 + fan / 9 AS fee FROM tickets) w JOIN tickets t ON t.fan = w.id WHERE charge(w.fee);
--> count:int8
--> 8
SELECT calls();
--> calls:int8
--> 2
SELECT count(*) FROM (VALUES (5, 1), (5, 1), (6, 1)) w (id, fee) JOIN tickets t ON t.fan = w.id WHERE charge(w.fee);
--> count:int8
--> 12
SELECT calls();
--> calls:int8
--> 3
SELECT count(*) FROM unnest(ARRAY[5, 5, 6], ARRAY[1, 1, 1]) w (id, fee) JOIN tickets t ON t.fan = w.id WHERE charge(w.fee);
--> count:int8
--> 12
SELECT calls();
--> calls:int8
--> 3
SELECT count(*) FROM (TABLE wallets UNION ALL TABLE wallets UNION ALL VALUES (5, 1), (5, 1)) w JOIN tickets t ON t.fan = w.id WHERE charge(w.fee);
--> count:int8
--> 24
SELECT calls();
--> calls:int8
--> 6
SELECT count(*) FROM (TABLE wallets UNION TABLE wallets LIMIT 5) w JOIN tickets t ON t.fan = w.id WHERE charge(w.fee);
--> count:int8
--> 8
SELECT calls();
--> calls:int8
--> 2
SELECT count(*) FROM (TABLE wallets INTERSECT TABLE wallets LIMIT 5) w JOIN tickets t ON t.fan = w.id WHERE charge(w.fee);
--> count:int8
--> 8
SELECT calls();
--> calls:int8
--> 2
SELECT count(*) FROM (SELECT id, rank() OVER (ORDER BY fee) AS fee FROM wallets LIMIT 5) w JOIN tickets t ON t.fan = w.id WHERE charge(w.fee);
--> count:int8
--> 8
SELECT calls();
--> calls:int8
--> 2
WITH w AS (TABLE wallets) SELECT count(*) FROM tickets t JOIN w ON t.fan = w.id AND charge(w.fee);
--> count:int8
--> 8
SELECT calls();
--> calls:int8
--> 2
WITH w AS MATERIALIZED (TABLE wallets) SELECT count(*) FROM w, w v, tickets t, w u WHERE t.fan = w.id AND t.fan = v.id AND charge(w.fee) AND charge(v.fee);
--> count:int8
--> 16
SELECT calls();
--> calls:int8
--> 4
SELECT count(w.id) FROM tickets t LEFT JOIN (VALUES (5, 1), (6, 1)) w (id, fee) ON t.fan = w.id AND charge(w.fee);
--> count:int8
--> 8
SELECT calls();
--> calls:int8
--> 2
UPDATE tickets t SET id = t.id FROM (VALUES (5, 1), (6, 1)) w (id, fee) WHERE t.fan = w.id AND charge(w.fee);
--> UPDATE 8
SELECT calls();
--> calls:int8
--> 2
-- These have a row for each partner.
SELECT count(*) FROM tickets t, generate_series(5, t.fan) fee WHERE charge(fee);
--> count:int8
--> 12
SELECT calls();
--> calls:int8
--> 12
SELECT count(*) FROM tickets t LEFT JOIN (VALUES (5, 1), (7, 1)) w (id, fee) ON t.fan = w.id WHERE charge(w.fee);
--> count:int8
--> 8
SELECT calls();
--> calls:int8
--> 8
-- Rows that have no key at all.
CREATE TABLE parted (id int, fee int) PARTITION BY LIST (id);
--> CREATE TABLE
CREATE TABLE keyed PARTITION OF parted (PRIMARY KEY (fee)) FOR VALUES IN (5);
--> CREATE TABLE
CREATE TABLE keyless PARTITION OF parted DEFAULT;
--> CREATE TABLE
INSERT INTO parted VALUES (5, 1), (6, 1), (6, 1);
--> INSERT 0 3
SELECT count(*) FROM parted w JOIN tickets t ON t.fan = w.id WHERE charge(w.fee);
--> count:int8
--> 12
SELECT calls();
--> calls:int8
--> 3
SELECT count(*) FROM tickets t, parted w WHERE t.fan <= w.id + 1 AND charge(w.fee);
--> count:int8
--> 24
SELECT calls();
--> calls:int8
--> 3
WITH w AS (UPDATE wallets SET fee = fee RETURNING fee) SELECT count(*) FROM tickets, w WHERE charge(w.fee);
--> count:int8
--> 16
SELECT calls();
--> calls:int8
--> 2
SELECT count(*) FROM (SELECT id, unnest(ARRAY[fee, fee]) AS fee FROM wallets) w JOIN tickets t ON t.fan = w.id WHERE charge(w.fee);
--> count:int8
--> 16
SELECT calls();
--> calls:int8
--> 4
SELECT count(*) FROM wallets w CROSS JOIN unnest(ARRAY[w.id, w.id]) u JOIN tickets t ON t.fan = u WHERE charge(u);
--> count:int8
--> 16
SELECT calls();
--> calls:int8
--> 4
SELECT count(*) FROM (SELECT fan AS id FROM tickets EXCEPT ALL SELECT id FROM wallets) w JOIN tickets t ON t.fan = w.id WHERE charge(w.id);
--> count:int8
--> 24
SELECT calls();
--> calls:int8
--> 6
SELECT count(*) FROM (SELECT id FROM wallets a FULL JOIN wallets b USING (id) LIMIT 9) w JOIN tickets t ON t.fan = w.id WHERE charge(w.id);
--> count:int8
--> 8
SELECT calls();
--> calls:int8
--> 2
WITH RECURSIVE w (id, n) AS (SELECT 5, 1 UNION ALL SELECT 5, n + 1 FROM w WHERE n < 3) SELECT count(*) FROM w JOIN tickets t ON t.fan = w.id WHERE charge(w.id);
--> count:int8
--> 12
SELECT calls();
--> calls:int8
--> 3
SELECT array_agg(DISTINCT ROW(charge(id), 'jazz'::tsquery))::text FROM wallets;
--> array_agg:text
--> {"(t,'jazz')"}
SELECT calls();
--> calls:int8
--> 2
SELECT array_agg(DISTINCT charge(id)::text COLLATE "en-x-icu") FROM wallets;
--> array_agg:text[]
--> {true}
SELECT calls();
--> calls:int8
--> 2
SELECT mode() WITHIN GROUP (ORDER BY charge(id)::text COLLATE "en-x-icu") FROM wallets;
--> mode:text
--> true
SELECT calls();
--> calls:int8
--> 2
SELECT count(*) FROM wallets w JOIN tickets t ON t.fan = w.id AND charge(w.fee + t.fan) JOIN tickets u ON u.fan = w.id;
--> count:int8
--> 32
SELECT calls();
--> calls:int8
--> 8
SELECT count(*) FROM wallets w, tickets t, tickets u WHERE t.fan = w.id AND charge(w.fee + t.fan);
--> count:int8
--> 64
SELECT calls();
--> calls:int8
--> 8
SELECT count(*) FROM wallets w JOIN tickets t ON t.fan = w.id LEFT JOIN tickets u ON u.fan = w.id WHERE charge(w.fee + t.fan);
--> count:int8
--> 32
SELECT calls();
--> calls:int8
--> 8
SELECT count(*) FROM (SELECT w.id FROM wallets w JOIN tickets t ON t.fan = w.id AND charge(w.fee + t.fan)) x JOIN tickets u ON u.fan = x.id;
--> count:int8
--> 32
SELECT calls();
--> calls:int8
--> 8
