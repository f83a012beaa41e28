=== a_caught_update_reports_its_first_error_and_a_cursor_keeps_its_join
-- Fixed (S2): A caught update reports a later row's error in place of a duplicate key, and a cursor lets go of a left join's table whose columns are unused.
CREATE TABLE t (id int PRIMARY KEY, n int);
--> CREATE TABLE
CREATE TABLE u (i int);
--> CREATE TABLE
CREATE TABLE pairs (x int, y int, n int, UNIQUE (x, y));
--> CREATE TABLE
INSERT INTO t VALUES (1), (2), (3);
--> INSERT 0 3
CREATE FUNCTION caught(command text) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
                  RETURN QUERY EXECUTE command;
              EXCEPTION WHEN integrity_constraint_violation THEN RETURN NEXT SQLSTATE::int; END $$;
--> CREATE FUNCTION
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($w$UPDATE t SET id = CASE WHEN id < 3 THEN 9 END RETURNING id$w$) id;
--> array_agg:int4[]
--> {9,23505}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> NULL
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($w$UPDATE t SET id = CASE id WHEN 1 THEN 2 END RETURNING id$w$) id;
--> array_agg:int4[]
--> {23505}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> NULL
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DECLARE c CURSOR FOR SELECT i FROM u LEFT JOIN t ON n = i;
--> DECLARE CURSOR
CREATE INDEX ON t (n);
--> ERROR 55006
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DECLARE c CURSOR FOR SELECT i FROM generate_series(1, 2) i LEFT JOIN t ON n = i;
--> DECLARE CURSOR
CREATE INDEX ON t (n);
--> ERROR 55006
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DECLARE c CURSOR FOR SELECT i FROM (TABLE u LIMIT 1) u LEFT JOIN t ON n = i;
--> DECLARE CURSOR
CREATE INDEX ON t (n);
--> ERROR 55006
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DECLARE c CURSOR FOR SELECT i FROM u LEFT JOIN t ON n > 0;
--> DECLARE CURSOR
CREATE INDEX ON t (n);
--> ERROR 55006
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DECLARE c CURSOR FOR SELECT i FROM generate_series(1, 2) i LEFT JOIN t ON n > 0;
--> DECLARE CURSOR
CREATE INDEX ON t (n);
--> ERROR 55006
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DECLARE c CURSOR FOR SELECT i FROM (TABLE u LIMIT 1) u LEFT JOIN t ON n > 0;
--> DECLARE CURSOR
CREATE INDEX ON t (n);
--> ERROR 55006
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DECLARE c CURSOR FOR SELECT i FROM u LEFT JOIN pairs ON x = i;
--> DECLARE CURSOR
CREATE INDEX ON pairs (n);
--> ERROR 55006
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DECLARE c CURSOR FOR SELECT i FROM generate_series(1, 2) i LEFT JOIN pairs ON x = i;
--> DECLARE CURSOR
CREATE INDEX ON pairs (n);
--> ERROR 55006
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DECLARE c CURSOR FOR SELECT i FROM (TABLE u LIMIT 1) u LEFT JOIN pairs ON x = i;
--> DECLARE CURSOR
CREATE INDEX ON pairs (n);
--> ERROR 55006
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DECLARE c CURSOR FOR SELECT i FROM u LEFT JOIN pairs ON n = i;
--> DECLARE CURSOR
CREATE INDEX ON pairs (n);
--> ERROR 55006
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DECLARE c CURSOR FOR SELECT i FROM generate_series(1, 2) i LEFT JOIN pairs ON n = i;
--> DECLARE CURSOR
CREATE INDEX ON pairs (n);
--> ERROR 55006
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DECLARE c CURSOR FOR SELECT i FROM (TABLE u LIMIT 1) u LEFT JOIN pairs ON n = i;
--> DECLARE CURSOR
CREATE INDEX ON pairs (n);
--> ERROR 55006
ROLLBACK;
--> ROLLBACK

=== a_caught_update_that_swaps_keys_reports_its_real_error
-- Fixed (S2): A `RETURN QUERY UPDATE` that swaps or shifts unique values, and breaks a check in a later row, reports 23505, so its handler for the check is missed.
CREATE TABLE queue (id int PRIMARY KEY, place int UNIQUE, tries int CHECK (tries < 3));
--> CREATE TABLE
INSERT INTO queue VALUES (3, 3, 2), (2, 2, 0), (1, 1, 0);
--> INSERT 0 3
CREATE FUNCTION shift() RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
                  RETURN QUERY UPDATE queue SET place = place + 1, tries = tries + 1 RETURNING id;
               EXCEPTION WHEN check_violation THEN RETURN NEXT -1; END $$;
--> CREATE FUNCTION
UPDATE queue SET place = place + 1, tries = tries + 1 RETURNING id;
--> ERROR 23514
SELECT min(id) FROM shift() id;
--> min:int4
--> -1

=== a_caught_write_in_a_union_runs_once
-- Fixed (S2): A caught write in `WITH` returns no row through several branches of a `UNION ALL`, or through one under a `LIMIT`.
CREATE TABLE t (id int PRIMARY KEY);
--> CREATE TABLE
INSERT INTO t VALUES (1), (2), (3);
--> INSERT 0 3
CREATE FUNCTION caught(command text) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
                  RETURN QUERY EXECUTE command;
              EXCEPTION WHEN integrity_constraint_violation THEN RETURN NEXT SQLSTATE::int; END $$;
