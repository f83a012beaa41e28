=== parts
-- Assignments to part of a column, and arguments that are given as an array.
CREATE TYPE place AS (block varchar(3), seats int[]);
--> CREATE TYPE
CREATE TABLE orders (id int PRIMARY KEY, codes varchar(2)[], grid int[], place place, notes jsonb);
--> CREATE TABLE
INSERT INTO orders VALUES (1, '{a}', '{{1,2},{3,4}}', '(A,{7})', '{"fans": [{"name": "Ann"}]}'), (2, NULL, '{{0,0},{0,0}}', NULL, NULL);
--> INSERT 0 2
UPDATE orders SET codes[1] = 'x', codes[3] = id, grid[2][1] = NULL, place.block = 'B', place.seats[1] = 8;
--> UPDATE 2
UPDATE orders SET notes['fans'][2]['age'] = '30', notes['paid'] = NULL;
--> UPDATE 2
SELECT * FROM orders ORDER BY id;
--> id:int4 | codes:varchar[] | grid:int4[] | place:record | notes:jsonb
--> 1 | {x,NULL,1} | {{1,2},{NULL,4}} | (B,{8}) | {"fans": [{"name": "Ann"}, null, {"age": 30}], "paid": null}
--> 2 | {x,NULL,2} | {{0,0},{NULL,0}} | (B,{8}) | {"fans": [null, null, {"age": 30}], "paid": null}
UPDATE orders SET codes[1] = 'long';
--> ERROR 22001
UPDATE orders SET place.block = 'long';
--> ERROR 22001
UPDATE orders SET place.row = 1;
--> ERROR 42703
UPDATE orders SET grid[3][1] = 1;
--> ERROR 2202E
UPDATE orders SET grid[1] = 1;
--> ERROR 2202E
UPDATE orders SET grid[1][NULL] = 1;
--> ERROR 22004
UPDATE orders SET id[1] = 1;
--> ERROR 42804
UPDATE orders SET codes = '{}', codes[1] = 'a';
--> ERROR 42601
UPDATE orders SET notes['paid']['by'] = '1';
--> ERROR 22023
UPDATE orders SET notes['fans'][-9] = '1';
--> ERROR 22023
UPDATE orders SET notes['fans']['first'] = '1';
--> ERROR 22P02
INSERT INTO orders (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET codes[2] = excluded.id RETURNING codes;
--> codes:varchar[]
--> {x,1,1}
MERGE INTO orders USING (SELECT 2 AS id) one ON orders.id = one.id WHEN MATCHED THEN UPDATE SET notes['fans'][-1] = '"Bo"';
--> MERGE 1
SELECT notes FROM orders ORDER BY id;
--> notes:jsonb
--> {"fans": [{"name": "Ann"}, null, {"age": 30}], "paid": null}
--> {"fans": [null, null, "Bo"], "paid": null}
SELECT concat_ws('-', VARIADIC ARRAY[id, 5]), format('%s and %s', VARIADIC '{a,b}'::text[]), jsonb_extract_path(notes, VARIADIC '{fans,2}'::text[]) FROM orders ORDER BY id;
--> concat_ws:text | format:text | jsonb_extract_path:jsonb
--> 1-5 | a and b | {"age": 30}
--> 2-5 | a and b | "Bo"
SELECT both_sides.* FROM orders a JOIN orders b USING (id, codes) AS both_sides ORDER BY 1;
--> id:int4 | codes:varchar[]
--> 1 | {x,1,1}
--> 2 | {x,NULL,2}
SELECT regexp_instr('abcabcabc', '(a)(b)', 2, 2, 1, 'i', 2), regexp_substr('ab1cd22', '\d+', 1, 2), regexp_count('aAa', 'a', 2, 'i'), regexp_replace('a a a', 'a', 'b', 2, 2);
--> regexp_instr:int4 | regexp_substr:text | regexp_count:int4 | regexp_replace:text
--> 9 | 22 | 2 | a a b
SELECT parse_ident('Shop."Sold ""out"""'), parse_ident('f(x)', false), pg_size_bytes(' 1.5 kB'), unistr('\0061\+01F600\uD83D\uDE00\\');
--> parse_ident:text[] | parse_ident:text[] | pg_size_bytes:int8 | unistr:text
--> {shop,"Sold \"out\""} | {f} | 1536 | a😀😀\
CREATE VIEW by_subquery AS SELECT * FROM (SELECT id FROM orders) ids;
--> CREATE VIEW
DELETE FROM by_subquery;
--> ERROR 55000
