=== cursors
-- A cursor makes only the rows that are fetched.
CREATE TABLE t (id int PRIMARY KEY);
--> CREATE TABLE
INSERT INTO t SELECT generate_series(1, 5);
--> INSERT 0 5
CREATE SEQUENCE s;
--> CREATE SEQUENCE
BEGIN;
--> BEGIN
DECLARE drawing CURSOR FOR SELECT nextval('s') FROM t;
--> DECLARE CURSOR
SELECT nextval('s');
--> nextval:int8
--> 1
-- S5: under PostgreSQL's READ COMMITTED, a cursor that calls `nextval` fails with 0A000 if another statement has run since it was declared.
FETCH 2 drawing;
--> nextval:int8
--> 2
--> 3
--[bug,rc-postgresql]> ERROR 0A000
SELECT nextval('s');
--> nextval:int8
--> 4
--[bug,rc-postgresql]> ERROR 25P02
MOVE 1 drawing;
--> MOVE 1
--[bug,rc-postgresql]> ERROR 25P02
COMMIT;
--> COMMIT
--[bug,rc-postgresql]> ROLLBACK
SELECT nextval('s');
--> nextval:int8
--> 6
--[bug,rc-postgresql]> nextval:int8
--[bug,rc-postgresql]> 2
-- An error waits for its row, even if a write comes first.
BEGIN;
--> BEGIN
DECLARE early CURSOR FOR SELECT 6 / (3 - n) FROM generate_series(1, 5) n;
--> DECLARE CURSOR
DECLARE late CURSOR FOR SELECT 6 / (3 - n) FROM generate_series(1, 5) n;
--> DECLARE CURSOR
FETCH 2 early;
--> ?column?:int4
--> 3
--> 6
SAVEPOINT a;
--> SAVEPOINT
FETCH early;
--> ERROR 22012
ROLLBACK TO a;
--> ROLLBACK
FETCH early;
--> ERROR 55000
ROLLBACK TO a;
--> ROLLBACK
INSERT INTO t VALUES (6);
--> INSERT 0 1
FETCH 2 late;
--> ?column?:int4
--> 3
--> 6
FETCH late;
--> ERROR 22012
ROLLBACK;
--> ROLLBACK
-- It sees the writes before it, and none after.
BEGIN;
--> BEGIN
INSERT INTO t VALUES (6);
--> INSERT 0 1
DECLARE started CURSOR FOR SELECT id, (SELECT count(*) FROM t u WHERE u.id > t.id) FROM t ORDER BY id;
--> DECLARE CURSOR
DECLARE unstarted CURSOR FOR SELECT id FROM t ORDER BY id;
--> DECLARE CURSOR
FETCH started;
--> id:int4 | count:int8
--> 1 | 5
SAVEPOINT a;
--> SAVEPOINT
DELETE FROM t WHERE id > 2;
--> DELETE 4
DECLARE undone CURSOR FOR TABLE t;
--> DECLARE CURSOR
FETCH 2 started;
--> id:int4 | count:int8
--> 2 | 4
--> 3 | 3
ROLLBACK TO a;
--> ROLLBACK
FETCH ALL started;
--> id:int4 | count:int8
--> 4 | 2
--> 5 | 1
--> 6 | 0
FETCH ALL unstarted;
--> id:int4
--> 1
--> 2
--> 3
--> 4
--> 5
--> 6
FETCH unstarted;
--> id:int4
FETCH undone;
--> ERROR 34000
ROLLBACK;
--> ROLLBACK
-- The commit makes the rest of a held cursor.
BEGIN;
--> BEGIN
DECLARE held NO SCROLL CURSOR WITH HOLD FOR SELECT nextval('s') FROM t;
--> DECLARE CURSOR
FETCH held;
--> nextval:int8
--> 7
--[bug,rc-postgresql]> nextval:int8
--[bug,rc-postgresql]> 3
COMMIT;
--> COMMIT
SELECT nextval('s');
--> nextval:int8
--> 12
--[bug,rc-postgresql]> nextval:int8
--[bug,rc-postgresql]> 8
FETCH ALL held;
--> nextval:int8
--> 10
--> 11
--> 8
--> 9
--[bug,rc-postgresql]> nextval:int8
--[bug,rc-postgresql]> 4
--[bug,rc-postgresql]> 5
--[bug,rc-postgresql]> 6
--[bug,rc-postgresql]> 7
BEGIN;
--> BEGIN
INSERT INTO t VALUES (6);
--> INSERT 0 1
DECLARE doomed CURSOR WITH HOLD FOR SELECT 1 / (id - 6) FROM t;
--> DECLARE CURSOR
INSERT INTO t VALUES (7);
--> INSERT 0 1
COMMIT;
--> ERROR 22012
SELECT count(*) FROM t;
--> count:int8
--> 5
FETCH doomed;
--> ERROR 34000
BEGIN;
--> BEGIN
DECLARE locking CURSOR FOR SELECT id FROM t ORDER BY id FOR UPDATE;
--> DECLARE CURSOR
FETCH 2 locking;
--> id:int4
--> 1
--> 2
DECLARE writing CURSOR FOR WITH gone AS (DELETE FROM t RETURNING id) TABLE gone;
--> ERROR 0A000
ROLLBACK;
--> ROLLBACK