--> CREATE FUNCTION
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) TABLE w UNION ALL TABLE w"
--> array_agg:int4[]
--> {5,6,7,5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) TABLE w UNION ALL TABLE w LIMIT 0"
--> array_agg:int4[]
--> NULL
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) TABLE w UNION ALL TABLE w LIMIT 3"
--> array_agg:int4[]
--> {5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) TABLE w UNION ALL TABLE w LIMIT 2 OFFSET 2"
--> array_agg:int4[]
--> {7,5}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) (TABLE w LIMIT 0) UNION ALL TABLE w"
--> array_agg:int4[]
--> {5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) (TABLE w LIMIT 1) UNION ALL TABLE w"
--> array_agg:int4[]
--> {5,5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) SELECT 0 FROM w UNION ALL TABLE w"
--> array_agg:int4[]
--> {0,0,0,5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) SELECT id FROM w WHERE id = 6 UNION ALL TABLE w"
--> array_agg:int4[]
--> {6,5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) SELECT id FROM w WHERE false UNION ALL TABLE w"
--> array_agg:int4[]
--> {5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) TABLE w UNION ALL SELECT 1 / (id - id) FROM t LIMIT 3"
--> array_agg:int4[]
--> {5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) (TABLE w UNION ALL SELECT 0 LIMIT 2) UNION ALL TABLE w LIMIT 1"
--> array_agg:int4[]
--> {5}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) (TABLE w UNION ALL SELECT 0 LIMIT 2) UNION ALL TABLE w LIMIT 3"
--> array_agg:int4[]
--> {5,6,5}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) SELECT 0 UNION ALL TABLE w UNION ALL TABLE w LIMIT 1"
--> array_agg:int4[]
--> {0}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) SELECT id + (SELECT max(id) FROM w) FROM w UNION ALL TABLE w"
--> array_agg:int4[]
--> {12,13,14,5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) TABLE w UNION ALL TABLE w LIMIT (SELECT min(id) FROM w)"
--> array_agg:int4[]
--> {5,6,7,5,6}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) TABLE w UNION ALL TABLE w ORDER BY 1 DESC LIMIT 3"
--> array_agg:int4[]
--> {7,7,6}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) , n AS NOT MATERIALIZED (TABLE w) TABLE n UNION ALL TABLE n"
--> array_agg:int4[]
--> {5,6,7,5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) , n AS NOT MATERIALIZED (TABLE w) SELECT id + (SELECT max(id) FROM n) FROM n UNION ALL TABLE w"
--> array_agg:int4[]
--> {12,13,14,5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (UPDATE t SET id = id + 4 RETURNING id) TABLE w UNION ALL TABLE w"
--> array_agg:int4[]
--> {5,6,7,5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (UPDATE t SET id = id + 4 RETURNING id) TABLE w UNION ALL TABLE w LIMIT 0"
--> array_agg:int4[]
--> NULL
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (UPDATE t SET id = id + 4 RETURNING id) TABLE w UNION ALL TABLE w LIMIT 3"
--> array_agg:int4[]
--> {5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (UPDATE t SET id = id + 4 RETURNING id) TABLE w UNION ALL TABLE w LIMIT 2 OFFSET 2"
--> array_agg:int4[]
--> {7,5}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (UPDATE t SET id = id + 4 RETURNING id) (TABLE w LIMIT 0) UNION ALL TABLE w"
--> array_agg:int4[]
--> {5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (UPDATE t SET id = id + 4 RETURNING id) (TABLE w LIMIT 1) UNION ALL TABLE w"
--> array_agg:int4[]
--> {5,5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (UPDATE t SET id = id + 4 RETURNING id) SELECT 0 FROM w UNION ALL TABLE w"
--> array_agg:int4[]
--> {0,0,0,5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (UPDATE t SET id = id + 4 RETURNING id) SELECT id FROM w WHERE id = 6 UNION ALL TABLE w"
--> array_agg:int4[]
--> {6,5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (UPDATE t SET id = id + 4 RETURNING id) SELECT id FROM w WHERE false UNION ALL TABLE w"
--> array_agg:int4[]
--> {5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (UPDATE t SET id = id + 4 RETURNING id) TABLE w UNION ALL SELECT 1 / (id - id) FROM t LIMIT 3"
--> array_agg:int4[]
--> {5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (UPDATE t SET id = id + 4 RETURNING id) (TABLE w UNION ALL SELECT 0 LIMIT 2) UNION ALL TABLE w LIMIT 1"
--> array_agg:int4[]
--> {5}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (UPDATE t SET id = id + 4 RETURNING id) (TABLE w UNION ALL SELECT 0 LIMIT 2) UNION ALL TABLE w LIMIT 3"
--> array_agg:int4[]
--> {5,6,5}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (UPDATE t SET id = id + 4 RETURNING id) SELECT 0 UNION ALL TABLE w UNION ALL TABLE w LIMIT 1"
--> array_agg:int4[]
--> {0}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (UPDATE t SET id = id + 4 RETURNING id) SELECT id + (SELECT max(id) FROM w) FROM w UNION ALL TABLE w"
--> array_agg:int4[]
--> {12,13,14,5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (UPDATE t SET id = id + 4 RETURNING id) TABLE w UNION ALL TABLE w LIMIT (SELECT min(id) FROM w)"
--> array_agg:int4[]
--> {5,6,7,5,6}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (UPDATE t SET id = id + 4 RETURNING id) TABLE w UNION ALL TABLE w ORDER BY 1 DESC LIMIT 3"
--> array_agg:int4[]
--> {7,7,6}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (UPDATE t SET id = id + 4 RETURNING id) , n AS NOT MATERIALIZED (TABLE w) TABLE n UNION ALL TABLE n"
--> array_agg:int4[]
--> {5,6,7,5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (UPDATE t SET id = id + 4 RETURNING id) , n AS NOT MATERIALIZED (TABLE w) SELECT id + (SELECT max(id) FROM n) FROM n UNION ALL TABLE w"
--> array_agg:int4[]
--> {12,13,14,5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t SELECT 5 UNION ALL (SELECT 6 LIMIT 1) UNION ALL SELECT 7 RETURNING id) TABLE w UNION ALL TABLE w"
--> array_agg:int4[]
--> {5,6,7,5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t SELECT 5 UNION ALL (SELECT 6 LIMIT 1) UNION ALL SELECT 7 RETURNING id) TABLE w UNION ALL TABLE w LIMIT 0"
--> array_agg:int4[]
--> NULL
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t SELECT 5 UNION ALL (SELECT 6 LIMIT 1) UNION ALL SELECT 7 RETURNING id) TABLE w UNION ALL TABLE w LIMIT 3"
--> array_agg:int4[]
--> {5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t SELECT 5 UNION ALL (SELECT 6 LIMIT 1) UNION ALL SELECT 7 RETURNING id) TABLE w UNION ALL TABLE w LIMIT 2 OFFSET 2"
--> array_agg:int4[]
--> {7,5}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t SELECT 5 UNION ALL (SELECT 6 LIMIT 1) UNION ALL SELECT 7 RETURNING id) (TABLE w LIMIT 0) UNION ALL TABLE w"
--> array_agg:int4[]
--> {5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t SELECT 5 UNION ALL (SELECT 6 LIMIT 1) UNION ALL SELECT 7 RETURNING id) (TABLE w LIMIT 1) UNION ALL TABLE w"
--> array_agg:int4[]
--> {5,5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t SELECT 5 UNION ALL (SELECT 6 LIMIT 1) UNION ALL SELECT 7 RETURNING id) SELECT 0 FROM w UNION ALL TABLE w"
--> array_agg:int4[]
--> {0,0,0,5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t SELECT 5 UNION ALL (SELECT 6 LIMIT 1) UNION ALL SELECT 7 RETURNING id) SELECT id FROM w WHERE id = 6 UNION ALL TABLE w"
--> array_agg:int4[]
--> {6,5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t SELECT 5 UNION ALL (SELECT 6 LIMIT 1) UNION ALL SELECT 7 RETURNING id) SELECT id FROM w WHERE false UNION ALL TABLE w"
--> array_agg:int4[]
--> {5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t SELECT 5 UNION ALL (SELECT 6 LIMIT 1) UNION ALL SELECT 7 RETURNING id) TABLE w UNION ALL SELECT 1 / (id - id) FROM t LIMIT 3"
--> array_agg:int4[]
--> {5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t SELECT 5 UNION ALL (SELECT 6 LIMIT 1) UNION ALL SELECT 7 RETURNING id) (TABLE w UNION ALL SELECT 0 LIMIT 2) UNION ALL TABLE w LIMIT 1"
--> array_agg:int4[]
--> {5}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t SELECT 5 UNION ALL (SELECT 6 LIMIT 1) UNION ALL SELECT 7 RETURNING id) (TABLE w UNION ALL SELECT 0 LIMIT 2) UNION ALL TABLE w LIMIT 3"
--> array_agg:int4[]
--> {5,6,5}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t SELECT 5 UNION ALL (SELECT 6 LIMIT 1) UNION ALL SELECT 7 RETURNING id) SELECT 0 UNION ALL TABLE w UNION ALL TABLE w LIMIT 1"
--> array_agg:int4[]
--> {0}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t SELECT 5 UNION ALL (SELECT 6 LIMIT 1) UNION ALL SELECT 7 RETURNING id) SELECT id + (SELECT max(id) FROM w) FROM w UNION ALL TABLE w"
--> array_agg:int4[]
--> {12,13,14,5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t SELECT 5 UNION ALL (SELECT 6 LIMIT 1) UNION ALL SELECT 7 RETURNING id) TABLE w UNION ALL TABLE w LIMIT (SELECT min(id) FROM w)"
--> array_agg:int4[]
--> {5,6,7,5,6}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t SELECT 5 UNION ALL (SELECT 6 LIMIT 1) UNION ALL SELECT 7 RETURNING id) TABLE w UNION ALL TABLE w ORDER BY 1 DESC LIMIT 3"
--> array_agg:int4[]
--> {7,7,6}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t SELECT 5 UNION ALL (SELECT 6 LIMIT 1) UNION ALL SELECT 7 RETURNING id) , n AS NOT MATERIALIZED (TABLE w) TABLE n UNION ALL TABLE n"
--> array_agg:int4[]
--> {5,6,7,5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t SELECT 5 UNION ALL (SELECT 6 LIMIT 1) UNION ALL SELECT 7 RETURNING id) , n AS NOT MATERIALIZED (TABLE w) SELECT id + (SELECT max(id) FROM n) FROM n UNION ALL TABLE w"
--> array_agg:int4[]
--> {12,13,14,5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (1), (6), (7) ON CONFLICT DO NOTHING RETURNING id) TABLE w UNION ALL TABLE w"
--> array_agg:int4[]
--> {5,6,7,5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (1), (6), (7) ON CONFLICT DO NOTHING RETURNING id) TABLE w UNION ALL TABLE w LIMIT 0"
--> array_agg:int4[]
--> NULL
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (1), (6), (7) ON CONFLICT DO NOTHING RETURNING id) TABLE w UNION ALL TABLE w LIMIT 3"
--> array_agg:int4[]
--> {5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (1), (6), (7) ON CONFLICT DO NOTHING RETURNING id) TABLE w UNION ALL TABLE w LIMIT 2 OFFSET 2"
--> array_agg:int4[]
--> {7,5}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (1), (6), (7) ON CONFLICT DO NOTHING RETURNING id) (TABLE w LIMIT 0) UNION ALL TABLE w"
--> array_agg:int4[]
--> {5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (1), (6), (7) ON CONFLICT DO NOTHING RETURNING id) (TABLE w LIMIT 1) UNION ALL TABLE w"
--> array_agg:int4[]
--> {5,5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (1), (6), (7) ON CONFLICT DO NOTHING RETURNING id) SELECT 0 FROM w UNION ALL TABLE w"
--> array_agg:int4[]
--> {0,0,0,5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (1), (6), (7) ON CONFLICT DO NOTHING RETURNING id) SELECT id FROM w WHERE id = 6 UNION ALL TABLE w"
--> array_agg:int4[]
--> {6,5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (1), (6), (7) ON CONFLICT DO NOTHING RETURNING id) SELECT id FROM w WHERE false UNION ALL TABLE w"
--> array_agg:int4[]
--> {5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (1), (6), (7) ON CONFLICT DO NOTHING RETURNING id) TABLE w UNION ALL SELECT 1 / (id - id) FROM t LIMIT 3"
--> array_agg:int4[]
--> {5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (1), (6), (7) ON CONFLICT DO NOTHING RETURNING id) (TABLE w UNION ALL SELECT 0 LIMIT 2) UNION ALL TABLE w LIMIT 1"
--> array_agg:int4[]
--> {5}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (1), (6), (7) ON CONFLICT DO NOTHING RETURNING id) (TABLE w UNION ALL SELECT 0 LIMIT 2) UNION ALL TABLE w LIMIT 3"
--> array_agg:int4[]
--> {5,6,5}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (1), (6), (7) ON CONFLICT DO NOTHING RETURNING id) SELECT 0 UNION ALL TABLE w UNION ALL TABLE w LIMIT 1"
--> array_agg:int4[]
--> {0}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (1), (6), (7) ON CONFLICT DO NOTHING RETURNING id) SELECT id + (SELECT max(id) FROM w) FROM w UNION ALL TABLE w"
--> array_agg:int4[]
--> {12,13,14,5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (1), (6), (7) ON CONFLICT DO NOTHING RETURNING id) TABLE w UNION ALL TABLE w LIMIT (SELECT min(id) FROM w)"
--> array_agg:int4[]
--> {5,6,7,5,6}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (1), (6), (7) ON CONFLICT DO NOTHING RETURNING id) TABLE w UNION ALL TABLE w ORDER BY 1 DESC LIMIT 3"
--> array_agg:int4[]
--> {7,7,6}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (1), (6), (7) ON CONFLICT DO NOTHING RETURNING id) , n AS NOT MATERIALIZED (TABLE w) TABLE n UNION ALL TABLE n"
--> array_agg:int4[]
--> {5,6,7,5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (1), (6), (7) ON CONFLICT DO NOTHING RETURNING id) , n AS NOT MATERIALIZED (TABLE w) SELECT id + (SELECT max(id) FROM n) FROM n UNION ALL TABLE w"
--> array_agg:int4[]
--> {12,13,14,5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id), x AS (INSERT INTO t (SELECT id + 10 FROM w UNION ALL SELECT 0 LIMIT 2) UNION ALL SELECT 20 RETURNING id) TABLE x UNION ALL TABLE x LIMIT 1"
--> array_agg:int4[]
--> {15}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7,15,16,20}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id), x AS (INSERT INTO t (SELECT id + 10 FROM w UNION ALL SELECT 0 LIMIT 2) UNION ALL SELECT 20 RETURNING id) TABLE w UNION ALL TABLE x LIMIT 4"
--> array_agg:int4[]
--> {5,6,7,15}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7,15,16,20}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (1), (7) RETURNING id) TABLE w UNION ALL TABLE w"
--> array_agg:int4[]
--> {5,6,23505}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> NULL
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (1), (7) RETURNING id) TABLE w UNION ALL TABLE w LIMIT 1"
--> array_agg:int4[]
--> {5,23505}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> NULL
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (1), (7) RETURNING id) SELECT 0 UNION ALL TABLE w UNION ALL SELECT 9 LIMIT 9"
--> array_agg:int4[]
--> {0,5,6,23505}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> NULL
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (NULL) RETURNING id) TABLE w UNION ALL TABLE w"
--> array_agg:int4[]
--> {5,6,23502}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> NULL
ROLLBACK;
--> ROLLBACK

