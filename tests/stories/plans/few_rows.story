=== everyday_queries_read_few_rows
-- Fixed (S5): each of these read a whole table.
CREATE TABLE orders (id int PRIMARY KEY, fan int, placed timestamp, total int); CREATE INDEX ON orders (placed); CREATE INDEX ON orders (fan, id);
CREATE TABLE payments (id int, day int, order_id int) PARTITION BY RANGE (day); CREATE INDEX ON payments (order_id); CREATE INDEX ON payments (id);
CREATE TABLE early PARTITION OF payments FOR VALUES FROM (0) TO (5); CREATE TABLE late PARTITION OF payments DEFAULT;
INSERT INTO orders SELECT n, n / 2, timestamp '2030-01-01' + n * interval '1 min', n % 9 FROM generate_series(1, 600) n;
INSERT INTO payments SELECT n, n % 10, n FROM generate_series(1, 600) n;
CREATE FUNCTION paid() RETURNS SETOF orders LANGUAGE sql STABLE AS 'SELECT * FROM orders WHERE total > 0';
CREATE FUNCTION reads_few(query text) RETURNS bool LANGUAGE plpgsql AS $$ DECLARE line text; BEGIN
  FOR line IN EXECUTE 'EXPLAIN ANALYZE ' || query LOOP
    IF substring(line FROM '(?:rows=|Filter: )(\d+)(?:\.00)?(?: loops|$)')::int > 200 THEN RETURN false; END IF;
  END LOOP; RETURN true; END $$;
SELECT reads_few('SELECT sum(total) OVER (ORDER BY id), lag(total) OVER (ORDER BY id) FROM orders ORDER BY id LIMIT 5');
SELECT reads_few('SELECT id FROM orders UNION ALL SELECT id FROM payments ORDER BY id DESC LIMIT 5');
SELECT reads_few('SELECT max(id) FROM payments');
SELECT reads_few('WITH w AS NOT MATERIALIZED (SELECT * FROM orders) SELECT * FROM w WHERE id = 7 UNION ALL SELECT * FROM w WHERE id = 8');
SELECT reads_few('SELECT count(*) FROM orders');
SELECT id, sum(total) OVER (ORDER BY id ROWS 40 PRECEDING), lead(total, 2) OVER (ORDER BY id) FROM orders ORDER BY id LIMIT 3 OFFSET 126;
SELECT o.id, day FROM orders o LEFT JOIN payments p ON order_id = o.id + 2 ORDER BY o.id DESC LIMIT 4;
SELECT id FROM orders o WHERE NOT EXISTS (SELECT FROM orders e WHERE e.fan = o.fan AND e.id < o.id) ORDER BY id LIMIT 3;
SELECT id FROM paid() WHERE id IN (8, 9);
UPDATE orders SET total = 0 WHERE id = 7 AND fan IN (SELECT id FROM orders WHERE total = 3) RETURNING id;

=== a_long_array_that_a_routine_fills_is_seen_as_it_is
-- Fixed (S5): each new element cost a copy of the array. A copy that was taken earlier must keep its own elements.
CREATE FUNCTION fill(OUT ids int[], OUT earlier int[], OUT seen int) LANGUAGE plpgsql AS $$ BEGIN
  FOR n IN 1..40 LOOP ids := ids || n; END LOOP;
  earlier := ids; ids := array_append(ids, NULL); ids[42] := 42; ids[1] := -1; ids := ids || cardinality(ids); ids[45] := 45;
  BEGIN ids := ids || 46; ids := ids || 1 / 0; EXCEPTION WHEN division_by_zero THEN seen := (SELECT count(*) FROM unnest(ids)); END;
  DECLARE own int[] := earlier; BEGIN own := own || 1; END;
  DECLARE other int[] := '{7}'; BEGIN seen := seen + other[1] + cardinality(other); END;
  earlier := earlier || 0; earlier := earlier[39:]; ids := ids || ARRAY[47, 48]; ids := ids || 49; END $$;
SELECT ids[1], ids[40:], earlier, seen FROM fill();

=== the_catalog_finds_one_table_or_many_by_their_keys
DO $$ BEGIN FOR n IN 1..30 LOOP EXECUTE format('CREATE TABLE t%s (id int PRIMARY KEY, code text DEFAULT %L)', n, n); END LOOP; END $$;
SELECT attname, typname, pg_get_expr(adbin, adrelid) FROM pg_class c JOIN pg_attribute ON attrelid = c.oid JOIN pg_type t ON t.oid = atttypid
  LEFT JOIN pg_attrdef ON adrelid = c.oid AND adnum = attnum WHERE relname = 't7' AND attnum > 0;
SELECT typname, count(*) FROM pg_class c JOIN pg_attribute ON attrelid = c.oid JOIN pg_type t ON t.oid = atttypid WHERE relname ~ '^t\d' AND attnum > 0 GROUP BY 1;
SELECT typname FROM pg_type WHERE oid = 't7'::regtype OR oid IS NULL UNION ALL SELECT typname FROM pg_type WHERE oid = 't7[]'::regtype;
SELECT indexname FROM pg_indexes WHERE tablename = 't7';
SELECT column_name::text FROM information_schema.key_column_usage WHERE table_name = 't7';
