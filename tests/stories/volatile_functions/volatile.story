=== volatile
-- A volatile function in a write's condition sees what the statement has changed so far.
CREATE TABLE fans (id int PRIMARY KEY, email text, admitted bool DEFAULT false);
--> CREATE TABLE
CREATE FUNCTION refill() RETURNS void LANGUAGE sql AS $$ DELETE FROM fans; INSERT INTO fans SELECT n, 'a@x' FROM generate_series(1, 5) n $$;
--> CREATE FUNCTION
CREATE FUNCTION has_twin(own int, address text) RETURNS bool LANGUAGE sql AS 'SELECT EXISTS (SELECT FROM fans WHERE email = address AND id <> own)';
--> CREATE FUNCTION
CREATE FUNCTION has_room() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM fans WHERE admitted) < 3; END $$;
--> CREATE FUNCTION
CREATE VIEW twins AS SELECT * FROM fans WHERE has_twin(id, email);
--> CREATE VIEW
SELECT refill();
--> refill:void
--> NULL
DELETE FROM fans WHERE has_twin(id, email);
--> DELETE 4
SELECT refill();
--> refill:void
--> NULL
DELETE FROM fans WHERE id IN (1, 2, 3, 4, 5) AND (SELECT has_twin(id, email)) RETURNING email;
--> email:text
--> a@x
--> a@x
--> a@x
--> a@x
SELECT refill();
--> refill:void
--> NULL
DELETE FROM twins;
--> DELETE 4
SELECT refill();
--> refill:void
--> NULL
WITH gone AS (DELETE FROM fans WHERE has_twin(id, email) RETURNING 1) SELECT count(*) FROM gone;
--> count:int8
--> 4
SELECT refill();
--> refill:void
--> NULL
DELETE FROM fans USING generate_series(1, 5) n WHERE id = n AND has_twin(n + 0 * id, email);
--> DELETE 4
SELECT refill();
--> refill:void
--> NULL
UPDATE fans SET admitted = true WHERE has_room();
--> UPDATE 3
SELECT refill();
--> refill:void
--> NULL
UPDATE fans SET admitted = true, id = id + 10 FROM (VALUES (1), (2)) v (n) WHERE has_room() AND n <= id;
--> UPDATE 3
SELECT refill();
--> refill:void
--> NULL
MERGE INTO fans USING (SELECT n FROM generate_series(1, 5) n) s ON id = n WHEN MATCHED AND NOT has_twin(id, email) THEN DO NOTHING WHEN MATCHED THEN DELETE;
--> MERGE 4
SELECT refill();
--> refill:void
--> NULL
DO $$ BEGIN UPDATE fans SET admitted = true WHERE has_room(); END $$;
--> DO
SELECT count(*) FROM fans WHERE admitted;
--> count:int8
--> 3