=== a_caught_write_keeps_the_rows_that_it_had_returned
-- Fixed (S2): A `RETURN QUERY` of a write whose error is caught returns none of its rows. PostgreSQL keeps those that came before the failure.
CREATE TABLE t (id int PRIMARY KEY, n int UNIQUE CHECK (n > 0), parent int REFERENCES t, late int UNIQUE DEFERRABLE,
                              span int4range, EXCLUDE USING gist (span WITH &&));
--> CREATE TABLE
CREATE INDEX ON t ((1 / (n - 99)));
--> CREATE INDEX
INSERT INTO t VALUES (5, 5, NULL), (50, 50, 5);
--> INSERT 0 2
CREATE TABLE parts (id int PRIMARY KEY) PARTITION BY RANGE (id);
--> CREATE TABLE
CREATE TABLE low PARTITION OF parts FOR VALUES FROM (0) TO (10);
--> CREATE TABLE
CREATE TABLE high PARTITION OF parts FOR VALUES FROM (10) TO (20);
--> CREATE TABLE
CREATE FUNCTION caught(command text) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
                  RETURN QUERY EXECUTE command || ' RETURNING id';
              EXCEPTION WHEN integrity_constraint_violation OR division_by_zero THEN RETURN NEXT -1; END $$;
--> CREATE FUNCTION
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "INSERT INTO t (id) VALUES (5)"
--> array_agg:int4[]
--> {-1}
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "INSERT INTO t (id) VALUES (1), (2), (1), (3)"
--> array_agg:int4[]
--> {1,2,-1}
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "INSERT INTO t (id) SELECT n FROM generate_series(3, 7) n ORDER BY n DESC"
--> array_agg:int4[]
--> {7,6,-1}
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "INSERT INTO t (id, n) VALUES (1, 1), (2, -1), (3, 3)"
--> array_agg:int4[]
--> {1,-1}
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "INSERT INTO t (id, n) VALUES (1, 1), (2, 99), (3, 3)"
--> array_agg:int4[]
--> {1,-1}
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "INSERT INTO t (id, parent) VALUES (1, 77), (2, 5)"
--> array_agg:int4[]
--> {1,2,-1}
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "INSERT INTO t (id, late) VALUES (1, 1), (2, 1), (3, 3)"
--> array_agg:int4[]
--> {1,2,3,-1}
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "INSERT INTO t (id, span) VALUES (1, '[1,3)'), (2, '[4,6)'), (3, '[2,4)'), (4, '[8,9)')"
--> array_agg:int4[]
--> {1,2,-1}
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "INSERT INTO t (id, n) VALUES (5, 9), (1, 1), (2, 5), (3, 3) ON CONFLICT (id) DO NOTHING"
--> array_agg:int4[]
--> {1,-1}
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "INSERT INTO t (id, n) VALUES (5, 9), (1, -1) ON CONFLICT (id) DO UPDATE SET n = 8"
--> array_agg:int4[]
--> {5,-1}
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "UPDATE t SET n = 7"
--> array_agg:int4[]
--> {5,-1}
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "DELETE FROM t WHERE id = 5"
--> array_agg:int4[]
--> {5,-1}
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "INSERT INTO parts VALUES (1), (11), (2), (11), (3)"
--> array_agg:int4[]
--> {1,11,2,-1}
SELECT array_agg(n ORDER BY id) FROM t;
--> array_agg:int4[]
--> {5,50}

