-- What commit 95cb781, the last of format 6, did while a continuous backup ran. Never change this file: its backup was made from it.
SET client_min_messages = warning;
CREATE TABLE loaded AS SELECT n, repeat('x', 200) AS body FROM generate_series(1, 9000) n;
ALTER TABLE loaded ADD PRIMARY KEY (n);
ALTER TABLE loaded ALTER body TYPE varchar(9) USING left(body, 2) || n;
DELETE FROM loaded WHERE n % 3 = 0;
CREATE TABLE tills (id bigserial PRIMARY KEY, cents int NOT NULL CHECK (cents >= 0), name text UNIQUE, opened date DEFAULT '2027-03-05');
INSERT INTO tills (cents, name) VALUES (10, 'north'), (20, 'south');
TRUNCATE tills;
INSERT INTO tills (cents, name) VALUES (30, 'east'), (40, 'west');
UPDATE tills SET cents = cents - 5 WHERE id = 3;
UPDATE tills SET id = 1 WHERE id = 4;
CREATE INDEX CONCURRENTLY ON tills (opened) INCLUDE (cents);
CREATE FUNCTION takings(least_cents int DEFAULT 0) RETURNS bigint LANGUAGE sql STABLE SECURITY DEFINER
    AS 'SELECT sum(cents) FROM public.tills WHERE cents >= least_cents';
REVOKE EXECUTE ON FUNCTION takings FROM PUBLIC;
CREATE VIEW shares AS SELECT name, 100 * cents / takings() AS percent FROM tills;
CREATE VIEW large_shares AS SELECT * FROM shares WHERE percent > 50;
CREATE PUBLICATION takings FOR TABLE tills WITH (publish = 'insert, update');
RESET client_min_messages;
