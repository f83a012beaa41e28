=== locking_views
-- A view that locks its rows can be written.
CREATE TABLE jobs (id int PRIMARY KEY, done bool);
--> CREATE TABLE
CREATE VIEW open_jobs AS SELECT *, id * 2 AS twice FROM jobs WHERE NOT done ORDER BY id FOR UPDATE SKIP LOCKED;
--> CREATE VIEW
CREATE VIEW early_jobs AS SELECT * FROM open_jobs WHERE id < 3 FOR SHARE WITH CHECK OPTION;
--> CREATE VIEW
INSERT INTO open_jobs VALUES (1, false), (2, true), (3, false), (4, false) RETURNING twice;
--> twice:int4
--> 2
--> 4
--> 6
--> 8
UPDATE early_jobs SET done = true;
--> ERROR 44000
UPDATE open_jobs SET done = true WHERE twice = 6;
--> UPDATE 1
DELETE FROM early_jobs;
--> DELETE 1
SELECT * FROM jobs;
--> id:int4 | done:bool
--> 2 | t
--> 3 | t
--> 4 | f
SELECT is_updatable::text FROM information_schema.views WHERE table_name = 'open_jobs';
--> is_updatable:text
--> YES