=== a_caught_write_returns_no_row_from_its_duplicate_on
-- Fixed (S2): A caught `RETURN QUERY INSERT` returns a row that broke the primary key, and those after it, if a later row fails too. One in `WITH` returns none of its earlier rows.
CREATE TABLE t (id int PRIMARY KEY);
--> CREATE TABLE
INSERT INTO t VALUES (1);
--> INSERT 0 1
CREATE FUNCTION caught(command text) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
                  RETURN QUERY EXECUTE command;
              EXCEPTION WHEN integrity_constraint_violation THEN RETURN NEXT -1; END $$;
--> CREATE FUNCTION
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "INSERT INTO t VALUES (5), (1), (6), (NULL) RETURNING id"
--> array_agg:int4[]
--> {5,-1}
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH added AS (INSERT INTO t VALUES (5), (1), (6) RETURNING id) TABLE added"
--> array_agg:int4[]
--> {5,-1}

=== a_caught_write_under_a_limit_runs_to_its_end
-- Fixed (S2): A caught write under a `LIMIT` or a `UNION ALL` returns no row.
CREATE TABLE t (id int PRIMARY KEY, n int);
--> CREATE TABLE
CREATE TABLE u (i int);
--> CREATE TABLE
CREATE TABLE pairs (x int, y int, n int, UNIQUE (x, y));
--> CREATE TABLE
INSERT INTO t VALUES (1), (2), (3);
--> INSERT 0 3
CREATE FUNCTION caught(command text) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
                  RETURN QUERY EXECUTE command;
              EXCEPTION WHEN integrity_constraint_violation THEN RETURN NEXT SQLSTATE::int; END $$;
