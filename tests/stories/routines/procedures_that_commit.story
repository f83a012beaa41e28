=== procedures_that_commit
CREATE TABLE done (n int PRIMARY KEY);
--> CREATE TABLE
CREATE PROCEDURE fill(first int, last int, INOUT kept int DEFAULT 0) LANGUAGE plpgsql AS $$ BEGIN FOR n IN first..last LOOP INSERT INTO done VALUES (n); IF n % 2 = 0 THEN COMMIT; kept := kept + 1; ELSE ROLLBACK; END IF; END LOOP; END $$;
--> CREATE PROCEDURE
CALL fill(5, 8);
--> kept:int4
--> 2

-- What was committed stays when a later part fails.
CALL fill(1, 8);
--> ERROR 23505
SELECT n FROM done ORDER BY n;
--> n:int4
--> 2
--> 4
--> 6
--> 8
BEGIN;
--> BEGIN
CALL fill(10, 11);
--> ERROR 2D000
ROLLBACK;
--> ROLLBACK
CREATE PROCEDURE keep(n int) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO done VALUES (n); COMMIT; INSERT INTO done VALUES (n + 1); ROLLBACK; END $$;
--> CREATE PROCEDURE
DO $$ DECLARE r record; k int := 0; BEGIN FOR r IN SELECT n FROM done ORDER BY n LOOP CALL keep(r.n * 10); k := k + 1; END LOOP; INSERT INTO done VALUES (-k); END $$;
--> DO
SELECT n FROM done ORDER BY n;
--> n:int4
--> -4
--> 2
--> 4
--> 6
--> 8
--> 20
--> 40
--> 60
--> 80
DO $$ DECLARE x int; BEGIN FOREACH x IN ARRAY ARRAY[1, 3] LOOP DECLARE y int := x * 100; BEGIN WHILE y < x * 100 + 2 LOOP y := y + 1; COMMIT; INSERT INTO done VALUES (y); END LOOP; END; END LOOP; END $$;
--> DO
DO $$ BEGIN LOOP DELETE FROM done WHERE n IN (SELECT n FROM done WHERE n < 100 LIMIT 2); EXIT WHEN NOT FOUND; COMMIT; END LOOP; END $$;
--> DO
SELECT n FROM done ORDER BY n;
--> n:int4
--> 101
--> 102
--> 301
--> 302
DO $$ BEGIN BEGIN COMMIT; EXCEPTION WHEN division_by_zero THEN NULL; END; END $$;
--> ERROR 2D000
DO $$ BEGIN BEGIN PERFORM 1 / 0; EXCEPTION WHEN division_by_zero THEN INSERT INTO done VALUES (0); COMMIT; RAISE; END; END $$;
--> ERROR 22012
SELECT min(n) FROM done;
--> min:int4
--> 0
CREATE FUNCTION commits() RETURNS int LANGUAGE plpgsql AS $$ BEGIN COMMIT; RETURN 1; END $$;
--> CREATE FUNCTION
SELECT commits();
--> ERROR 2D000
CREATE PROCEDURE lends() LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN COMMIT; END $$;
--> CREATE PROCEDURE
CALL lends();
--> ERROR 2D000
DO $$ BEGIN CREATE TABLE made (n int); COMMIT; INSERT INTO made VALUES (1); PERFORM set_config('app.x', 'y', true); COMMIT; INSERT INTO made VALUES (length(current_setting('app.x'))); END $$;
--> DO
SELECT n FROM made ORDER BY n;
--> n:int4
--> 0
--> 1

-- Arguments are computed once.
CREATE FUNCTION share() RETURNS int STABLE LANGUAGE sql AS 'SELECT 10 / count(*)::int FROM made';
--> CREATE FUNCTION
CREATE PROCEDURE renew(n int) LANGUAGE plpgsql AS $$ BEGIN DELETE FROM made; COMMIT; INSERT INTO made VALUES (n); END $$;
--> CREATE PROCEDURE
CALL renew(share());
--> CALL
TABLE made;
--> n:int4
--> 5
