=== composite_variables
-- A variable that is declared like a composite column has fields.
CREATE TYPE seat AS (label varchar(3), id int);
--> CREATE TYPE
CREATE TABLE held (seat seat);
--> CREATE TABLE
CREATE FUNCTION id_of(seat) RETURNS int LANGUAGE sql AS 'SELECT $1.id';
--> CREATE FUNCTION
CREATE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$DECLARE v held.seat%TYPE; n int := v.id; BEGIN v.id := 2; SELECT 'a', v.id + 1 INTO v.label, v.id; INSERT INTO held VALUES (v); RETURN concat(n, v, id_of(v), ROW(v.*, 1), ARRAY[v]); END$$;
--> CREATE FUNCTION
SELECT f();
--> f:text
--> (a,3)3(a,3,1){"(a,3)"}
CREATE FUNCTION g() RETURNS text LANGUAGE plpgsql AS $$DECLARE v held.seat%TYPE := '(b,7)'::seat; s text := v.label; BEGIN v := ROW('c'); s := s || v; FOREACH v IN ARRAY ARRAY[('a'::text, 1, 2)] LOOP s := s || v; END LOOP; v := NULL; RETURN concat(s, v.id); END$$;
--> CREATE FUNCTION
SELECT g();
--> g:text
--> b(c,)(a,1)
DO $$DECLARE v held.seat%TYPE; BEGIN v.label := 'long'; END$$;
--> ERROR 22001