-- A counting function in every position. Each query is followed by how often it has called it.
CREATE SEQUENCE counter;
--> CREATE SEQUENCE
CREATE TABLE tally (n int);
--> CREATE TABLE
INSERT INTO tally VALUES (0);
--> INSERT 0 1
CREATE FUNCTION tick() RETURNS int LANGUAGE sql AS 'UPDATE tally SET n = n + 1 RETURNING n';
--> CREATE FUNCTION
CREATE FUNCTION ticks() RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN RETURN NEXT tick(); RETURN NEXT 0; END $$;
--> CREATE FUNCTION
CREATE FUNCTION calls(query text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN UPDATE tally SET n = 0; EXECUTE query; RETURN (SELECT n FROM tally); END $$;
--> CREATE FUNCTION
CREATE TABLE t (id int PRIMARY KEY, kind int, a int, b int);
--> CREATE TABLE
INSERT INTO t SELECT n, n / 3 FROM generate_series(1, 6) n;
--> INSERT 0 6
SELECT calls('SELECT tick(), tick() FROM t');
--> calls:int4
--> 12
SELECT calls('SELECT DISTINCT tick(), tick() FROM t');
--> calls:int4
--> 12
SELECT calls('SELECT tick(), tick() FROM t GROUP BY 1, 2');
--> calls:int4
--> 12
SELECT calls('SELECT tick() FROM t ORDER BY tick()');
--> calls:int4
--> 6
SELECT calls('SELECT tick() FROM t ORDER BY id LIMIT 2 OFFSET 1');
--> calls:int4
--> 3
SELECT calls('SELECT id FROM (SELECT id, tick() FROM t) s');
--> calls:int4
--> 6
SELECT calls('SELECT id, ticks() FROM t');
--> calls:int4
--> 6
SELECT calls('SELECT ticks(), ticks()');
--> calls:int4
--> 2
SELECT calls('SELECT ticks() ORDER BY ticks()');
--> calls:int4
--> 1
SELECT calls('SELECT kind, ticks() FROM t GROUP BY kind');
--> calls:int4
--> 3
SELECT calls('SELECT * FROM (SELECT id, ticks() FROM t) s JOIN t u ON u.kind = s.id');
--> calls:int4
--> 6
SELECT calls('SELECT id, generate_series(0, 0 * tick()) FROM t');
--> calls:int4
--> 6
SELECT calls('SELECT * FROM t, ticks()');
--> calls:int4
--> 1
SELECT calls('SELECT n FROM t, LATERAL (SELECT tick() AS n, t.id) s');
--> calls:int4
--> 6
SELECT calls('SELECT n FROM t LEFT JOIN LATERAL (SELECT tick() AS n, t.kind) s ON true');
--> calls:int4
--> 6
SELECT calls('SELECT (SELECT tick()) FROM t');
--> calls:int4
--> 1
SELECT calls('SELECT (SELECT tick() + kind) FROM t');
--> calls:int4
--> 6
SELECT calls('SELECT (SELECT sum(u.id + (SELECT tick() + t.kind)) FROM t u) FROM t');
--> calls:int4
--> 6
SELECT calls('SELECT (SELECT count(*) FROM t u WHERE u.id > (SELECT 0 * tick() * t.kind)) FROM t');
--> calls:int4
--> 6
SELECT calls('SELECT s.* FROM t, LATERAL (SELECT (SELECT tick() + t.kind) FROM t u) s');
--> calls:int4
--> 6
SELECT calls('WITH base AS MATERIALIZED (SELECT 1 AS n) SELECT (SELECT n + tick() FROM base) FROM t');
--> calls:int4
--> 1
SELECT calls('WITH one AS (SELECT 1 AS n), two AS (SELECT n FROM one) SELECT id FROM t WHERE id + 0 IN (SELECT n + 0 * tick() FROM two)');
--> calls:int4
--> 1
SELECT calls('SELECT (WITH once AS (SELECT tick() AS n) SELECT n + id FROM once) FROM t');
--> calls:int4
--> 1
SELECT calls('SELECT (WITH each AS (SELECT tick() + kind AS n) SELECT n FROM each) FROM t');
--> calls:int4
--> 6
SELECT calls('SELECT * FROM t, LATERAL (WITH once AS (SELECT tick() AS n) SELECT n + id FROM once) s');
--> calls:int4
--> 1
SELECT calls('WITH once AS (SELECT tick()) SELECT * FROM once, once again, t');
--> calls:int4
--> 1
SELECT calls('WITH unread AS (SELECT tick()) SELECT 1');
--> calls:int4
--> 0
SELECT calls('WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 + (SELECT 0 * tick()) FROM r WHERE n < 4) TABLE r');
--> calls:int4
--> 1
SELECT calls('SELECT sum(tick()), sum(tick()) FROM t');
--> calls:int4
--> 12
SELECT calls('SELECT count(*) FILTER (WHERE tick() > 0), count(*) FILTER (WHERE tick() > 0) FROM t');
--> calls:int4
--> 12
SELECT calls('SELECT kind FROM t GROUP BY kind HAVING tick() > 0');
--> calls:int4
--> 3
SELECT calls('SELECT sum(tick()) OVER (ORDER BY id) FROM t');
--> calls:int4
--> 6
SELECT calls('SELECT id FROM t WHERE tick() > 0 AND id < 3');
--> calls:int4
--> 2
SELECT calls('SELECT tick() BETWEEN 0 AND 99, nullif(tick(), 0), coalesce(tick(), tick()), CASE tick() WHEN 0 THEN 1 WHEN -1 THEN 2 END');
--> calls:int4
--> 5
SELECT calls('SELECT (id, id) = (SELECT id, id + 0 * tick()) FROM t');
--> calls:int4
--> 6
SELECT calls('SELECT (id, id) < (SELECT id, id + 0 * tick()) FROM t');
--> calls:int4
--> 6
SELECT calls('UPDATE t SET (a, b) = (SELECT tick(), kind)');
--> calls:int4
--> 6
SELECT calls('UPDATE t SET (a, b) = (SELECT tick(), 1)');
--> calls:int4
--> 1
SELECT calls('UPDATE t SET a = tick() RETURNING tick()');
--> calls:int4
--> 12
SELECT calls('INSERT INTO t SELECT id FROM t ON CONFLICT (id) DO UPDATE SET (a, b) = (SELECT tick(), t.kind)');
--> calls:int4
--> 6
SELECT calls('MERGE INTO t USING t u ON t.id = u.id WHEN MATCHED THEN UPDATE SET (a, b) = (SELECT tick(), u.kind)');
--> calls:int4
--> 6
SELECT calls('SELECT kind, sum(tick()), count(*) FILTER (WHERE tick() > 0) FROM t GROUP BY ROLLUP (kind)');
--> calls:int4
--> 12
SELECT calls('SELECT sum(tick()) FILTER (WHERE id > 4) FROM t GROUP BY CUBE (kind, id)');
--> calls:int4
--> 2
SELECT calls('SELECT kind FROM t WHERE tick() > 0 GROUP BY ROLLUP (kind)');
--> calls:int4
--> 6
SELECT calls('SELECT (SELECT max(s) FROM (SELECT sum(tick() + o.id + t.id) AS s FROM t GROUP BY ROLLUP (kind)) x) FROM t o');
--> calls:int4
--> 36
SELECT kind, sum(id + 0 * tick()), array_agg(id + 0 * tick() ORDER BY id DESC) FROM t GROUP BY ROLLUP (kind) ORDER BY 1;
--> kind:int4 | sum:int8 | array_agg:int4[]
--> 0 | 3 | {2,1}
--> 1 | 12 | {5,4,3}
--> 2 | 6 | {6}
--> NULL | 21 | {6,5,4,3,2,1}
SELECT kind, sum(tick()), count(*) FROM t WHERE id < 0 GROUP BY ROLLUP (kind);
--> kind:int4 | sum:int8 | count:int8
--> NULL | NULL | 0
SELECT calls('SELECT kind, sum(tick() * 2) FROM t GROUP BY kind ORDER BY sum(tick() * 2)');
--> calls:int4
--> 6
SELECT calls('SELECT kind, sum(tick()) FROM t GROUP BY kind ORDER BY sum(tick()) + 1');
--> calls:int4
--> 12
SELECT calls('SELECT DISTINCT sum(tick()) OVER () FROM t ORDER BY sum(tick()) OVER ()');
--> calls:int4
--> 6
SELECT calls('SELECT (tick(), id) < (3, 4) FROM t');
--> calls:int4
--> 6
SELECT id FROM t WHERE (kind, id, id) > (1 + 0 * tick(), 4 + 0 * tick(), 4) ORDER BY id;
--> id:int4
--> 5
--> 6

-- An upsert knows the rows of its statement's other parts, even if a routine has had them written early.
CREATE TABLE ensured (id int PRIMARY KEY, n bigint);
--> CREATE TABLE
CREATE FUNCTION ensured_so_far() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM ensured); END $$;
--> CREATE FUNCTION
WITH first AS (INSERT INTO ensured VALUES (1) RETURNING id) INSERT INTO ensured SELECT id, ensured_so_far() FROM first ON CONFLICT (id) DO UPDATE SET n = 9;
--> ERROR 21000
WITH first AS (INSERT INTO ensured VALUES (1), (2) RETURNING id) INSERT INTO ensured SELECT id, ensured_so_far() FROM first ON CONFLICT DO NOTHING;
--> INSERT 0 0