--> CREATE FUNCTION
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($w$WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) TABLE w LIMIT 0$w$) id;
--> array_agg:int4[]
--> NULL
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($w$WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) TABLE w LIMIT 1$w$) id;
--> array_agg:int4[]
--> {5}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($w$WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) TABLE w LIMIT 3$w$) id;
--> array_agg:int4[]
--> {5,6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($w$WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) TABLE w OFFSET 1$w$) id;
--> array_agg:int4[]
--> {6,7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($w$WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) SELECT id + 1 FROM (TABLE w LIMIT 2) x WHERE id > 0 LIMIT 1$w$) id;
--> array_agg:int4[]
--> {6}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($w$WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) SELECT id FROM (TABLE w LIMIT 1) x LIMIT 1$w$) id;
--> array_agg:int4[]
--> {5}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($w$WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) (TABLE w LIMIT 1) UNION ALL SELECT max(id) FROM t$w$) id;
--> array_agg:int4[]
--> {5,3}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($w$WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) TABLE w UNION ALL SELECT 0 LIMIT 1$w$) id;
--> array_agg:int4[]
--> {5}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($w$WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) TABLE w ORDER BY id DESC LIMIT 1$w$) id;
--> array_agg:int4[]
--> {7}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($w$WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) INSERT INTO t SELECT id + 10 FROM w LIMIT 1 RETURNING id$w$) id;
--> array_agg:int4[]
--> {15}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7,15}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($w$WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id), x AS (INSERT INTO t SELECT id + 10 FROM w LIMIT 2 RETURNING id) TABLE x LIMIT 1$w$) id;
--> array_agg:int4[]
--> {15}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7,15,16}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($w$WITH w AS (UPDATE t SET id = id + 4 RETURNING id) TABLE w LIMIT 1$w$) id;
--> array_agg:int4[]
--> {5}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($w$WITH w AS (INSERT INTO t VALUES (5), (6), (1), (7) RETURNING id) TABLE w LIMIT 0$w$) id;
--> array_agg:int4[]
--> {23505}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> NULL
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($w$WITH w AS (INSERT INTO t VALUES (5), (6), (1), (7) RETURNING id) TABLE w LIMIT 1$w$) id;
--> array_agg:int4[]
--> {5,23505}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> NULL
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($w$WITH w AS (INSERT INTO t VALUES (5), (6), (1), (7) RETURNING id) TABLE w LIMIT 9 OFFSET 1$w$) id;
--> array_agg:int4[]
--> {6,23505}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> NULL
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($w$WITH w AS (INSERT INTO t VALUES (5), (6), (1), (7) RETURNING id) SELECT 0 UNION ALL TABLE w UNION ALL SELECT 9$w$) id;
--> array_agg:int4[]
--> {0,5,6,23505}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> NULL
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($w$WITH w AS (INSERT INTO t VALUES (5), (6), (NULL) RETURNING id) TABLE w LIMIT 1$w$) id;
--> array_agg:int4[]
--> {5,23502}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> NULL
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT array_agg(id) FROM caught($w$UPDATE t SET id = CASE WHEN id < 3 THEN id - 1 END RETURNING id$w$) id;
--> array_agg:int4[]
--> {0,1,23502}
SELECT array_agg(id ORDER BY id) FROM t WHERE id > 3;
--> array_agg:int4[]
--> NULL
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DECLARE c CURSOR FOR SELECT i FROM u LEFT JOIN t ON id = i;
--> DECLARE CURSOR
CREATE INDEX ON t (n);
--> CREATE INDEX
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DECLARE c CURSOR FOR SELECT i FROM generate_series(1, 2) i LEFT JOIN t ON id = i;
--> DECLARE CURSOR
CREATE INDEX ON t (n);
--> CREATE INDEX
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DECLARE c CURSOR FOR SELECT i FROM (TABLE u LIMIT 1) u LEFT JOIN t ON id = i;
--> DECLARE CURSOR
CREATE INDEX ON t (n);
--> CREATE INDEX
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DECLARE c CURSOR FOR SELECT i FROM u LEFT JOIN t ON id = 1;
--> DECLARE CURSOR
CREATE INDEX ON t (n);
--> CREATE INDEX
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DECLARE c CURSOR FOR SELECT i FROM generate_series(1, 2) i LEFT JOIN t ON id = 1;
--> DECLARE CURSOR
CREATE INDEX ON t (n);
--> CREATE INDEX
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DECLARE c CURSOR FOR SELECT i FROM (TABLE u LIMIT 1) u LEFT JOIN t ON id = 1;
--> DECLARE CURSOR
CREATE INDEX ON t (n);
--> CREATE INDEX
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DECLARE c CURSOR FOR SELECT i FROM u LEFT JOIN t ON id = i AND n = i;
--> DECLARE CURSOR
CREATE INDEX ON t (n);
--> CREATE INDEX
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DECLARE c CURSOR FOR SELECT i FROM generate_series(1, 2) i LEFT JOIN t ON id = i AND n = i;
--> DECLARE CURSOR
CREATE INDEX ON t (n);
--> CREATE INDEX
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DECLARE c CURSOR FOR SELECT i FROM (TABLE u LIMIT 1) u LEFT JOIN t ON id = i AND n = i;
--> DECLARE CURSOR
CREATE INDEX ON t (n);
--> CREATE INDEX
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DECLARE c CURSOR FOR SELECT i FROM u LEFT JOIN t ON false;
--> DECLARE CURSOR
CREATE INDEX ON t (n);
--> CREATE INDEX
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DECLARE c CURSOR FOR SELECT i FROM generate_series(1, 2) i LEFT JOIN t ON false;
--> DECLARE CURSOR
CREATE INDEX ON t (n);
--> CREATE INDEX
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DECLARE c CURSOR FOR SELECT i FROM (TABLE u LIMIT 1) u LEFT JOIN t ON false;
--> DECLARE CURSOR
CREATE INDEX ON t (n);
--> CREATE INDEX
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DECLARE c CURSOR FOR SELECT i FROM u LEFT JOIN pairs ON x = i AND y = 1;
--> DECLARE CURSOR
CREATE INDEX ON pairs (n);
--> CREATE INDEX
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DECLARE c CURSOR FOR SELECT i FROM generate_series(1, 2) i LEFT JOIN pairs ON x = i AND y = 1;
--> DECLARE CURSOR
CREATE INDEX ON pairs (n);
--> CREATE INDEX
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DECLARE c CURSOR FOR SELECT i FROM (TABLE u LIMIT 1) u LEFT JOIN pairs ON x = i AND y = 1;
--> DECLARE CURSOR
CREATE INDEX ON pairs (n);
--> CREATE INDEX
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DECLARE c CURSOR FOR SELECT i FROM u LEFT JOIN pairs ON (x, y) = (i, i);
--> DECLARE CURSOR
CREATE INDEX ON pairs (n);
--> CREATE INDEX
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DECLARE c CURSOR FOR SELECT i FROM generate_series(1, 2) i LEFT JOIN pairs ON (x, y) = (i, i);
--> DECLARE CURSOR
CREATE INDEX ON pairs (n);
--> CREATE INDEX
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
DECLARE c CURSOR FOR SELECT i FROM (TABLE u LIMIT 1) u LEFT JOIN pairs ON (x, y) = (i, i);
--> DECLARE CURSOR
CREATE INDEX ON pairs (n);
--> CREATE INDEX
ROLLBACK;
--> ROLLBACK

