=== several_writes
-- The order of the writes of a WITH, of their triggers, and of the checks of their keys.
CREATE TABLE trail (at serial, what text);
--> CREATE TABLE
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql
  AS $$ BEGIN INSERT INTO trail (what) VALUES (concat(TG_TABLE_NAME, '.', TG_NAME, NEW.id)); RETURN NEW; END $$;
--> CREATE FUNCTION
CREATE FUNCTION drain() RETURNS text LANGUAGE sql
  AS $$ WITH gone AS (DELETE FROM trail RETURNING *) SELECT string_agg(what, ' ' ORDER BY at) FROM gone $$;
--> CREATE FUNCTION
CREATE TABLE fans (id int PRIMARY KEY);
--> CREATE TABLE
CREATE TABLE seats (id int PRIMARY KEY, fan int REFERENCES fans);
--> CREATE TABLE
CREATE TRIGGER r AFTER INSERT ON fans FOR EACH ROW EXECUTE FUNCTION note();
--> CREATE TRIGGER
CREATE TRIGGER s AFTER INSERT OR DELETE ON fans EXECUTE FUNCTION note();
--> CREATE TRIGGER
CREATE TRIGGER "A" AFTER INSERT ON seats FOR EACH ROW EXECUTE FUNCTION note();
--> CREATE TRIGGER
CREATE TRIGGER r AFTER INSERT ON seats FOR EACH ROW EXECUTE FUNCTION note();
--> CREATE TRIGGER
CREATE TRIGGER s AFTER INSERT ON seats EXECUTE FUNCTION note();
--> CREATE TRIGGER
WITH x AS (INSERT INTO seats VALUES (1, 1), (2, 1)) INSERT INTO fans VALUES (1);
--> INSERT 0 1
SELECT drain();
--> drain:text
--> fans.r1 fans.s seats.A1 seats.r1 seats.A2 seats.r2 seats.s
WITH x AS (INSERT INTO fans VALUES (3), (4) RETURNING id) INSERT INTO seats SELECT id, id FROM x;
--> INSERT 0 2
SELECT drain();
--> drain:text
--> fans.r3 seats.A3 seats.r3 fans.r4 seats.A4 seats.r4 fans.s seats.s
WITH x AS (INSERT INTO fans VALUES (5)), y AS (INSERT INTO seats VALUES (5, 5)) INSERT INTO fans VALUES (6);
--> INSERT 0 1
SELECT drain();
--> drain:text
--> fans.r6 seats.A5 seats.r5 seats.s fans.r5 fans.s
WITH x AS (DELETE FROM fans WHERE false) INSERT INTO seats SELECT 0 WHERE false;
--> INSERT 0 0
SELECT drain();
--> drain:text
--> seats.s fans.s
-- A write runs to its end, however little of it is read.
CREATE SEQUENCE numbers;
--> CREATE SEQUENCE
CREATE TABLE draws (n bigint PRIMARY KEY);
--> CREATE TABLE
WITH x AS (INSERT INTO draws SELECT nextval('numbers') FROM generate_series(1, 3) RETURNING n) SELECT n, nextval('numbers') FROM x;
--> n:int8 | nextval:int8
--> 1 | 2
--> 3 | 4
--> 5 | 6
WITH x AS (INSERT INTO draws SELECT nextval('numbers') FROM generate_series(1, 3) RETURNING n) SELECT n FROM x LIMIT 1;
--> n:int8
--> 7
WITH x AS (INSERT INTO draws SELECT nextval('numbers') FROM generate_series(1, 3) RETURNING n) INSERT INTO draws SELECT -n FROM x WHERE false;
--> INSERT 0 0
DO $$ DECLARE first bigint; BEGIN
  WITH x AS (INSERT INTO draws SELECT nextval('numbers') FROM generate_series(1, 3) RETURNING n) SELECT n INTO first FROM x; END $$;
--> DO
SELECT count(*) FROM draws;
--> count:int8
--> 12
-- A key is free only once the write that frees it has run.
WITH x AS (DELETE FROM draws) INSERT INTO draws VALUES (1);
--> ERROR 23505
WITH x AS (DELETE FROM draws WHERE n = 1), y AS (INSERT INTO draws VALUES (1)) SELECT 1;
--> ERROR 23505
WITH x AS (INSERT INTO draws VALUES (1)), y AS (DELETE FROM draws WHERE n = 1) SELECT 1;
--> ?column?:int4
--> 1
WITH x AS (INSERT INTO draws VALUES (1)) DELETE FROM draws WHERE n = 1;
--> DELETE 1
WITH x AS (DELETE FROM draws RETURNING n) INSERT INTO draws SELECT n FROM x;
--> INSERT 0 12
WITH x AS (DELETE FROM draws RETURNING n) INSERT INTO draws SELECT min(n) FROM x;
--> INSERT 0 1
SELECT * FROM draws;
--> n:int8
--> 1
-- A child is checked in its turn, unless it is gone by then.
CREATE TABLE holds (id int PRIMARY KEY, fan int REFERENCES fans);
--> CREATE TABLE
CREATE FUNCTION withdraw() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN DELETE FROM holds WHERE id = NEW.id - TG_ARGV[0]::int; RETURN NULL; END $$;
--> CREATE FUNCTION
CREATE TRIGGER "A" AFTER INSERT ON holds FOR EACH ROW EXECUTE FUNCTION withdraw(0);
--> CREATE TRIGGER
INSERT INTO holds VALUES (1, 99), (2, 99);
--> INSERT 0 2
CREATE OR REPLACE TRIGGER "A" AFTER INSERT ON holds FOR EACH ROW EXECUTE FUNCTION withdraw(1);
--> CREATE TRIGGER
INSERT INTO holds VALUES (1, 99), (2, 1);
--> ERROR 23503