-- And in PostgreSQL's order.
INSERT INTO t (b, a, id) SELECT nextval('counter'), currval('counter'), 7 RETURNING a, b;
--> a:int4 | b:int4
--> 1 | 1
UPDATE t SET b = currval('counter'), a = nextval('counter') WHERE id = 7 RETURNING a, b;
--> a:int4 | b:int4
--> 2 | 2
CREATE FUNCTION first_of_all() RETURNS int LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN EXECUTE 'SELECT tick() FROM t' INTO n; GET DIAGNOSTICS n = ROW_COUNT; RETURN n; END $$;
--> CREATE FUNCTION
SELECT first_of_all();
--> first_of_all:int4
--> 7
DO $$ DECLARE n int; BEGIN FOR n IN SELECT 1 / (g - 500) FROM generate_series(1, 1000) g LOOP EXIT; END LOOP; END $$;
--> DO
DO $$ DECLARE n int; BEGIN FOR n IN SELECT 1 / (g - 500) FROM generate_series(1, 1000) g LOOP END LOOP; END $$;
--> ERROR 22012

-- A window function computes a volatile argument whenever it needs it.
SELECT calls('SELECT lag(tick()) OVER (ORDER BY id) FROM t');
--> calls:int4
--> 6
SELECT calls('SELECT lead(tick(), 2) OVER (PARTITION BY kind ORDER BY id) FROM t');
--> calls:int4
--> 1
SELECT calls('SELECT lag(id, 1, tick()) OVER (ORDER BY id) FROM t');
--> calls:int4
--> 1
SELECT calls('SELECT lag(tick(), nullif(tick() * 0 + kind, 1), tick()) OVER (ORDER BY id) FROM t');
--> calls:int4
--> 10
SELECT calls('SELECT first_value(tick()) OVER (ORDER BY id) FROM t');
--> calls:int4
--> 7
SELECT calls('SELECT last_value(tick()) OVER (ORDER BY id ROWS BETWEEN 3 PRECEDING AND 2 PRECEDING) FROM t');
--> calls:int4
--> 5
SELECT calls('SELECT nth_value(tick(), 3) OVER (ORDER BY id) FROM t');
--> calls:int4
--> 5
SELECT calls('SELECT ntile(tick() + 1) OVER (PARTITION BY kind) FROM t');
--> calls:int4
--> 4
SELECT calls('SELECT sum(tick()) OVER () FROM t');
--> calls:int4
--> 7
SELECT calls('SELECT sum(tick()) OVER (ORDER BY kind) FROM t');
--> calls:int4
--> 7
SELECT calls('SELECT sum(tick()) OVER (ORDER BY id ROWS 1 PRECEDING) FROM t');
--> calls:int4
--> 12
SELECT calls('SELECT sum(tick()) OVER (ORDER BY kind GROUPS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) FROM t');
--> calls:int4
--> 15
SELECT calls('SELECT sum(tick()) OVER (ORDER BY id ROWS UNBOUNDED PRECEDING EXCLUDE CURRENT ROW) FROM t');
--> calls:int4
--> 21
SELECT calls('SELECT count(*) FILTER (WHERE tick() > 2) OVER (ORDER BY id ROWS 2 PRECEDING) FROM t');
--> calls:int4
--> 15
SELECT calls('SELECT sum(tick()) FILTER (WHERE kind = 1) OVER (ORDER BY id RANGE 1 PRECEDING) FROM t');
--> calls:int4
--> 6
SELECT calls('SELECT sum(id) OVER (PARTITION BY kind ORDER BY id ROWS tick() PRECEDING) FROM t');
--> calls:int4
--> 1
SELECT calls('SELECT sum(id) OVER (ORDER BY id RANGE BETWEEN tick() PRECEDING AND tick() FOLLOWING) FROM t');
--> calls:int4
--> 2
SELECT calls('SELECT (SELECT max(s) FROM (SELECT sum(t.id) OVER (ROWS tick() PRECEDING) s FROM t u) x) FROM t');
--> calls:int4
--> 7
SELECT calls('SELECT (tick(), 1) IS NULL FROM t');
--> calls:int4
--> 0
SELECT calls('SELECT (NULL, tick()) IS NOT NULL FROM t');
--> calls:int4
--> 0
SELECT calls('SELECT (tick(), tick()) IS NULL FROM t');
--> calls:int4
--> 7
SELECT calls('SELECT (tick(), NULL) IS NULL FROM t');
--> calls:int4
--> 7
SELECT calls('SELECT (tick(), tick()) IS NOT NULL FROM t');
--> calls:int4
--> 14
UPDATE tally SET n = 0;
--> UPDATE 1
SELECT id, sum(10 * tick() + id) OVER (ORDER BY id ROWS 1 PRECEDING) FROM t ORDER BY id;
--> id:int4 | sum:int8
--> 1 | 11
--> 2 | 33
--> 3 | 75
--> 4 | 117
--> 5 | 159
--> 6 | 201
--> 7 | 243
SELECT id, lag(10 * tick() + id, 2, -tick()) OVER (ORDER BY id) FROM t ORDER BY id;
--> id:int4 | lag:int4
--> 1 | -13
--> 2 | -14
--> 3 | 151
--> 4 | 162
--> 5 | 173
--> 6 | 184
--> 7 | 195