=== a_caught_write_with_overlapping_readers_returns_its_earlier_rows
-- Fixed (S2): A caught `RETURN QUERY` returns too few of the undone rows of a failed write in `WITH`, if one of its several readers aggregates them or stops early.
CREATE TABLE t (id int PRIMARY KEY);
--> CREATE TABLE
INSERT INTO t VALUES (1);
--> INSERT 0 1
CREATE FUNCTION caught(command text) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
                  RETURN QUERY EXECUTE command;
              EXCEPTION WHEN unique_violation THEN RETURN NEXT -1; END $$;
--> CREATE FUNCTION
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (1) RETURNING id) TABLE w UNION ALL SELECT max(id) FROM w"
--> array_agg:int4[]
--> {5,-1}
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (1) RETURNING id) (TABLE w LIMIT 1) UNION ALL TABLE w"
--> array_agg:int4[]
--> {5,5,-1}

=== a_caught_write_with_several_readers_returns_its_earlier_rows
-- Fixed (S2): A caught `RETURN QUERY` returns no row of a failed write in `WITH` that is read twice, or through a `UNION ALL` under a `LIMIT`. PostgreSQL returns the undone rows before the error.
CREATE TABLE t (id int PRIMARY KEY);
--> CREATE TABLE
INSERT INTO t VALUES (1);
--> INSERT 0 1
CREATE FUNCTION caught(command text) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
                  RETURN QUERY EXECUTE command;
              EXCEPTION WHEN unique_violation THEN RETURN NEXT -1; END $$;
--> CREATE FUNCTION
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (1) RETURNING id) TABLE w UNION ALL TABLE w"
--> array_agg:int4[]
--> {5,-1}
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (1) RETURNING id) TABLE w UNION ALL SELECT 0 LIMIT 9"
--> array_agg:int4[]
--> {5,-1}

=== a_write_under_a_limit_ends_after_the_rest_of_its_query
-- Fixed (S2): A write in `WITH` that is read under a `LIMIT` ends before the rest of its query, which sees too many of its rows, or is not returned before a caught error.
CREATE TABLE t (id int PRIMARY KEY);
--> CREATE TABLE
INSERT INTO t VALUES (1);
--> INSERT 0 1
CREATE FUNCTION total() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM t); END $$;
--> CREATE FUNCTION
CREATE FUNCTION caught(command text) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
                  RETURN QUERY EXECUTE command;
              EXCEPTION WHEN unique_violation THEN RETURN NEXT -1; END $$;
