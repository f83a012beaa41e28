=== overtaken
-- A query never sees what its own functions, or its loop's body, write.
CREATE TABLE seats (id int PRIMARY KEY, price int, fan text);
--> CREATE TABLE
CREATE INDEX ON seats (price);
--> CREATE INDEX
CREATE TABLE log (id serial PRIMARY KEY, n bigint);
--> CREATE TABLE
CREATE SEQUENCE numbers;
--> CREATE SEQUENCE
CREATE FUNCTION refill() RETURNS int LANGUAGE sql AS $$
  DELETE FROM seats; DELETE FROM log; INSERT INTO seats SELECT n, n FROM generate_series(1, 100) n; SELECT setval('numbers', 1, false)::int $$;
--> CREATE FUNCTION
CREATE FUNCTION note(n bigint) RETURNS bigint LANGUAGE sql AS 'INSERT INTO log (n) VALUES (n) RETURNING n';
--> CREATE FUNCTION
CREATE FUNCTION noted() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM log); END $$;
--> CREATE FUNCTION
CREATE FUNCTION noted_before() RETURNS bigint STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM log); END $$;
--> CREATE FUNCTION
CREATE FUNCTION sell(seat int) RETURNS int LANGUAGE sql AS 'DELETE FROM seats WHERE id = seat + 1; UPDATE seats SET price = price + 1000 WHERE id = seat + 2; SELECT seat';
--> CREATE FUNCTION
SELECT refill();
--> refill:int4
--> 1
SELECT note(1), (SELECT count(*) FROM log), noted(), noted_before();
--> note:int8 | count:int8 | noted:int8 | noted_before:int8
--> 1 | 0 | 1 | 0
SELECT sum(sell(id)), sum((SELECT price FROM seats other WHERE other.id = seats.id + 2)) FROM seats;
--> sum:int8 | sum:int8
--> 5050 | 5047
BEGIN;
--> BEGIN
SELECT refill();
--> refill:int4
--> 1
SELECT sum(sell(id)), sum((SELECT id FROM seats other WHERE other.price = seats.id + 2)) FROM seats;
--> sum:int8 | sum:int8
--> 5050 | 5047
ROLLBACK;
--> ROLLBACK

-- A loop's rows are made one by one where the routine could commit, and otherwise ten and then fifty at a time.
CREATE PROCEDURE walk(last int) LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
  FOR r IN SELECT g, noted() AS n, noted_before() AS before, nextval('numbers') FROM generate_series(1, 100) g LOOP
    PERFORM note(r.n + 1000 * r.before); EXIT WHEN r.g = last;
  END LOOP; END $$;
--> CREATE PROCEDURE
CREATE VIEW outcome AS SELECT count(*), sum(n), currval('numbers') FROM log;
--> CREATE VIEW
SELECT refill();
--> refill:int4
--> 1
CALL walk(12);
--> CALL
TABLE outcome;
--> count:int8 | sum:numeric | currval:int8
--> 12 | 66 | 12
SELECT refill();
--> refill:int4
--> 1
DO $$ BEGIN CALL walk(12); END $$;
--> DO
TABLE outcome;
--> count:int8 | sum:numeric | currval:int8
--> 12 | 66 | 12
BEGIN;
--> BEGIN
SELECT refill();
--> refill:int4
--> 1
CALL walk(3);
--> CALL
TABLE outcome;
--> count:int8 | sum:numeric | currval:int8
--> 3 | 0 | 10
SELECT refill();
--> refill:int4
--> 1
CALL walk(12);
--> CALL
TABLE outcome;
--> count:int8 | sum:numeric | currval:int8
--> 12 | 20 | 60
SELECT refill();
--> refill:int4
--> 1
CALL walk(61);
--> CALL
TABLE outcome;
--> count:int8 | sum:numeric | currval:int8
--> 61 | 560 | 100
COMMIT;
--> COMMIT
SELECT refill();
--> refill:int4
--> 1
DO $$ DECLARE n int; BEGIN FOR n IN EXECUTE 'SELECT note(id) FROM seats WHERE id > $1 ORDER BY 1' USING 5 LOOP EXIT; END LOOP; END $$;
--> DO
SELECT count(*) FROM log;
--> count:int8
--> 95
DO $$ DECLARE n int; BEGIN FOR n IN EXECUTE 'SELECT 1; SELECT 2' LOOP END LOOP; END $$;
--> ERROR 42P11
DO $$ DECLARE n int; BEGIN FOR n IN EXECUTE 'DELETE FROM log' LOOP END LOOP; END $$;
--> ERROR 42P11
DO $$ DECLARE n int; BEGIN FOR n IN SELECT 1 / (5 - g) FROM generate_series(1, 9) g LOOP EXIT; END LOOP; END $$;
--> DO

