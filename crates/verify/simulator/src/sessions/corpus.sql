CREATE TYPE mood AS ENUM ('sad', 'happy');
CREATE TABLE t (id int PRIMARY KEY, n bigint NOT NULL DEFAULT 0 CHECK (n >= 0), d numeric(9, 2), s text UNIQUE, j jsonb, a int[], at timestamptz, m mood);
CREATE TABLE u (id serial, t_id int REFERENCES t ON DELETE CASCADE, v varchar(9), PRIMARY KEY (t_id, id));
CREATE TABLE w (k text, v float8);
CREATE INDEX by_d ON t (d DESC, n);
INSERT INTO t VALUES (1, 5, 1.50, 'a', '{"a": [1, 2]}', '{1,2}', '2024-02-29', 'sad'), (2, 0, NULL, NULL, NULL, NULL, NULL, NULL), (3, 7, -2, '', '1', '{}', 'infinity', 'happy');
INSERT INTO u (t_id, v) VALUES (1, 'x'), (1, NULL), (3, 'y');
INSERT INTO w VALUES ('a', 0.5), ('a', 'NaN'), (NULL, NULL);

SELECT * FROM t WHERE id = 1
SELECT id, n + 1, d * 2, s || 'x' FROM t WHERE id BETWEEN 1 AND 2 AND s LIKE 'a%' ORDER BY d DESC NULLS LAST LIMIT 2 OFFSET 1
SELECT id FROM t WHERE id IN (1, 2, $1) OR d > 1.5 OR s = ANY (ARRAY['a', 'b'])
SELECT n FROM t WHERE d >= 1 AND d < 2 AND n <> 3 ORDER BY d, n DESC
SELECT * FROM u WHERE (t_id, id) > (1, 1) ORDER BY t_id, id LIMIT $1
SELECT t.id, u.v FROM t JOIN u ON u.t_id = t.id AND u.id < 7 WHERE t.n > 0
SELECT * FROM t LEFT JOIN u USING (id) FULL JOIN w ON w.k = t.s
SELECT * FROM t, LATERAL (SELECT max(id) FROM u WHERE t_id = t.id) x
SELECT m, count(*), sum(n), avg(d) FILTER (WHERE id > 1) FROM t GROUP BY m HAVING count(DISTINCT s) > 0 ORDER BY 2
SELECT string_agg(s, ',' ORDER BY id), array_agg(a), min(at) FROM t
SELECT DISTINCT ON (k) k, v FROM w ORDER BY k, v
SELECT id, rank() OVER (PARTITION BY m ORDER BY n), sum(d) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND CURRENT ROW) FROM t
SELECT lag(n, 1, 0) OVER (ORDER BY id), ntile(2) OVER () FROM t
SELECT id FROM t UNION SELECT id FROM u ORDER BY 1 LIMIT 2
SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u WHERE t_id = t.id) AND n NOT IN (SELECT id FROM u) AND d > ALL (SELECT v FROM w)
SELECT (SELECT count(*) FROM u WHERE t_id = t.id), ARRAY (SELECT v FROM w) FROM t
WITH x AS (SELECT id, n FROM t) SELECT * FROM x JOIN x y ON x.id = y.n
WITH RECURSIVE x (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM x WHERE i < 7) SELECT sum(i) FROM x
WITH x AS (DELETE FROM u WHERE id = 2 RETURNING *) INSERT INTO w SELECT v, id FROM x
SELECT CASE WHEN n > 1 THEN s WHEN d IS NULL THEN 'b' ELSE NULL END, CASE id WHEN 1 THEN 2 END, coalesce(d, n, 0), nullif(n, 0) FROM t
SELECT 1 :: int + 2 :: smallint, 'a' :: text, CAST (d AS bigint), '1 day' :: interval * 2, at + '1 month' FROM t
SELECT a [ 1 ], a [ 1 : 2 ], j -> 'a', j ->> 0, j @> '{}', array_length(a, 1), unnest(a) FROM t
SELECT date_trunc('month', at), extract(year FROM at), at AT TIME ZONE 'UTC', to_char(at, 'YYYY-MM'), age(at, now()) FROM t
SELECT substr(s, 1, 2), lpad(s, 7, 'x'), split_part(s, 'a', 1), position('a' IN s), format('%s %L', s, n), round(d, 1), 2 ^ 7 FROM t
SELECT jsonb_build_object('a', id, s, a), to_jsonb(t), row(id, s), t FROM t
SELECT * FROM generate_series(1, 7, 2) WITH ORDINALITY g (i, o)
VALUES (1, 'a'), (2, NULL)
SELECT id FROM t WHERE n > 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED
SELECT * FROM t JOIN u ON t.id = u.t_id FOR SHARE OF t NOWAIT
INSERT INTO t (id, n, s) VALUES (7, 1, 'b'), (64, DEFAULT, NULL) RETURNING *
INSERT INTO t (id, n) VALUES (1, 2) ON CONFLICT (id) DO UPDATE SET n = t.n + excluded.n WHERE t.n < 64 RETURNING id
INSERT INTO t (id, s) SELECT id + 7, v FROM u ON CONFLICT DO NOTHING
INSERT INTO u (t_id, v) VALUES ($1, $2)
INSERT INTO w DEFAULT VALUES
UPDATE t SET n = n - 1 WHERE id = 1 AND n >= 1
UPDATE t SET n = n + 2, d = d - 0.5 WHERE id = 3 RETURNING id
UPDATE t SET d = d + $1 WHERE id = $2
UPDATE t SET id = id + 1, s = upper(s), a = a || 1 WHERE s = 'a' RETURNING *
UPDATE u SET (t_id, v) = (t.id, t.s) FROM t WHERE t.id = u.id
DELETE FROM t WHERE id = 3 RETURNING n
DELETE FROM u USING t WHERE t.id = u.t_id AND t.n = 0
COPY w FROM STDIN
COPY t (id, s) FROM STDIN WITH (FORMAT csv, HEADER true, DELIMITER ',')
COPY (SELECT * FROM t) TO STDOUT WITH (FORMAT binary)
BEGIN
BEGIN ISOLATION LEVEL SERIALIZABLE
COMMIT
COMMIT AND CHAIN
ROLLBACK
SAVEPOINT k
ROLLBACK TO k
RELEASE k
SET lock_timeout = '1 s'
SET LOCAL TIME ZONE 'Asia/Tokyo'
SELECT set_config('extra_float_digits', '1', true), current_setting('search_path')
SHOW ALL
PREPARE p (int) AS SELECT * FROM t WHERE id = $1
EXECUTE p (1)
DEALLOCATE ALL
DECLARE c CURSOR WITH HOLD FOR SELECT * FROM t
FETCH 2 FROM c
CLOSE c
EXPLAIN SELECT * FROM t JOIN u ON t.id = u.t_id WHERE d = 1
EXPLAIN (ANALYZE) UPDATE t SET n = n + 1 WHERE id = 1
SELECT pg_current_xact_id(), pg_xact_status('1'), nextval('u_id_seq'), setval('u_id_seq', 64)
SELECT relname, attname, format_type(atttypid, atttypmod) FROM pg_class JOIN pg_attribute ON attrelid = pg_class.oid WHERE relname = 't'
CREATE TABLE x (k bigint GENERATED ALWAYS AS IDENTITY, v text DEFAULT 'a' NOT NULL, n int GENERATED ALWAYS AS (length(v)) STORED, UNIQUE (v, k))
CREATE TABLE x AS SELECT id, s FROM t
CREATE VIEW y AS SELECT id, n FROM t WHERE n > 0
SELECT * FROM y JOIN x ON true
CREATE SEQUENCE q START 7 INCREMENT -1 MINVALUE 1 MAXVALUE 7 CYCLE
SELECT nextval('q'), currval('q')
CREATE UNIQUE INDEX ON w (lower(k), v) WHERE v > 0
CREATE INDEX ON t (at) INCLUDE (n)
ALTER TABLE w ADD COLUMN n int NOT NULL DEFAULT 1 CHECK (n > 0)
ALTER TABLE t DROP COLUMN d CASCADE
ALTER TABLE t ALTER COLUMN n TYPE numeric USING n + 1
ALTER TABLE t ALTER COLUMN s SET DEFAULT 'a', ALTER COLUMN d SET NOT NULL
ALTER TABLE w ADD PRIMARY KEY (k)
ALTER TABLE w ADD FOREIGN KEY (k) REFERENCES t (s) ON UPDATE CASCADE ON DELETE SET NULL DEFERRABLE INITIALLY DEFERRED
ALTER TABLE u RENAME COLUMN v TO k
ALTER TYPE mood ADD VALUE 'a' BEFORE 'happy'
TRUNCATE u RESTART IDENTITY
DROP INDEX by_d
DROP TABLE IF EXISTS x CASCADE