--> CREATE FUNCTION
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (1) RETURNING id) (TABLE w LIMIT 1) UNION ALL SELECT 9"
--> array_agg:int4[]
--> {5,9,-1}
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (1) RETURNING id) SELECT (TABLE w LIMIT 1)"
--> array_agg:int4[]
--> {5,-1}
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6) RETURNING id) (TABLE w LIMIT 1) UNION ALL SELECT total()"
--> array_agg:int4[]
--> {5,2}

=== any_reader_resumes_a_write
-- Fixed (S2): A write in `WITH` runs whole for a reader that wants few of its rows, so a volatile function of the same query sees them all.
CREATE TABLE t (id int PRIMARY KEY);
--> CREATE TABLE
CREATE TABLE copies (id int);
--> CREATE TABLE
CREATE FUNCTION total() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM t); END $$;
--> CREATE FUNCTION
CREATE FUNCTION every(command text) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY EXECUTE command; END $$;
--> CREATE FUNCTION
CREATE FUNCTION first(command text) RETURNS int LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN EXECUTE command INTO n; RETURN n; END $$;
--> CREATE FUNCTION
CREATE FUNCTION first_in_sql() RETURNS int LANGUAGE sql AS $$ WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id)  SELECT id * 10 + total() FROM w $$;
--> CREATE FUNCTION
BEGIN;
--> BEGIN
\ordered WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) SELECT total() FROM w LIMIT 2;
--> total:int4
--> 1
--> 2
SELECT array_agg(id ORDER BY id) FROM t;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
\ordered SELECT * FROM every($1);
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) SELECT total() FROM w LIMIT 2"
--> every:int4
--> 1
--> 2
SELECT array_agg(id ORDER BY id) FROM t;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT first($1);
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) SELECT total() FROM w LIMIT 2"
--> first:int4
--> 1
SELECT array_agg(id ORDER BY id) FROM t;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) SELECT sum(total())::int FROM w;
--> sum:int4
--> 6
SELECT array_agg(id ORDER BY id) FROM t;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT * FROM every($1);
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) SELECT sum(total())::int FROM w"
--> every:int4
--> 6
SELECT array_agg(id ORDER BY id) FROM t;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT first($1);
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) SELECT sum(total())::int FROM w"
--> first:int4
--> 6
SELECT array_agg(id ORDER BY id) FROM t;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) SELECT (TABLE w LIMIT 1) * 10 + total();
--> ?column?:int4
--> 51
SELECT array_agg(id ORDER BY id) FROM t;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT * FROM every($1);
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) SELECT (TABLE w LIMIT 1) * 10 + total()"
--> every:int4
--> 51
SELECT array_agg(id ORDER BY id) FROM t;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT first($1);
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) SELECT (TABLE w LIMIT 1) * 10 + total()"
--> first:int4
--> 51
SELECT array_agg(id ORDER BY id) FROM t;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) SELECT CASE WHEN EXISTS (TABLE w) THEN total() END;
--> case:int4
--> 1
SELECT array_agg(id ORDER BY id) FROM t;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT * FROM every($1);
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) SELECT CASE WHEN EXISTS (TABLE w) THEN total() END"
--> every:int4
--> 1
SELECT array_agg(id ORDER BY id) FROM t;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT first($1);
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) SELECT CASE WHEN EXISTS (TABLE w) THEN total() END"
--> first:int4
--> 1
SELECT array_agg(id ORDER BY id) FROM t;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
\ordered WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) (TABLE w LIMIT 1) UNION ALL SELECT total() UNION ALL (TABLE w LIMIT 2) UNION ALL SELECT total();
--> id:int4
--> 5
--> 1
--> 5
--> 6
--> 2
SELECT array_agg(id ORDER BY id) FROM t;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
\ordered SELECT * FROM every($1);
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) (TABLE w LIMIT 1) UNION ALL SELECT total() UNION ALL (TABLE w LIMIT 2) UNION ALL SELECT total()"
--> every:int4
--> 5
--> 1
--> 5
--> 6
--> 2
SELECT array_agg(id ORDER BY id) FROM t;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT first($1);
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) (TABLE w LIMIT 1) UNION ALL SELECT total() UNION ALL (TABLE w LIMIT 2) UNION ALL SELECT total()"
--> first:int4
--> 5
SELECT array_agg(id ORDER BY id) FROM t;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
\ordered WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) (TABLE w LIMIT 1) UNION ALL SELECT count(*)::int FROM w JOIN w again USING (id) UNION ALL SELECT total();
--> id:int4
--> 5
--> 3
--> 3
SELECT array_agg(id ORDER BY id) FROM t;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
\ordered SELECT * FROM every($1);
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) (TABLE w LIMIT 1) UNION ALL SELECT count(*)::int FROM w JOIN w again USING (id) UNION ALL SELECT total()"
--> every:int4
--> 5
--> 3
--> 3
SELECT array_agg(id ORDER BY id) FROM t;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT first($1);
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) (TABLE w LIMIT 1) UNION ALL SELECT count(*)::int FROM w JOIN w again USING (id) UNION ALL SELECT total()"
--> first:int4
--> 5
SELECT array_agg(id ORDER BY id) FROM t;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
\ordered WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) INSERT INTO copies SELECT total() FROM w LIMIT 2 RETURNING id;
--> id:int4
--> 1
--> 2
SELECT array_agg(id ORDER BY id) FROM t;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
\ordered SELECT * FROM every($1);
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) INSERT INTO copies SELECT total() FROM w LIMIT 2 RETURNING id"
--> every:int4
--> 1
--> 2
SELECT array_agg(id ORDER BY id) FROM t;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT first($1);
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) INSERT INTO copies SELECT total() FROM w LIMIT 2 RETURNING id"
--> first:int4
--> 1
SELECT array_agg(id ORDER BY id) FROM t;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
\ordered WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) , x AS (INSERT INTO copies SELECT total() FROM w RETURNING id) (TABLE x LIMIT 1) UNION ALL (TABLE w LIMIT 2) UNION ALL TABLE x;
--> id:int4
--> 1
--> 5
--> 6
--> 1
--> 2
--> 3
SELECT array_agg(id ORDER BY id) FROM t;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
\ordered SELECT * FROM every($1);
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) , x AS (INSERT INTO copies SELECT total() FROM w RETURNING id) (TABLE x LIMIT 1) UNION ALL (TABLE w LIMIT 2) UNION ALL TABLE x"
--> every:int4
--> 1
--> 5
--> 6
--> 1
--> 2
--> 3
SELECT array_agg(id ORDER BY id) FROM t;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT first($1);
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (6), (7) RETURNING id) , x AS (INSERT INTO copies SELECT total() FROM w RETURNING id) (TABLE x LIMIT 1) UNION ALL (TABLE w LIMIT 2) UNION ALL TABLE x"
--> first:int4
--> 1
SELECT array_agg(id ORDER BY id) FROM t;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SELECT first_in_sql();
--> first_in_sql:int4
--> 51
SELECT array_agg(id ORDER BY id) FROM t;
--> array_agg:int4[]
--> {5,6,7}
ROLLBACK;
--> ROLLBACK