-- The body deletes, moves and adds rows that the query has yet to come to, and takes some of that back.
BEGIN;
--> BEGIN
SELECT refill();
--> refill:int4
--> 1
DO $$ DECLARE r record; BEGIN
  FOR r IN SELECT id, (SELECT price FROM seats other WHERE other.id = seats.id) FROM seats ORDER BY seats.price LOOP
    PERFORM note(r.price), sell(r.id);
    BEGIN UPDATE seats SET price = -price WHERE id = r.id + 20; PERFORM 1 / (r.id % 2); EXCEPTION WHEN division_by_zero THEN END;
    INSERT INTO seats VALUES (r.id + 500, r.id + 30);
  END LOOP; END $$;
--> DO
SELECT count(*), sum(n) FROM log;
--> count:int8 | sum:numeric
--> 100 | 5050
COMMIT;
--> COMMIT

-- A locking query passes over the rows that its transaction has changed meanwhile.
SELECT refill();
--> refill:int4
--> 1
DO $$ DECLARE seat int; BEGIN FOR seat IN SELECT id FROM seats ORDER BY id LIMIT 5 FOR UPDATE LOOP PERFORM note(sell(seat)); END LOOP; END $$;
--> DO
SELECT n FROM log ORDER BY id;
--> n:int8
--> 1
--> 4
--> 7
--> 10
--> 13
SELECT refill();
--> refill:int4
--> 1
DO $$ DECLARE seat int; BEGIN FOR seat IN DELETE FROM seats RETURNING id LOOP PERFORM note(count(*)) FROM seats; EXIT; END LOOP; END $$;
--> DO
SELECT n FROM log;
--> n:int8
--> 0

-- An upsert may not update what its functions have written.
SELECT refill();
--> refill:int4
--> 1
INSERT INTO seats SELECT sell(1) + 2 ON CONFLICT (id) DO UPDATE SET fan = 'a';
--> ERROR 21000
INSERT INTO seats SELECT sell(1) + 2 ON CONFLICT (id) DO NOTHING;
--> INSERT 0 0
INSERT INTO seats SELECT sell(10) + 1 ON CONFLICT (id) DO UPDATE SET fan = 'a';
--> INSERT 0 1
INSERT INTO seats SELECT sell(20) ON CONFLICT (id) DO UPDATE SET fan = 'a';
--> INSERT 0 1

-- A stable function sees what the statement that calls it sees.
CREATE FUNCTION count_earlier() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.n := noted_before(); RETURN NEW; END $$;
--> CREATE FUNCTION
CREATE TRIGGER counting BEFORE INSERT ON log FOR EACH ROW EXECUTE FUNCTION count_earlier();
--> CREATE TRIGGER
INSERT INTO log (n) SELECT generate_series(1, 3) RETURNING n;
--> n:int8
--> 0
--> 1
--> 2
CREATE FUNCTION noted_once(n int) RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM log); END $$;
--> CREATE FUNCTION
SELECT note(n) * 0 + noted_once(n) AS n FROM generate_series(1, 2) n;
--> n:int8
--> 3
--> 3
CREATE FUNCTION require_empty() RETURNS trigger STABLE LANGUAGE plpgsql AS $$ BEGIN ASSERT NOT EXISTS (TABLE empty); RETURN NULL; END $$;
--> CREATE FUNCTION
CREATE TABLE empty (n int);
--> CREATE TABLE
CREATE TRIGGER checking AFTER INSERT ON empty FOR EACH ROW EXECUTE FUNCTION require_empty();
--> CREATE TRIGGER
INSERT INTO empty VALUES (1);
--> INSERT 0 1
INSERT INTO empty VALUES (2);
--> ERROR P0004
