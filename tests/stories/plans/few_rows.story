=== everyday_queries_take_their_indexes
-- Fixed (S5): each of these read a whole table.
\except postgres: it shows our own plans
CREATE TABLE orders (id int PRIMARY KEY, fan int, placed timestamp, total int); CREATE INDEX ON orders (placed); CREATE INDEX ON orders (fan, id);
--> CREATE TABLE
--> CREATE INDEX
--> CREATE INDEX
CREATE TABLE payments (id int, day int, order_id int) PARTITION BY RANGE (day); CREATE INDEX ON payments (order_id); CREATE INDEX ON payments (id);
--> CREATE TABLE
--> CREATE INDEX
--> CREATE INDEX
CREATE TABLE early PARTITION OF payments FOR VALUES FROM (0) TO (5); CREATE TABLE late PARTITION OF payments DEFAULT;
--> CREATE TABLE
--> CREATE TABLE
INSERT INTO orders SELECT n, n / 2, timestamp '2030-01-01' + n * interval '1 min', n % 9 FROM generate_series(1, 600) n;
--> INSERT 0 600
INSERT INTO payments SELECT n, n % 10, n FROM generate_series(1, 600) n;
--> INSERT 0 600
CREATE FUNCTION paid() RETURNS SETOF orders LANGUAGE sql STABLE AS 'SELECT * FROM orders WHERE total > 0';
--> CREATE FUNCTION
EXPLAIN SELECT sum(total) OVER (ORDER BY id) FROM orders ORDER BY id LIMIT 5;
--> QUERY PLAN:text
--> Limit
-->   ->  Window
-->         ->  Index Scan using orders_pkey on orders
EXPLAIN SELECT id FROM orders UNION ALL SELECT id FROM payments ORDER BY id DESC LIMIT 5;
--> QUERY PLAN:text
--> Limit
-->   ->  Merge Append
-->         ->  Index Scan Backward using orders_pkey on orders
-->         ->  Merge Append
-->               ->  Index Scan Backward using early_id_idx on early
-->               ->  Index Scan Backward using late_id_idx on late
EXPLAIN SELECT max(id) FROM payments;
--> QUERY PLAN:text
--> Aggregate
-->   ->  Limit
-->         ->  Merge Append
-->               ->  Index Scan Backward using early_id_idx on early
-->                     Filter: NOT (payments.id IS NULL)
-->               ->  Index Scan Backward using late_id_idx on late
-->                     Filter: NOT (payments.id IS NULL)
EXPLAIN WITH w AS NOT MATERIALIZED (SELECT * FROM orders) SELECT * FROM w WHERE id = 7 UNION ALL SELECT * FROM w WHERE id = 8;
--> QUERY PLAN:text
--> Append
-->   ->  Index Scan using orders_pkey on orders
-->         Index Cond: id = 7
-->   ->  Index Scan using orders_pkey on orders
-->         Index Cond: id = 8
EXPLAIN SELECT id FROM paid() WHERE id = 8;
--> QUERY PLAN:text
--> Index Scan using orders_pkey on orders
-->   Index Cond: id = 8
-->   Filter: (orders.total > 0)
EXPLAIN SELECT count(*) FROM orders o LEFT JOIN orders first ON first.id = o.fan;
--> QUERY PLAN:text
--> Aggregate
-->   ->  Seq Scan on orders
EXPLAIN SELECT day FROM orders o LEFT JOIN payments ON order_id = o.id WHERE o.id = 7;
--> QUERY PLAN:text
--> Batched Lookup Left Join
-->   ->  Index Scan using orders_pkey on orders
-->         Index Cond: id = 7
-->   ->  Append
-->         ->  Index Scan using early_order_id_idx on early
-->               Index Cond: order_id = orders.id
-->         ->  Index Scan using late_order_id_idx on late
-->               Index Cond: order_id = orders.id
EXPLAIN SELECT id FROM orders o WHERE NOT EXISTS (SELECT FROM orders e WHERE e.fan = o.fan AND e.id < o.id) ORDER BY id LIMIT 3;
--> QUERY PLAN:text
--> Limit
-->   ->  Batched Lookup Anti Join
-->         ->  Index Scan using orders_pkey on orders
-->         ->  Index Scan using orders_fan_id_idx on orders
-->               Index Cond: fan = orders.fan AND id < orders.id
EXPLAIN UPDATE orders SET total = 0 WHERE id = 7 AND id IN (SELECT fan FROM orders WHERE total = 3);
--> QUERY PLAN:text
--> Update on orders
-->   No Delta: it sets a value. Write a counter's change as n = n - x, where x calls nothing volatile and no subquery
-->   ->  Index Scan using orders_pkey on orders
-->         Index Cond: id = 7
-->         Filter: (SubPlan 1)
--> SubPlan 1
-->   ->  Index Scan using orders_fan_id_idx on orders
-->         Index Cond: fan = orders.id
-->         Filter: (orders.total = 3)

