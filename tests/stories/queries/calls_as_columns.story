=== calls_as_columns
-- `relation.function` calls a function of the row.
CREATE TABLE squares (x int, y int);
--> CREATE TABLE
INSERT INTO squares VALUES (2, 3);
--> INSERT 0 1
CREATE FUNCTION area(squares) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1.x * $1.y';
--> CREATE FUNCTION
SELECT squares.area, public.squares.area FROM squares WHERE squares.area = 6;
--> area:int4 | area:int4
--> 6 | 6
SELECT s.area, s.row_to_json FROM squares s ORDER BY s.area;
--> area:int4 | row_to_json:json
--> 6 | {"x":2,"y":3}
SELECT s.count FROM squares s;
--> count:int8
--> 1
SELECT n.abs FROM generate_series(-1, -1) n;
--> abs:int4
--> 1
SELECT s.area FROM (VALUES (1)) v LEFT JOIN squares s ON false;
--> area:int4
--> NULL
SELECT (SELECT s.area) FROM squares s;
--> area:int4
--> 6
SELECT s.area FROM squares s GROUP BY s.x;
--> ERROR 42803
UPDATE squares SET x = squares.area RETURNING squares.area;
--> area:int4
--> 18
-- Any other name is still a missing column.
SELECT s.nothing FROM squares s;
--> ERROR 42703
SELECT s.length FROM squares s;
--> ERROR 42703
SELECT s.width FROM squares s;
--> ERROR 42703
SELECT s.text FROM squares s;
--> ERROR 42703
SELECT s.name FROM squares s;
--> ERROR 42703
SELECT s.date FROM squares s;
--> ERROR 42703
SELECT s.path FROM squares s;
--> ERROR 42703
SELECT s.sum FROM squares s;
--> ERROR 42703
SELECT s.max FROM squares s;
--> ERROR 42703
--[postgres18]> max:record
--[postgres18]> (6,3)
SELECT s.age FROM squares s;
--> ERROR 42703
SELECT s.version FROM squares s;
--> ERROR 42703
SELECT s.position FROM squares s;
--> ERROR 42703
SELECT s.row_number FROM squares s;
--> ERROR 42703
SELECT s.x FROM squares s (a, b);
--> ERROR 42703
SELECT s.area FROM (SELECT 'a' AS name) s;
--> ERROR 42846
-- A view goes on calling it.
CREATE VIEW areas AS SELECT s.area, public.squares.area + 1 AS more FROM squares s, squares;
--> CREATE VIEW
ALTER TABLE squares ADD area int DEFAULT 0;
--> ALTER TABLE
SELECT * FROM areas;
--> area:int4 | more:int4
--> 18 | 19
SELECT s.area FROM squares s;
--> area:int4
--> 0
ALTER FUNCTION area(squares) RENAME TO size;
--> ALTER FUNCTION
ALTER TABLE squares RENAME TO plots;
--> ALTER TABLE
SELECT * FROM areas;
--> area:int4 | more:int4
--> 18 | 19
DROP FUNCTION size;
--> ERROR 2BP01