=== each_write_of_a_with_ends_with_its_own_statement_triggers
-- Fixed (S5): in a statement with several writes, all AFTER triggers for rows fire before any for the statement. PostgreSQL fires both kinds for one write before it turns to the next. Each fires as often as there.
CREATE TABLE log (id serial, entry text);
--> CREATE TABLE
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO log (entry) VALUES (TG_TABLE_NAME || ' ' || TG_LEVEL); RETURN NULL; END$$;
--> CREATE FUNCTION
CREATE TABLE seats (id int);
--> CREATE TABLE
CREATE TRIGGER each_row AFTER INSERT ON seats FOR EACH row EXECUTE FUNCTION note();
--> CREATE TRIGGER
CREATE TRIGGER each_statement AFTER INSERT ON seats FOR EACH statement EXECUTE FUNCTION note();
--> CREATE TRIGGER
CREATE TABLE fans (id int);
--> CREATE TABLE
CREATE TRIGGER each_row AFTER INSERT ON fans FOR EACH row EXECUTE FUNCTION note();
--> CREATE TRIGGER
CREATE TRIGGER each_statement AFTER INSERT ON fans FOR EACH statement EXECUTE FUNCTION note();
--> CREATE TRIGGER
WITH x AS (INSERT INTO seats VALUES (1)) INSERT INTO fans VALUES (1);
--> INSERT 0 1
SELECT string_agg(entry, ', ' ORDER BY id) FROM log;
--> string_agg:text
--> fans ROW, fans STATEMENT, seats ROW, seats STATEMENT

=== the_rarest_caught_writes_and_cursors_go_as_in_postgresql
-- Fixed (S2): A caught update with two bad rows reports the later one, and some cursors let their table be indexed.
CREATE TABLE t (id int PRIMARY KEY, n int);
--> CREATE TABLE
CREATE TABLE u (i int);
--> CREATE TABLE
INSERT INTO t VALUES (1), (2), (3);
--> INSERT 0 3
CREATE FUNCTION caught(command text) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
                  RETURN QUERY EXECUTE command;
              EXCEPTION WHEN integrity_constraint_violation THEN RETURN NEXT SQLSTATE::int; END $$;
--> CREATE FUNCTION
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "WITH w AS (INSERT INTO t VALUES (5), (1) RETURNING id) TABLE w LIMIT 9"
--> array_agg:int4[]
--> {5,23505}
SELECT array_agg(id) FROM caught($1) id;
<-- $1 "UPDATE t SET id = CASE id WHEN 1 THEN 3 END WHERE id < 3 RETURNING id"
--> array_agg:int4[]
--> {23505}
BEGIN; DECLARE c CURSOR FOR SELECT i FROM u LEFT JOIN t ON n = i; CREATE INDEX ON t (n); SELECT 1;
--> ERROR 55006

=== the_unread_writes_of_a_with_come_last_first
-- Fixed (S5): the writes of a WITH that nobody reads come in the order written, so they draw other numbers than in PostgreSQL.
CREATE SEQUENCE numbers;
--> CREATE SEQUENCE
CREATE TABLE log (part text, n bigint);
--> CREATE TABLE
CREATE TABLE seats (id int PRIMARY KEY);
--> CREATE TABLE
INSERT INTO seats VALUES (1);
--> INSERT 0 1
DELETE FROM log;
--> DELETE 0
WITH x AS (INSERT INTO log SELECT 'x', nextval('numbers') FROM seats), y AS (INSERT INTO log SELECT 'y', nextval('numbers') FROM seats) SELECT 1;
--> ?column?:int4
--> 1
SELECT string_agg(part, '' ORDER BY n) FROM log;
--> string_agg:text
--> yx

=== the_writes_of_a_with_come_in_postgresqls_order
-- Fixed (S5): a write in a WITH whose rows are read does not take turns with its reader, so the two draw other numbers than in PostgreSQL. And a statement may insert a key that its WITH deletes, where PostgreSQL fails with 23505.
CREATE SEQUENCE numbers;
--> CREATE SEQUENCE
CREATE TABLE log (part text, n bigint);
--> CREATE TABLE
CREATE TABLE seats (id int PRIMARY KEY);
--> CREATE TABLE
INSERT INTO seats VALUES (1);
--> INSERT 0 1
DELETE FROM log;
--> DELETE 0
WITH x AS (INSERT INTO log SELECT 'x', nextval('numbers') FROM generate_series(1, 2) RETURNING n) INSERT INTO log SELECT 'y', nextval('numbers') FROM x;
--> INSERT 0 2
SELECT string_agg(part, '' ORDER BY n) FROM log;
--> string_agg:text
--> xyxy
WITH x AS (DELETE FROM seats) INSERT INTO seats VALUES (1);
--> ERROR 23505