-- A trigger's condition can call no function of a user's, so here a setting counts.
CREATE TABLE watched (id int PRIMARY KEY, n int);
--> CREATE TABLE
CREATE TABLE followers (id int REFERENCES watched ON DELETE CASCADE);
--> CREATE TABLE
CREATE TABLE fired (place serial, what text);
--> CREATE TABLE
CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO fired (what) VALUES (TG_NAME || ' ' || current_setting('test.calls')); RETURN coalesce(NEW, OLD); END $$;
--> CREATE FUNCTION
CREATE FUNCTION firings(query text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
  DELETE FROM fired; PERFORM set_config('test.calls', '0', false); EXECUTE query;
  RETURN (SELECT concat(current_setting('test.calls'), ': ', string_agg(what, ', ' ORDER BY place)) FROM fired); END $$;
--> CREATE FUNCTION
CREATE TRIGGER before_all BEFORE INSERT OR UPDATE OR DELETE ON watched FOR EACH STATEMENT
  WHEN (set_config('test.calls', (current_setting('test.calls')::int + 1)::text, false)::int % 3 > 0) EXECUTE FUNCTION fire();
--> CREATE TRIGGER
CREATE TRIGGER before_row BEFORE INSERT OR UPDATE OR DELETE ON watched FOR EACH ROW
  WHEN (set_config('test.calls', (current_setting('test.calls')::int + 1)::text, false)::int % 3 > 0) EXECUTE FUNCTION fire();
--> CREATE TRIGGER
CREATE TRIGGER after_row AFTER INSERT OR DELETE ON watched FOR EACH ROW
  WHEN (set_config('test.calls', (current_setting('test.calls')::int + 1)::text, false)::int % 3 > 0) EXECUTE FUNCTION fire();
--> CREATE TRIGGER
CREATE TRIGGER after_n AFTER UPDATE OF n ON watched FOR EACH ROW
  WHEN (NEW.n > 0 AND set_config('test.calls', (current_setting('test.calls')::int + 1)::text, false)::int % 3 > 0) EXECUTE FUNCTION fire();
--> CREATE TRIGGER
CREATE TRIGGER after_all AFTER INSERT OR UPDATE OR DELETE ON watched FOR EACH STATEMENT
  WHEN (set_config('test.calls', (current_setting('test.calls')::int + 1)::text, false)::int % 3 > 0) EXECUTE FUNCTION fire();
--> CREATE TRIGGER
CREATE TRIGGER follower AFTER DELETE ON followers FOR EACH ROW
  WHEN (set_config('test.calls', (current_setting('test.calls')::int + 1)::text, false)::int % 3 > 0) EXECUTE FUNCTION fire();
--> CREATE TRIGGER
SELECT firings('INSERT INTO watched SELECT generate_series(1, 4), 0');
--> firings:text
--> 10: before_all 1, before_row 2, before_row 4, before_row 8, after_row 10, after_row 10, after_all 10
SELECT firings('UPDATE watched SET n = 0');
--> firings:text
--> 6: before_all 1, before_row 2, before_row 4, before_row 5
SELECT firings('UPDATE watched SET n = 1');
--> firings:text
--> 10: before_all 1, before_row 2, before_row 4, before_row 8, after_n 10, after_n 10, after_all 10
SELECT firings('UPDATE watched SET id = id');
--> firings:text
--> 6: before_all 1, before_row 2, before_row 4, before_row 5
SELECT firings('UPDATE watched SET n = 2 WHERE false');
--> firings:text
--> 2: before_all 1, after_all 2
SELECT firings('INSERT INTO watched VALUES (1, 1), (9, 1) ON CONFLICT (id) DO UPDATE SET n = 3');
--> firings:text
--> 9: before_all 1, before_all 2, before_row 4, after_n 9, after_row 9, after_all 9
SELECT firings('INSERT INTO watched VALUES (1, 1), (10, 1) ON CONFLICT DO NOTHING');
--> firings:text
--> 5: before_all 1, before_row 2, after_row 5, after_all 5
SELECT firings('MERGE INTO watched USING (VALUES (2), (11)) s (m) ON id = m WHEN MATCHED THEN UPDATE SET n = 4 WHEN NOT MATCHED THEN INSERT VALUES (m)');
--> firings:text
--> 8: before_all 1, before_all 2, before_row 5, after_n 8, after_all 8, after_all 8
SELECT firings('INSERT INTO followers SELECT id FROM watched');
--> firings:text
--> 0:␣
SELECT firings('DELETE FROM watched');
--> firings:text
--> 23: before_all 1, before_row 2, before_row 4, before_row 8, before_row 10, before_row 14, after_row 18, after_row 19, after_row 21, after_row 22, after_all 23, follower 23, follower 23, follower 23, follower 23, follower 23