=== pages_of_windows_and_joins_have_the_right_rows
CREATE TABLE orders (id int PRIMARY KEY, fan int, placed timestamp, total int); CREATE INDEX ON orders (placed); CREATE INDEX ON orders (fan, id);
--> CREATE TABLE
--> CREATE INDEX
--> CREATE INDEX
CREATE TABLE payments (id int, day int, order_id int) PARTITION BY RANGE (day); CREATE INDEX ON payments (order_id); CREATE INDEX ON payments (id);
--> CREATE TABLE
--> CREATE INDEX
--> CREATE INDEX
CREATE TABLE early PARTITION OF payments FOR VALUES FROM (0) TO (5); CREATE TABLE late PARTITION OF payments DEFAULT;
--> CREATE TABLE
--> CREATE TABLE
INSERT INTO orders SELECT n, n / 2, timestamp '2030-01-01' + n * interval '1 min', n % 9 FROM generate_series(1, 600) n;
--> INSERT 0 600
INSERT INTO payments SELECT n, n % 10, n FROM generate_series(1, 600) n;
--> INSERT 0 600
CREATE FUNCTION paid() RETURNS SETOF orders LANGUAGE sql STABLE AS 'SELECT * FROM orders WHERE total > 0';
--> CREATE FUNCTION
SELECT id, sum(total) OVER (ORDER BY id ROWS 40 PRECEDING), lead(total, 2) OVER (ORDER BY id) FROM orders ORDER BY id LIMIT 3 OFFSET 126;
--> id:int4 | sum:int8 | lead:int4
--> 127 | 166 | 3
--> 128 | 162 | 4
--> 129 | 158 | 5
SELECT o.id, day FROM orders o LEFT JOIN payments p ON order_id = o.id + 2 ORDER BY o.id DESC LIMIT 4;
--> id:int4 | day:int4
--> 600 | NULL
--> 599 | NULL
--> 598 | 0
--> 597 | 9
SELECT id FROM orders o WHERE NOT EXISTS (SELECT FROM orders e WHERE e.fan = o.fan AND e.id < o.id) ORDER BY id LIMIT 3;
--> id:int4
--> 1
--> 2
--> 4
SELECT id FROM paid() WHERE id IN (8, 9);
--> id:int4
--> 8
UPDATE orders SET total = 0 WHERE id = 7 AND fan IN (SELECT id FROM orders WHERE total = 3) RETURNING id;
--> id:int4
--> 7

=== a_long_array_that_a_routine_fills_is_seen_as_it_is
-- Fixed (S5): each new element cost a copy of the array. A copy that was taken earlier must keep its own elements.
CREATE FUNCTION fill(OUT ids int[], OUT earlier int[], OUT seen int) LANGUAGE plpgsql AS $$ BEGIN
  FOR n IN 1..40 LOOP ids := ids || n; END LOOP;
  earlier := ids; ids := array_append(ids, NULL); ids[42] := 42; ids[1] := -1; ids := ids || cardinality(ids); ids[45] := 45;
  BEGIN ids := ids || 46; ids := ids || 1 / 0; EXCEPTION WHEN division_by_zero THEN seen := (SELECT count(*) FROM unnest(ids)); END;
  DECLARE own int[] := earlier; BEGIN own := own || 1; END;
  DECLARE other int[] := '{7}'; BEGIN seen := seen + other[1] + cardinality(other); END;
  earlier := earlier || 0; earlier := earlier[39:]; ids := ids || ARRAY[47, 48]; ids := ids || 49; END $$;
--> CREATE FUNCTION
SELECT ids[1], ids[40:], earlier, seen FROM fill();
--> ids:int4 | ids:int4[] | earlier:int4[] | seen:int4
--> -1 | {40,NULL,42,42,NULL,45,46,47,48,49} | {39,40,0} | 54

=== the_catalog_finds_one_table_or_many_by_their_keys
DO $$ BEGIN FOR n IN 1..30 LOOP EXECUTE format('CREATE TABLE t%s (id int PRIMARY KEY, code text DEFAULT %L)', n, n); END LOOP; END $$;
--> DO
SELECT attname, typname, pg_get_expr(adbin, adrelid) FROM pg_class c JOIN pg_attribute ON attrelid = c.oid JOIN pg_type t ON t.oid = atttypid
  LEFT JOIN pg_attrdef ON adrelid = c.oid AND adnum = attnum WHERE relname = 't7' AND attnum > 0;
--> attname:name | typname:name | pg_get_expr:text
--> code | text | '7'::text
--> id | int4 | NULL
SELECT typname, count(*) FROM pg_class c JOIN pg_attribute ON attrelid = c.oid JOIN pg_type t ON t.oid = atttypid WHERE relname ~ '^t\d' AND attnum > 0 GROUP BY 1;
--> typname:name | count:int8
--> int4 | 60
--> text | 30
SELECT typname FROM pg_type WHERE oid = 't7'::regtype OR oid IS NULL UNION ALL SELECT typname FROM pg_type WHERE oid = 't7[]'::regtype;
--> typname:name
--> _t7
--> t7
SELECT indexname FROM pg_indexes WHERE tablename = 't7';
--> indexname:name
--> t7_pkey
SELECT column_name::text FROM information_schema.key_column_usage WHERE table_name = 't7';
--> column_name:text
--> id
