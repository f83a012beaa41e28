=== locks_after_writes
-- A locking clause passes over the rows that its own statement has changed, before LIMIT counts them.
CREATE TABLE jobs (id int PRIMARY KEY, state int NOT NULL DEFAULT 0);
--> CREATE TABLE
INSERT INTO jobs SELECT generate_series(1, 200);
--> INSERT 0 200
CREATE TABLE tasks (id int PRIMARY KEY) PARTITION BY RANGE (id);
--> CREATE TABLE
CREATE TABLE first_tasks PARTITION OF tasks FOR VALUES FROM (0) TO (2);
--> CREATE TABLE
CREATE TABLE later_tasks PARTITION OF tasks FOR VALUES FROM (2) TO (20);
--> CREATE TABLE
INSERT INTO tasks SELECT generate_series(1, 9);
--> INSERT 0 9
CREATE VIEW queue AS SELECT * FROM jobs ORDER BY id;
--> CREATE VIEW
WITH x AS (DELETE FROM jobs WHERE id = (SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE) RETURNING id),
  y AS (DELETE FROM jobs WHERE id = (SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE) RETURNING id) SELECT x.id + y.id AS both FROM x, y;
--> both:int4
--> 3
WITH p AS (SELECT id FROM jobs WHERE state = 0 ORDER BY id LIMIT 40 FOR UPDATE SKIP LOCKED),
  q AS (SELECT id FROM jobs WHERE state = 0 ORDER BY id LIMIT 40 FOR UPDATE SKIP LOCKED),
  x AS (UPDATE jobs SET state = 1 FROM p WHERE jobs.id = p.id), y AS (UPDATE jobs SET state = 2 FROM q WHERE jobs.id = q.id) SELECT 1;
--> ?column?:int4
--> 1
SELECT state, min(id), count(*) FROM jobs GROUP BY state;
--> state:int4 | min:int4 | count:int8
--> 0 | 83 | 118
--> 1 | 43 | 40
--> 2 | 3 | 40
WITH x AS (UPDATE jobs SET state = 3 WHERE id IN (SELECT id FROM jobs ORDER BY id LIMIT 2 FOR NO KEY UPDATE) RETURNING id)
  UPDATE jobs SET state = 4 WHERE id = (SELECT id FROM queue WHERE (SELECT count(*) FROM x) > 0 LIMIT 1 FOR UPDATE) RETURNING id;
--> id:int4
--> 5
WITH x AS (DELETE FROM jobs WHERE id = 3 RETURNING id) TABLE x UNION ALL (SELECT (SELECT id FROM jobs ORDER BY id LIMIT 1 OFFSET 1 FOR SHARE));
--> id:int4
--> 3
--> 5
WITH x AS (UPDATE jobs SET state = 5 WHERE id = 4 RETURNING id) TABLE x UNION ALL (SELECT (SELECT id FROM jobs ORDER BY id LIMIT 1 FOR KEY SHARE));
--> id:int4
--> 4
--> 5
WITH x AS (INSERT INTO jobs VALUES (4) ON CONFLICT (id) DO UPDATE SET state = 6 RETURNING id), l AS (SELECT id FROM jobs WHERE id < 7 FOR UPDATE)
  TABLE x UNION ALL TABLE l;
--> id:int4
--> 4
--> 5
--> 6
WITH x AS (DELETE FROM jobs WHERE id = 4 RETURNING id)
  SELECT x.id, next.id FROM x, LATERAL (SELECT id FROM jobs WHERE id >= x.id ORDER BY id LIMIT 1 FOR UPDATE) next;
--> id:int4 | id:int4
--> 4 | 5
WITH x AS (DELETE FROM first_tasks RETURNING id), y AS (UPDATE tasks SET id = 0 WHERE id = (SELECT id FROM tasks ORDER BY id LIMIT 1 FOR UPDATE) RETURNING id)
  TABLE x UNION ALL TABLE y UNION ALL SELECT (SELECT id FROM later_tasks ORDER BY id LIMIT 1 FOR UPDATE);
--> id:int4
--> 1
--> 0
--> 3
-- The write goes only as far as it has been read.
WITH x AS (DELETE FROM jobs WHERE id < 8 RETURNING id) SELECT id, (SELECT id FROM jobs WHERE id >= x.id ORDER BY id LIMIT 1 FOR UPDATE) AS next FROM x;
--> id:int4 | next:int4
--> 5 | 6
--> 6 | 7
--> 7 | 8
-- A lock that comes first has the row.
WITH l AS (SELECT id FROM jobs WHERE id = 100 FOR UPDATE), x AS (DELETE FROM jobs WHERE id = 100 RETURNING id) TABLE l UNION ALL TABLE x;
--> id:int4
--> 100
--> 100
WITH x AS (DELETE FROM jobs WHERE id = 101) SELECT id FROM jobs WHERE id = 101 FOR UPDATE;
--> id:int4
--> 101
WITH old AS (SELECT * FROM jobs WHERE id = 102 FOR UPDATE), new AS (UPDATE jobs SET state = 7 WHERE id = 102 RETURNING *)
  SELECT old.state, new.state FROM old JOIN new USING (id);
--> state:int4 | state:int4
--> 0 | 7
WITH old AS (SELECT * FROM jobs WHERE id = 102 FOR UPDATE), new AS (UPDATE jobs SET state = 8 WHERE id = 102 RETURNING *)
  SELECT old.state, new.state FROM old, new;
--> state:int4 | state:int4
--> 7 | 8
UPDATE jobs SET state = old.state + 1 FROM (SELECT * FROM jobs WHERE id > 198 FOR UPDATE) old WHERE jobs.id = old.id RETURNING old.state, jobs.state;
--> state:int4 | state:int4
--> 0 | 1
--> 0 | 1
-- A pick that is joined to an earlier write takes another row.
WITH x AS (DELETE FROM jobs WHERE id = (SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE) RETURNING id),
  y AS (SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE) SELECT x.id, y.id FROM x, y;
--> id:int4 | id:int4
--> 8 | 9

=== a_lock_that_is_joined_to_a_write_comes_first
\except postgres: its answers depend on its plan
-- A lock that is joined to a write of the same rows comes first. PostgreSQL gives 1 to 41 of these rows, as its plan has it.
CREATE TABLE jobs (id int PRIMARY KEY, state int NOT NULL DEFAULT 0);
--> CREATE TABLE
INSERT INTO jobs SELECT generate_series(1, 41);
--> INSERT 0 41
WITH old AS (SELECT * FROM jobs FOR UPDATE), new AS (UPDATE jobs SET state = 1 RETURNING *) SELECT count(*), max(old.state) FROM old JOIN new USING (id);
--> count:int8 | max:int4
--> 41 | 0
WITH old AS (SELECT * FROM jobs FOR UPDATE), new AS (UPDATE jobs SET state = 2 RETURNING *) SELECT count(*), max(old.state) FROM new JOIN old USING (id);
--> count:int8 | max:int4
--> 41 | 1
WITH old AS (SELECT * FROM jobs FOR UPDATE), new AS (UPDATE jobs SET state = 3 RETURNING *) SELECT count(*) FROM new WHERE id IN (SELECT id FROM old);
--> count:int8
--> 41
