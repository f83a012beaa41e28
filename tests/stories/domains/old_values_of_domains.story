=== old_values_of_domains
-- A value that is older than its domain's check can be read and copied. No other passes.
CREATE DOMAIN small AS int;
--> CREATE DOMAIN
CREATE TABLE t (id int PRIMARY KEY, n small);
--> CREATE TABLE
INSERT INTO t VALUES (1, 500);
--> INSERT 0 1
ALTER DOMAIN small ADD CONSTRAINT low CHECK (VALUE < 100) NOT VALID;
--> ALTER DOMAIN
CREATE FUNCTION whole() RETURNS SETOF t LANGUAGE plpgsql AS $$DECLARE r t; s t; BEGIN SELECT * INTO r FROM t; s := r; RETURN NEXT s; RETURN QUERY TABLE t; END$$;
--> CREATE FUNCTION
SELECT id FROM whole();
--> id:int4
--> 1
--> 1
CREATE FUNCTION one() RETURNS small LANGUAGE plpgsql AS $$DECLARE v t.n%TYPE; w t.n%TYPE; BEGIN SELECT n INTO v FROM t; w := v; RETURN w; END$$;
--> CREATE FUNCTION
CREATE FUNCTION outputs(OUT a int, OUT b small) LANGUAGE plpgsql AS $$BEGIN SELECT * INTO a, b FROM t; END$$;
--> CREATE FUNCTION
CREATE FUNCTION as_row() RETURNS t LANGUAGE sql AS 'SELECT t FROM t';
--> CREATE FUNCTION
SELECT one()::int, outputs()::text, as_row()::text;
--> one:int4 | outputs:text | as_row:text
--> 500 | (1,500) | (1,500)
DO $$DECLARE r t; BEGIN SELECT id, n + 1 INTO r FROM t; END$$;
--> ERROR 23514
DO $$DECLARE v t.n%TYPE; BEGIN SELECT n INTO v FROM t; v := v + 1; END$$;
--> ERROR 23514
DO $$DECLARE r record; s t; BEGIN SELECT * INTO r FROM t; r := ROW(1, 501); s := r; END$$;
--> ERROR 23514
DO $$DECLARE r record; s t; BEGIN SELECT * INTO r FROM t; r := (SELECT x FROM (SELECT 1 AS id, 501 AS n) x); s := r; END$$;
--> ERROR 23514
CREATE FUNCTION next(small) RETURNS int LANGUAGE sql AS 'SELECT $1 + 1';
--> CREATE FUNCTION
SELECT next(n) FROM t;
--> next:int4
--> 501
SELECT next(next(n)) FROM t;
--> ERROR 23514
CREATE TABLE newer (LIKE t);
--> CREATE TABLE
INSERT INTO newer TABLE t;
--> INSERT 0 1
INSERT INTO newer SELECT id, n + 1 FROM t;
--> ERROR 23514
INSERT INTO newer VALUES (2, (SELECT n FROM t)), (3, 501);
--> ERROR 23514
INSERT INTO newer SELECT id, n FROM t UNION ALL SELECT 3, 501;
--> ERROR 23514
CREATE FUNCTION idle() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RETURN NEW; END$$;
--> CREATE FUNCTION
CREATE TRIGGER idle BEFORE INSERT ON newer FOR EACH ROW EXECUTE FUNCTION idle();
--> CREATE TRIGGER
INSERT INTO newer TABLE t;
--> INSERT 0 1
-- The copies are validated too.
DELETE FROM t;
--> DELETE 1
ALTER DOMAIN small VALIDATE CONSTRAINT low;
--> ERROR 23514
DELETE FROM newer;
--> DELETE 2
ALTER DOMAIN small VALIDATE CONSTRAINT low;
--> ALTER DOMAIN
-- The NULL of a missing row is in no domain yet.
CREATE DOMAIN cents AS int NOT NULL;
--> CREATE DOMAIN
CREATE TABLE seats (price cents);
--> CREATE TABLE
DO $$DECLARE x seats.price%TYPE := 1; BEGIN SELECT price INTO x FROM seats; END$$;
--> ERROR 23502
