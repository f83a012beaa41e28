=== a_caught_exception_frees_its_locks_in_a_second_run
-- Fixed (S2): if a routine has had to wait and is run again, a caught exception does not free the rows that its block had locked before the wait.
[b] \connect
[a] CREATE TABLE jobs (id int PRIMARY KEY, n int);
--> CREATE TABLE
[a] INSERT INTO jobs VALUES (1, 0), (2, 0);
--> INSERT 0 2
[a] BEGIN;
--> BEGIN
[b] BEGIN;
--> BEGIN
[b] UPDATE jobs SET n = 1 WHERE id = 2;
--> UPDATE 1
[a] DO $$ BEGIN
        PERFORM FROM jobs WHERE id = 1 FOR UPDATE; PERFORM FROM jobs WHERE id = 2 FOR UPDATE; RAISE 'no';
    EXCEPTION WHEN raise_exception THEN END $$;
--> waits
[other] SELECT id FROM jobs WHERE id = 1 FOR UPDATE SKIP LOCKED;
--> id:int4
[b] COMMIT;
--> COMMIT
[a] ...
--> DO
[b] SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED;
--> id:int4
--> 1
--> 2

=== a_changed_row_is_tested_again_only_as_far_as_in_postgresql
-- Fixed (S2): under PostgreSQL's READ COMMITTED, a statement that has waited may take other rows or values than there: with `NOT EXISTS`, `IN`, `FOR KEY SHARE`, a volatile function, or a `MERGE` beside an insert.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE SEQUENCE calls;
--> CREATE SEQUENCE
[a] DROP TABLE IF EXISTS t, u;
--> DROP TABLE
[a] CREATE TABLE t (id int PRIMARY KEY, n int);
--> CREATE TABLE
[a] CREATE TABLE u (n int);
--> CREATE TABLE
[a] INSERT INTO t VALUES (1, 1);
--> INSERT 0 1
[a] INSERT INTO u VALUES (2);
--> INSERT 0 1
[a] BEGIN;
--> BEGIN
[a] UPDATE t SET n = 2;
--> UPDATE 1
[b] BEGIN;
--> BEGIN
[b] UPDATE t SET n = n + 10 WHERE NOT EXISTS (SELECT FROM u WHERE u.n = t.n) RETURNING n;
--> waits
[a] SELECT;
-->
-->
[a] COMMIT;
--> COMMIT
[b] ...
--> n:int4
--> 12
[b] ROLLBACK;
--> ROLLBACK
[a] DROP TABLE IF EXISTS t, u;
--> DROP TABLE
[a] CREATE TABLE t (id int PRIMARY KEY, n int);
--> CREATE TABLE
[a] CREATE TABLE u (n int);
--> CREATE TABLE
[a] INSERT INTO t VALUES (1, 1);
--> INSERT 0 1
[a] INSERT INTO u VALUES (1), (2);
--> INSERT 0 2
[a] BEGIN;
--> BEGIN
[a] UPDATE t SET n = 2;
--> UPDATE 1
[b] BEGIN;
--> BEGIN
[b] UPDATE t SET n = n + 10 WHERE n IN (SELECT n FROM u) RETURNING n;
--> waits
[a] SELECT;
-->
-->
[a] COMMIT;
--> COMMIT
[b] ...
--> n:int4
[b] ROLLBACK;
--> ROLLBACK
[a] DROP TABLE IF EXISTS t, u;
--> DROP TABLE
[a] CREATE TABLE t (id int PRIMARY KEY, n int);
--> CREATE TABLE
[a] CREATE TABLE u (n int);
--> CREATE TABLE
[a] INSERT INTO t VALUES (1, 1);
--> INSERT 0 1
[a] INSERT INTO u VALUES (2);
--> INSERT 0 1
[a] BEGIN;
--> BEGIN
[a] SELECT FROM u FOR UPDATE;
-->
-->
[b] BEGIN;
--> BEGIN
[b] SELECT t.n FROM t, u FOR KEY SHARE;
--> waits
[a] UPDATE t SET n = 2;
--> UPDATE 1
[a] COMMIT;
--> COMMIT
[b] ...
--> n:int4
--> 1
[b] ROLLBACK;
--> ROLLBACK
[a] DROP TABLE IF EXISTS t, u;
--> DROP TABLE
[a] CREATE TABLE t (id int PRIMARY KEY, n int);
--> CREATE TABLE
[a] CREATE TABLE u (n int);
--> CREATE TABLE
[a] INSERT INTO t VALUES (1, 1);
--> INSERT 0 1
[a] INSERT INTO u VALUES (2);
--> INSERT 0 1
[a] BEGIN;
--> BEGIN
[a] UPDATE t SET n = 2;
--> UPDATE 1
[b] BEGIN;
--> BEGIN
[b] UPDATE t SET n = nextval('calls') RETURNING n;
--> waits
[a] SELECT;
-->
-->
[a] COMMIT;
--> COMMIT
[b] ...
--> n:int4
--> 2
[b] ROLLBACK;
--> ROLLBACK
[a] DROP TABLE IF EXISTS t, u;
--> DROP TABLE
[a] CREATE TABLE t (id int PRIMARY KEY, n int);
--> CREATE TABLE
[a] CREATE TABLE u (n int);
--> CREATE TABLE
[a] INSERT INTO t VALUES (1, 1);
--> INSERT 0 1
[a] INSERT INTO u VALUES (2);
--> INSERT 0 1
[a] BEGIN;
--> BEGIN
[a] INSERT INTO t VALUES (2, 2);
--> INSERT 0 1
[b] BEGIN;
--> BEGIN
[b] MERGE INTO t USING (VALUES (2)) v (id) ON t.id = v.id WHEN MATCHED THEN UPDATE SET n = 9 WHEN NOT MATCHED THEN INSERT VALUES (2, 7);
--> waits
[a] SELECT;
-->
-->
[a] COMMIT;
--> COMMIT
[b] ...
--> ERROR 23505
[b] ROLLBACK;
--> ROLLBACK

=== a_lone_counter_spares_a_row_that_came_back_and_no_other
-- Fixed (S2): at READ COMMITTED, a lone update of a counter changes a row that was deleted and inserted again while it waited, also beside one that was updated.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE carts (id int PRIMARY KEY, n int, note text);
--> CREATE TABLE
[a] INSERT INTO carts VALUES (1, 0), (2, 0);
--> INSERT 0 2
[a] BEGIN; UPDATE carts SET n = 5, note = 'seen' WHERE id = 1;
--> BEGIN
--> UPDATE 1
[a] DELETE FROM carts WHERE id = 2; INSERT INTO carts VALUES (2, 0);
--> DELETE 1
--> INSERT 0 1
[b] UPDATE carts SET n = n + 1 WHERE id IN (1, 2);
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 1
[a] SELECT n FROM carts ORDER BY id;
--> n:int4
--> 6
--> 0

=== a_lone_update_of_a_counter_keeps_read_committed
-- Fixed (S2): at PostgreSQL's READ COMMITTED, the trigger of a lone counter update takes FOR UPDATE and then misses the last holder's commit.
[b] \connect
[a] CREATE TABLE carts (id int PRIMARY KEY);
--> CREATE TABLE
[a] CREATE TABLE items (cart int REFERENCES carts);
--> CREATE TABLE
[a] CREATE TABLE totals (items bigint);
--> CREATE TABLE
[a] CREATE TABLE rounds (id int PRIMARY KEY, n int);
--> CREATE TABLE
[a] INSERT INTO carts VALUES (1);
--> INSERT 0 1
[a] INSERT INTO rounds VALUES (1, 0);
--> INSERT 0 1
[a] CREATE FUNCTION settle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            PERFORM FROM carts WHERE id = 1 FOR UPDATE;
            INSERT INTO totals SELECT count(*) FROM items WHERE cart = 1;
            RETURN NULL;
        END $$;
--> CREATE FUNCTION
[a] CREATE TRIGGER settle AFTER UPDATE ON rounds FOR EACH STATEMENT EXECUTE FUNCTION settle();
--> CREATE TRIGGER
[a] BEGIN;
--> BEGIN
[a] INSERT INTO items VALUES (1);
--> INSERT 0 1
[b] UPDATE rounds SET n = n + 1 WHERE id = 1;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 1
[a] SELECT items FROM totals;
--> items:int8
--> 1

=== a_plain_query_makes_nobody_skip_its_row
-- Fixed (S2): after some conflicts, a plain SELECT makes others' SKIP LOCKED miss its row and their NOWAIT fail, though nobody has locked it.
[b] \connect
[a] CREATE TABLE seats (id int PRIMARY KEY, price int);
--> CREATE TABLE
[a] INSERT INTO seats VALUES (1, 0), (2, 0);
--> INSERT 0 2
[a] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[a] SELECT price FROM seats WHERE id = 1;
--> price:int4
--> 0
[b] UPDATE seats SET price = 1 WHERE id = 1;
--> UPDATE 1
[a] UPDATE seats SET price = 0 WHERE id = 1;
--> ERROR 40001
[a] COMMIT;
--> ROLLBACK
[a] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[a] SELECT price FROM seats WHERE id = 2;
--> price:int4
--> 0
[b] SELECT id FROM seats WHERE id = 2 FOR UPDATE SKIP LOCKED;
--> id:int4
--> 2
[b] SELECT id FROM seats WHERE id = 2 FOR UPDATE NOWAIT;
--> id:int4
--> 2
[a] COMMIT;
--> COMMIT
[a] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[a] SELECT price FROM seats WHERE id = 1;
--> price:int4
--> 1
[b] UPDATE seats SET price = 2 WHERE id = 1;
--> UPDATE 1
[a] UPDATE seats SET price = 0 WHERE id = 1;
--> ERROR 40001
[a] COMMIT;
--> ROLLBACK
[a] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[a] SELECT price FROM seats WHERE id = 2;
--> price:int4
--> 0
[b] SELECT id FROM seats WHERE id = 2 FOR UPDATE SKIP LOCKED;
--> id:int4
--> 2
[b] SELECT id FROM seats WHERE id = 2 FOR UPDATE NOWAIT;
--> id:int4
--> 2
[a] COMMIT;
--> COMMIT
[a] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[a] SELECT price FROM seats WHERE id = 1;
--> price:int4
--> 2
[b] UPDATE seats SET price = 3 WHERE id = 1;
--> UPDATE 1
[a] UPDATE seats SET price = 0 WHERE id = 1;
--> ERROR 40001
[a] COMMIT;
--> ROLLBACK
[a] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[a] SELECT price FROM seats WHERE id = 2;
--> price:int4
--> 0
[b] SELECT id FROM seats WHERE id = 2 FOR UPDATE SKIP LOCKED;
--> id:int4
--> 2
[b] SELECT id FROM seats WHERE id = 2 FOR UPDATE NOWAIT;
--> id:int4
--> 2
[a] COMMIT;
--> COMMIT
[a] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[a] SELECT price FROM seats WHERE id = 1;
--> price:int4
--> 3
[b] UPDATE seats SET price = 4 WHERE id = 1;
--> UPDATE 1
[a] UPDATE seats SET price = 0 WHERE id = 1;
--> ERROR 40001
[a] COMMIT;
--> ROLLBACK
[a] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[a] SELECT price FROM seats WHERE id = 2;
--> price:int4
--> 0
[b] SELECT id FROM seats WHERE id = 2 FOR UPDATE SKIP LOCKED;
--> id:int4
--> 2
[b] SELECT id FROM seats WHERE id = 2 FOR UPDATE NOWAIT;
--> id:int4
--> 2
[a] COMMIT;
--> COMMIT
[a] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[a] SELECT price FROM seats WHERE id = 1;
--> price:int4
--> 4
[b] UPDATE seats SET price = 5 WHERE id = 1;
--> UPDATE 1
[a] UPDATE seats SET price = 0 WHERE id = 1;
--> ERROR 40001
[a] COMMIT;
--> ROLLBACK
[a] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[a] SELECT price FROM seats WHERE id = 2;
--> price:int4
--> 0
[b] SELECT id FROM seats WHERE id = 2 FOR UPDATE SKIP LOCKED;
--> id:int4
--> 2
[b] SELECT id FROM seats WHERE id = 2 FOR UPDATE NOWAIT;
--> id:int4
--> 2
[a] COMMIT;
--> COMMIT
[a] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[a] SELECT price FROM seats WHERE id = 1;
--> price:int4
--> 5
[b] UPDATE seats SET price = 6 WHERE id = 1;
--> UPDATE 1
[a] UPDATE seats SET price = 0 WHERE id = 1;
--> ERROR 40001
[a] COMMIT;
--> ROLLBACK
[a] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[a] SELECT price FROM seats WHERE id = 2;
--> price:int4
--> 0
[b] SELECT id FROM seats WHERE id = 2 FOR UPDATE SKIP LOCKED;
--> id:int4
--> 2
[b] SELECT id FROM seats WHERE id = 2 FOR UPDATE NOWAIT;
--> id:int4
--> 2
[a] COMMIT;
--> COMMIT
[a] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[a] SELECT price FROM seats WHERE id = 1;
--> price:int4
--> 6
[b] UPDATE seats SET price = 7 WHERE id = 1;
--> UPDATE 1
[a] UPDATE seats SET price = 0 WHERE id = 1;
--> ERROR 40001
[a] COMMIT;
--> ROLLBACK
[a] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[a] SELECT price FROM seats WHERE id = 2;
--> price:int4
--> 0
[b] SELECT id FROM seats WHERE id = 2 FOR UPDATE SKIP LOCKED;
--> id:int4
--> 2
[b] SELECT id FROM seats WHERE id = 2 FOR UPDATE NOWAIT;
--> id:int4
--> 2
[a] COMMIT;
--> COMMIT
[a] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[a] SELECT price FROM seats WHERE id = 1;
--> price:int4
--> 7
[b] UPDATE seats SET price = 8 WHERE id = 1;
--> UPDATE 1
[a] UPDATE seats SET price = 0 WHERE id = 1;
--> ERROR 40001
[a] COMMIT;
--> ROLLBACK
[a] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[a] SELECT price FROM seats WHERE id = 2;
--> price:int4
--> 0
[b] SELECT id FROM seats WHERE id = 2 FOR UPDATE SKIP LOCKED;
--> id:int4
--> 2
[b] SELECT id FROM seats WHERE id = 2 FOR UPDATE NOWAIT;
--> id:int4
--> 2
[a] COMMIT;
--> COMMIT
[a] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[a] SELECT price FROM seats WHERE id = 1;
--> price:int4
--> 8
[b] UPDATE seats SET price = 9 WHERE id = 1;
--> UPDATE 1
[a] UPDATE seats SET price = 0 WHERE id = 1;
--> ERROR 40001
[a] COMMIT;
--> ROLLBACK
[a] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[a] SELECT price FROM seats WHERE id = 2;
--> price:int4
--> 0
[b] SELECT id FROM seats WHERE id = 2 FOR UPDATE SKIP LOCKED;
--> id:int4
--> 2
[b] SELECT id FROM seats WHERE id = 2 FOR UPDATE NOWAIT;
--> id:int4
--> 2
[a] COMMIT;
--> COMMIT
[a] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[a] SELECT price FROM seats WHERE id = 1;
--> price:int4
--> 9
[b] UPDATE seats SET price = 10 WHERE id = 1;
--> UPDATE 1
[a] UPDATE seats SET price = 0 WHERE id = 1;
--> ERROR 40001
[a] COMMIT;
--> ROLLBACK
[a] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[a] SELECT price FROM seats WHERE id = 2;
--> price:int4
--> 0
[b] SELECT id FROM seats WHERE id = 2 FOR UPDATE SKIP LOCKED;
--> id:int4
--> 2
[b] SELECT id FROM seats WHERE id = 2 FOR UPDATE NOWAIT;
--> id:int4
--> 2
[a] COMMIT;
--> COMMIT
[a] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[a] SELECT price FROM seats WHERE id = 1;
--> price:int4
--> 10
[b] UPDATE seats SET price = 11 WHERE id = 1;
--> UPDATE 1
[a] UPDATE seats SET price = 0 WHERE id = 1;
--> ERROR 40001
[a] COMMIT;
--> ROLLBACK
[a] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[a] SELECT price FROM seats WHERE id = 2;
--> price:int4
--> 0
[b] SELECT id FROM seats WHERE id = 2 FOR UPDATE SKIP LOCKED;
--> id:int4
--> 2
[b] SELECT id FROM seats WHERE id = 2 FOR UPDATE NOWAIT;
--> id:int4
--> 2
[a] COMMIT;
--> COMMIT
[a] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[a] SELECT price FROM seats WHERE id = 1;
--> price:int4
--> 11
[b] UPDATE seats SET price = 12 WHERE id = 1;
--> UPDATE 1
[a] UPDATE seats SET price = 0 WHERE id = 1;
--> ERROR 40001
[a] COMMIT;
--> ROLLBACK
[a] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[a] SELECT price FROM seats WHERE id = 2;
--> price:int4
--> 0
[b] SELECT id FROM seats WHERE id = 2 FOR UPDATE SKIP LOCKED;
--> id:int4
--> 2
[b] SELECT id FROM seats WHERE id = 2 FOR UPDATE NOWAIT;
--> id:int4
--> 2
[a] COMMIT;
--> COMMIT

=== a_rollback_to_a_savepoint_keeps_the_locks_from_before_it
-- Fixed (S2): ROLLBACK TO, or any caught exception, gives away row locks that were taken before the savepoint.
[b] \connect
[a] CREATE TABLE t (id int PRIMARY KEY, raw text, number int);
--> CREATE TABLE
[a] INSERT INTO t VALUES (1, 'x', 0);
--> INSERT 0 1
[a] CREATE FUNCTION try_int(raw text) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
        DECLARE keeps_it_a_call int; BEGIN RETURN raw::int; EXCEPTION WHEN invalid_text_representation THEN RETURN NULL; END $$;
--> CREATE FUNCTION
[a] BEGIN;
--> BEGIN
[a] UPDATE t SET number = try_int(raw) WHERE id = 1;
--> UPDATE 1
[b] SELECT id FROM t WHERE id = 1 FOR UPDATE NOWAIT;
--> ERROR 55P03
[a] ROLLBACK;
--> ROLLBACK
[a] BEGIN;
--> BEGIN
[a] INSERT INTO t VALUES (1, 'y', 1) ON CONFLICT (id) DO UPDATE SET number = 1 WHERE t.raw = 'z';
--> INSERT 0 0
[a] SAVEPOINT later;
--> SAVEPOINT
[a] ROLLBACK TO later;
--> ROLLBACK
[b] SELECT id FROM t WHERE id = 1 FOR UPDATE NOWAIT;
--> ERROR 55P03
[a] ROLLBACK;
--> ROLLBACK

=== a_row_that_does_not_match_is_not_locked
-- Fixed (S2): a function gets a deadlock over a row that it never locked, since an UPDATE that matched nothing keeps that row's lock.
[b] \connect
[a] CREATE TABLE t (id int PRIMARY KEY, state text);
--> CREATE TABLE
[a] INSERT INTO t VALUES (1, 'new'), (2, 'new');
--> INSERT 0 2
[a] CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
            UPDATE t SET state = 'b' WHERE id = 2 AND state = 'expired';
            UPDATE t SET state = 'b' WHERE id = 1;
            RETURN 1;
        END $$;
--> CREATE FUNCTION
[a] BEGIN;
--> BEGIN
[a] UPDATE t SET state = 'a' WHERE id = 1;
--> UPDATE 1
[b] BEGIN;
--> BEGIN
[b] SELECT f();
--> waits
[a] UPDATE t SET state = 'a' WHERE id = 2;
--> UPDATE 1
[a] COMMIT;
--> COMMIT
[b] ...
--> f:int4
--> 1

=== a_row_that_moves_to_a_deleted_rows_key_keeps_its_own_place
-- Fixed (S2): under PostgreSQL's READ COMMITTED, a locking query that had waited gave a moved row the place of the one whose key it had taken.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE carts (id int PRIMARY KEY, owner int); CREATE TABLE others (id int, padding text, PRIMARY KEY (id, padding));
--> CREATE TABLE
--> CREATE TABLE
[a] INSERT INTO others SELECT n, repeat('x', 4000) FROM generate_series(1, 100) n;
--> INSERT 0 100
[a] DELETE FROM carts; INSERT INTO carts SELECT n, n FROM generate_series(1, 4) n;
--> DELETE 0
--> INSERT 0 4
[a] BEGIN; DELETE FROM carts WHERE id = 1; UPDATE carts SET id = 1 WHERE id = 4;
--> BEGIN
--> DELETE 1
--> UPDATE 1
[b] SELECT owner FROM carts ORDER BY owner FOR UPDATE;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> owner:int4
--> 2
--> 3
--> 4
[a] DELETE FROM carts; INSERT INTO carts SELECT n, n FROM generate_series(1, 4) n;
--> DELETE 3
--> INSERT 0 4
[a] BEGIN; UPDATE carts SET id = 0 WHERE id = 1; UPDATE carts SET id = 1 WHERE id = 4; UPDATE carts SET id = 4 WHERE id = 0;
--> BEGIN
--> UPDATE 1
--> UPDATE 1
--> UPDATE 1
[b] SELECT owner FROM carts ORDER BY owner FOR UPDATE;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> owner:int4
--> 1
--> 2
--> 3
--> 4
[a] DELETE FROM carts; INSERT INTO carts SELECT n, n FROM generate_series(1, 4) n;
--> DELETE 4
--> INSERT 0 4
[a] BEGIN; UPDATE others SET id = -id; UPDATE carts SET id = 0 WHERE id = 1; UPDATE carts SET id = 1 WHERE id = 4; UPDATE carts SET id = 4 WHERE id = 0;
--> BEGIN
--> UPDATE 100
--> UPDATE 1
--> UPDATE 1
--> UPDATE 1
[b] SELECT owner FROM carts ORDER BY owner FOR UPDATE;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> owner:int4
--> 1
--> 2
--> 3
--> 4
[a] DELETE FROM carts; INSERT INTO carts SELECT n, n FROM generate_series(1, 4) n;
--> DELETE 4
--> INSERT 0 4
[b] BEGIN; DECLARE c CURSOR FOR SELECT owner FROM carts ORDER BY owner FOR UPDATE;
--> BEGIN
--> DECLARE CURSOR
[b] SAVEPOINT s; FETCH c; ROLLBACK TO s;
--> SAVEPOINT
--> owner:int4
--> 1
--> ROLLBACK
[a] DELETE FROM carts WHERE id = 1; UPDATE carts SET id = 1 WHERE id = 4;
--> DELETE 1
--> UPDATE 1
[b] \ordered FETCH ALL c;
--> owner:int4
--> 2
--> 3
--> 4
[b] ROLLBACK;
--> ROLLBACK
[a] DELETE FROM carts; INSERT INTO carts SELECT n, n FROM generate_series(1, 4) n;
--> DELETE 3
--> INSERT 0 4
[b] BEGIN; DECLARE c CURSOR FOR SELECT owner FROM carts ORDER BY owner FOR UPDATE;
--> BEGIN
--> DECLARE CURSOR
[b] SAVEPOINT s; FETCH c; ROLLBACK TO s;
--> SAVEPOINT
--> owner:int4
--> 1
--> ROLLBACK
[a] UPDATE carts SET id = 0 WHERE id = 1; UPDATE carts SET id = 1 WHERE id = 4; UPDATE carts SET id = 4 WHERE id = 0;
--> UPDATE 1
--> UPDATE 1
--> UPDATE 1
[b] \ordered FETCH ALL c;
--> owner:int4
--> 2
--> 3
--> 4
[b] ROLLBACK;
--> ROLLBACK

=== a_second_test_of_any_shape_goes_as_in_postgresql
-- Fixed (S2): under PostgreSQL's READ COMMITTED, other shapes of statement that have waited took other rows or values than there.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[a] \connect
[watcher] \connect
[a] CREATE FUNCTION noted(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO calls VALUES (n); RETURN n; END';
--> CREATE FUNCTION
[a] DROP TABLE IF EXISTS t, u, calls, children, later, parents; CREATE TABLE calls (n int);
    CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 5);
    CREATE TABLE u (n int PRIMARY KEY); INSERT INTO u VALUES (2), (5);
    CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE); INSERT INTO parents VALUES (1, 10), (2, 20);
    CREATE TABLE children (id int REFERENCES parents, code int REFERENCES parents (code));
    CREATE TABLE later (id int REFERENCES parents DEFERRABLE INITIALLY DEFERRED);
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> CREATE TABLE
[a] BEGIN;
--> BEGIN
[a] UPDATE t SET n = 2;
--> UPDATE 2
[b] SELECT id FROM t WHERE NOT EXISTS (SELECT FROM u WHERE u.n = t.n) LIMIT 1 FOR UPDATE;
--> waits
[watcher] SELECT cardinality(pg_blocking_pids({b.pid})) > 0;
--> ?column?:bool
--> t
[a] COMMIT;
--> COMMIT
[b] ...
--> id:int4
--> 1
[a] DROP TABLE IF EXISTS t, u, calls, children, later, parents; CREATE TABLE calls (n int);
    CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 5);
    CREATE TABLE u (n int PRIMARY KEY); INSERT INTO u VALUES (2), (5);
    CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE); INSERT INTO parents VALUES (1, 10), (2, 20);
    CREATE TABLE children (id int REFERENCES parents, code int REFERENCES parents (code));
    CREATE TABLE later (id int REFERENCES parents DEFERRABLE INITIALLY DEFERRED);
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> CREATE TABLE
[a] BEGIN;
--> BEGIN
[a] UPDATE t SET n = 2;
--> UPDATE 2
[b] DELETE FROM t WHERE NOT EXISTS (SELECT FROM u WHERE u.n = t.n) AND random() < 2 RETURNING id;
--> waits
[watcher] SELECT cardinality(pg_blocking_pids({b.pid})) > 0;
--> ?column?:bool
--> t
[a] COMMIT;
--> COMMIT
[b] ...
--> id:int4
--> 1
[a] DROP TABLE IF EXISTS t, u, calls, children, later, parents; CREATE TABLE calls (n int);
    CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 5);
    CREATE TABLE u (n int PRIMARY KEY); INSERT INTO u VALUES (2), (5);
    CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE); INSERT INTO parents VALUES (1, 10), (2, 20);
    CREATE TABLE children (id int REFERENCES parents, code int REFERENCES parents (code));
    CREATE TABLE later (id int REFERENCES parents DEFERRABLE INITIALLY DEFERRED);
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> CREATE TABLE
[a] BEGIN;
--> BEGIN
[a] UPDATE t SET n = 2;
--> UPDATE 2
[b] DELETE FROM t WHERE id = 9 OR NOT EXISTS (SELECT FROM u WHERE u.n = t.n) RETURNING id;
--> waits
[watcher] SELECT cardinality(pg_blocking_pids({b.pid})) > 0;
--> ?column?:bool
--> t
[a] COMMIT;
--> COMMIT
[b] ...
--> id:int4
[a] DROP TABLE IF EXISTS t, u, calls, children, later, parents; CREATE TABLE calls (n int);
    CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 5);
    CREATE TABLE u (n int PRIMARY KEY); INSERT INTO u VALUES (2), (5);
    CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE); INSERT INTO parents VALUES (1, 10), (2, 20);
    CREATE TABLE children (id int REFERENCES parents, code int REFERENCES parents (code));
    CREATE TABLE later (id int REFERENCES parents DEFERRABLE INITIALLY DEFERRED);
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> CREATE TABLE
[a] BEGIN;
--> BEGIN
[a] UPDATE t SET n = 2;
--> UPDATE 2
[b] DELETE FROM t WHERE (n, 1) IN (SELECT n, 1 FROM u) RETURNING id;
--> waits
[watcher] SELECT cardinality(pg_blocking_pids({b.pid})) > 0;
--> ?column?:bool
--> t
[a] COMMIT;
--> COMMIT
[b] ...
--> id:int4
[a] DROP TABLE IF EXISTS t, u, calls, children, later, parents; CREATE TABLE calls (n int);
    CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 5);
    CREATE TABLE u (n int PRIMARY KEY); INSERT INTO u VALUES (2), (5);
    CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE); INSERT INTO parents VALUES (1, 10), (2, 20);
    CREATE TABLE children (id int REFERENCES parents, code int REFERENCES parents (code));
    CREATE TABLE later (id int REFERENCES parents DEFERRABLE INITIALLY DEFERRED);
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> CREATE TABLE
[a] BEGIN;
--> BEGIN
[a] UPDATE t SET n = 2;
--> UPDATE 2
[b] DELETE FROM t WHERE id IN (SELECT n FROM u) RETURNING id;
--> waits
[watcher] SELECT cardinality(pg_blocking_pids({b.pid})) > 0;
--> ?column?:bool
--> t
[a] COMMIT;
--> COMMIT
[b] ...
--> id:int4
--> 2
[a] DROP TABLE IF EXISTS t, u, calls, children, later, parents; CREATE TABLE calls (n int);
    CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 5);
    CREATE TABLE u (n int PRIMARY KEY); INSERT INTO u VALUES (2), (5);
    CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE); INSERT INTO parents VALUES (1, 10), (2, 20);
    CREATE TABLE children (id int REFERENCES parents, code int REFERENCES parents (code));
    CREATE TABLE later (id int REFERENCES parents DEFERRABLE INITIALLY DEFERRED);
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> CREATE TABLE
[a] BEGIN;
--> BEGIN
[a] UPDATE t SET n = 2;
--> UPDATE 2
[b] DELETE FROM t WHERE n = ANY (ARRAY(SELECT n FROM u)) RETURNING id;
--> waits
[watcher] SELECT cardinality(pg_blocking_pids({b.pid})) > 0;
--> ?column?:bool
--> t
[a] COMMIT;
--> COMMIT
[b] ...
--> id:int4
--> 2
[a] DROP TABLE IF EXISTS t, u, calls, children, later, parents; CREATE TABLE calls (n int);
    CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 5);
    CREATE TABLE u (n int PRIMARY KEY); INSERT INTO u VALUES (2), (5);
    CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE); INSERT INTO parents VALUES (1, 10), (2, 20);
    CREATE TABLE children (id int REFERENCES parents, code int REFERENCES parents (code));
    CREATE TABLE later (id int REFERENCES parents DEFERRABLE INITIALLY DEFERRED);
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> CREATE TABLE
[a] BEGIN;
--> BEGIN
[a] UPDATE t SET n = 2;
--> UPDATE 2
[b] UPDATE t SET n = noted(n) WHERE id = 1; SELECT n FROM calls ORDER BY n;
--> waits
[watcher] SELECT cardinality(pg_blocking_pids({b.pid})) > 0;
--> ?column?:bool
--> t
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 1
--> n:int4
--> 1
--> 2
[a] DROP TABLE IF EXISTS t, u, calls, children, later, parents; CREATE TABLE calls (n int);
    CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 5);
    CREATE TABLE u (n int PRIMARY KEY); INSERT INTO u VALUES (2), (5);
    CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE); INSERT INTO parents VALUES (1, 10), (2, 20);
    CREATE TABLE children (id int REFERENCES parents, code int REFERENCES parents (code));
    CREATE TABLE later (id int REFERENCES parents DEFERRABLE INITIALLY DEFERRED);
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> CREATE TABLE
[a] BEGIN;
--> BEGIN
[a] SELECT FROM t WHERE id = 1 FOR UPDATE; UPDATE t SET n = 2;
-->
-->
--> UPDATE 2
[b] SELECT n FROM t ORDER BY id FOR KEY SHARE;
--> waits
[watcher] SELECT cardinality(pg_blocking_pids({b.pid})) > 0;
--> ?column?:bool
--> t
[a] COMMIT;
--> COMMIT
[b] ...
--> n:int4
--> 2
--> 5
[a] DROP TABLE IF EXISTS t, u, calls, children, later, parents; CREATE TABLE calls (n int);
    CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 5);
    CREATE TABLE u (n int PRIMARY KEY); INSERT INTO u VALUES (2), (5);
    CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE); INSERT INTO parents VALUES (1, 10), (2, 20);
    CREATE TABLE children (id int REFERENCES parents, code int REFERENCES parents (code));
    CREATE TABLE later (id int REFERENCES parents DEFERRABLE INITIALLY DEFERRED);
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> CREATE TABLE
[a] BEGIN;
--> BEGIN
[a] INSERT INTO t VALUES (3, 0);
--> INSERT 0 1
[b] DO 'BEGIN MERGE INTO t USING (VALUES (3)) v (id) ON t.id = v.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (3, 3); END';
--> waits
[watcher] SELECT cardinality(pg_blocking_pids({b.pid})) > 0;
--> ?column?:bool
--> t
[a] COMMIT;
--> COMMIT
[b] ...
--> ERROR 23505
[a] DROP TABLE IF EXISTS t, u, calls, children, later, parents; CREATE TABLE calls (n int);
    CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 5);
    CREATE TABLE u (n int PRIMARY KEY); INSERT INTO u VALUES (2), (5);
    CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE); INSERT INTO parents VALUES (1, 10), (2, 20);
    CREATE TABLE children (id int REFERENCES parents, code int REFERENCES parents (code));
    CREATE TABLE later (id int REFERENCES parents DEFERRABLE INITIALLY DEFERRED);
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> CREATE TABLE
[a] BEGIN;
--> BEGIN
[a] INSERT INTO t VALUES (3, 0); DELETE FROM t WHERE id = 3;
--> INSERT 0 1
--> DELETE 1
[b] MERGE INTO t USING (VALUES (3)) v (id) ON t.id = v.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (3, 3);
--> waits
[watcher] SELECT cardinality(pg_blocking_pids({b.pid})) > 0;
--> ?column?:bool
--> t
[a] COMMIT;
--> COMMIT
[b] ...
--> MERGE 1
[a] DROP TABLE IF EXISTS t, u, calls, children, later, parents; CREATE TABLE calls (n int);
    CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 5);
    CREATE TABLE u (n int PRIMARY KEY); INSERT INTO u VALUES (2), (5);
    CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE); INSERT INTO parents VALUES (1, 10), (2, 20);
    CREATE TABLE children (id int REFERENCES parents, code int REFERENCES parents (code));
    CREATE TABLE later (id int REFERENCES parents DEFERRABLE INITIALLY DEFERRED);
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> CREATE TABLE
[a] BEGIN;
--> BEGIN
[a] DELETE FROM parents WHERE id = 1; INSERT INTO parents VALUES (1, 10);
--> DELETE 1
--> INSERT 0 1
[b] INSERT INTO children (code) VALUES (20), (10);
--> waits
[watcher] SELECT cardinality(pg_blocking_pids({b.pid})) > 0;
--> ?column?:bool
--> t
[a] COMMIT;
--> COMMIT
[b] ...
--> ERROR 23503
[a] DROP TABLE IF EXISTS t, u, calls, children, later, parents; CREATE TABLE calls (n int);
    CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 5);
    CREATE TABLE u (n int PRIMARY KEY); INSERT INTO u VALUES (2), (5);
    CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE); INSERT INTO parents VALUES (1, 10), (2, 20);
    CREATE TABLE children (id int REFERENCES parents, code int REFERENCES parents (code));
    CREATE TABLE later (id int REFERENCES parents DEFERRABLE INITIALLY DEFERRED);
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> CREATE TABLE
[a] BEGIN;
--> BEGIN
[a] DELETE FROM parents WHERE id = 1; INSERT INTO parents VALUES (1, 10);
--> DELETE 1
--> INSERT 0 1
[b] INSERT INTO later VALUES (1);
--> waits
[watcher] SELECT cardinality(pg_blocking_pids({b.pid})) > 0;
--> ?column?:bool
--> t
[a] COMMIT;
--> COMMIT
[b] ...
--> ERROR 23503
[a] DROP TABLE IF EXISTS t, u, calls, children, later, parents; CREATE TABLE calls (n int);
    CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 5);
    CREATE TABLE u (n int PRIMARY KEY); INSERT INTO u VALUES (2), (5);
    CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE); INSERT INTO parents VALUES (1, 10), (2, 20);
    CREATE TABLE children (id int REFERENCES parents, code int REFERENCES parents (code));
    CREATE TABLE later (id int REFERENCES parents DEFERRABLE INITIALLY DEFERRED);
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> CREATE TABLE
[a] BEGIN;
--> BEGIN
[a] SELECT FROM parents WHERE id = 2 FOR UPDATE; DELETE FROM parents WHERE id = 1; INSERT INTO parents VALUES (1, 10);
-->
-->
--> DELETE 1
--> INSERT 0 1
[b] INSERT INTO children VALUES (2), (1);
--> waits
[watcher] SELECT cardinality(pg_blocking_pids({b.pid})) > 0;
--> ?column?:bool
--> t
[a] COMMIT;
--> COMMIT
[b] ...
--> INSERT 0 2
[a] DROP TABLE IF EXISTS t, u, calls, children, later, parents; CREATE TABLE calls (n int);
    CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 5);
    CREATE TABLE u (n int PRIMARY KEY); INSERT INTO u VALUES (2), (5);
    CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE); INSERT INTO parents VALUES (1, 10), (2, 20);
    CREATE TABLE children (id int REFERENCES parents, code int REFERENCES parents (code));
    CREATE TABLE later (id int REFERENCES parents DEFERRABLE INITIALLY DEFERRED);
--> DROP TABLE
--> CREATE TABLE
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> INSERT 0 2
--> CREATE TABLE
--> CREATE TABLE
[a] BEGIN;
--> BEGIN
[a] UPDATE parents SET id = 9 WHERE id = 1; UPDATE parents SET id = 1 WHERE id = 9;
--> UPDATE 1
--> UPDATE 1
[b] INSERT INTO children VALUES (1);
--> waits
[watcher] SELECT cardinality(pg_blocking_pids({b.pid})) > 0;
--> ?column?:bool
--> t
[a] COMMIT;
--> COMMIT
[b] ...
--> INSERT 0 1

=== a_with_query_makes_only_the_rows_that_are_read
-- Fixed (S2): a WITH query that locks or has effects is run to its end under an outer LIMIT, so one worker takes every job's lock.
[second] \connect
[first] CREATE TABLE jobs (id int PRIMARY KEY);
--> CREATE TABLE
[first] INSERT INTO jobs SELECT generate_series(1, 5);
--> INSERT 0 5
[first] CREATE TABLE wallets (id int PRIMARY KEY, balance int);
--> CREATE TABLE
[first] INSERT INTO wallets SELECT generate_series(1, 5), 100;
--> INSERT 0 5
[first] CREATE FUNCTION charge(w int) RETURNS bool LANGUAGE sql AS 'UPDATE wallets SET balance = balance - 30 WHERE id = w RETURNING true';
--> CREATE FUNCTION
[first] WITH RECURSIVE tried AS (
                  SELECT id, pg_try_advisory_lock(id) AS locked FROM (SELECT min(id) AS id FROM jobs) AS head
                  UNION ALL
                  SELECT id, pg_try_advisory_lock(id) FROM (SELECT (SELECT min(id) FROM jobs WHERE id > tried.id) AS id
                                                            FROM tried WHERE id IS NOT NULL LIMIT 1) AS next)
              SELECT id FROM tried WHERE locked LIMIT 1;
--> id:int4
--> 1
[second] WITH RECURSIVE tried AS (
                  SELECT id, pg_try_advisory_lock(id) AS locked FROM (SELECT min(id) AS id FROM jobs) AS head
                  UNION ALL
                  SELECT id, pg_try_advisory_lock(id) FROM (SELECT (SELECT min(id) FROM jobs WHERE id > tried.id) AS id
                                                            FROM tried WHERE id IS NOT NULL LIMIT 1) AS next)
              SELECT id FROM tried WHERE locked LIMIT 1;
--> id:int4
--> 2
[first] WITH tries AS (SELECT id, charge(id) AS paid FROM jobs) SELECT id FROM tries WHERE paid LIMIT 1;
--> id:int4
--> 1
[first] SELECT count(*) FROM wallets WHERE balance < 100;
--> count:int8
--> 1

=== a_with_query_that_is_read_twice_locks_only_the_rows_that_are_read
-- Fixed (S2): a WITH query FOR UPDATE that is read twice locks all of its rows, so another worker's SKIP LOCKED passes over those that nobody read.
[b] \connect
[a] CREATE TABLE jobs (id int PRIMARY KEY);
--> CREATE TABLE
[a] INSERT INTO jobs VALUES (1), (2);
--> INSERT 0 2
[a] BEGIN;
--> BEGIN
[a] WITH open AS (SELECT id FROM jobs ORDER BY id FOR UPDATE)
              SELECT (SELECT id FROM open LIMIT 1), (SELECT id FROM open LIMIT 1);
--> id:int4 | id:int4
--> 1 | 1
[b] SELECT id FROM jobs FOR UPDATE SKIP LOCKED;
--> id:int4
--> 2

=== access_share_keeps_a_table_from_vanishing_1
-- Fixed (S2): LOCK TABLE ... IN ACCESS SHARE MODE reports success and locks nothing, so the table is emptied or dropped under its holder.
[b] \connect
[a] DROP TABLE IF EXISTS t;
--> DROP TABLE
[a] CREATE TABLE t AS SELECT 1 AS id;
--> SELECT 1
[a] BEGIN; LOCK TABLE t IN ACCESS SHARE MODE;
--> BEGIN
--> LOCK TABLE
[b] SET lock_timeout = '500ms'; DROP TABLE t;
--> ERROR 55P03
[a] SELECT count(*) FROM t;
--> count:int8
--> 1
[a] ROLLBACK;
--> ROLLBACK
[a] DROP TABLE IF EXISTS t;
--> DROP TABLE
[a] CREATE TABLE t AS SELECT 1 AS id;
--> SELECT 1
[a] BEGIN; LOCK TABLE t IN ACCESS SHARE MODE;
--> BEGIN
--> LOCK TABLE
[b] SET lock_timeout = '500ms'; TRUNCATE t;
--> ERROR 55P03
[a] SELECT count(*) FROM t;
--> count:int8
--> 1
[a] ROLLBACK;
--> ROLLBACK

=== access_share_keeps_a_table_from_vanishing_2
[b] \connect
[a] DROP TABLE IF EXISTS t;
--> DROP TABLE
[a] CREATE TABLE t AS SELECT 1 AS id;
--> SELECT 1
[a] BEGIN; LOCK TABLE t IN ACCESS SHARE MODE;
--> BEGIN
--> LOCK TABLE
[b] SET lock_timeout = '500ms'; TRUNCATE t;
--> ERROR 55P03
[a] SELECT count(*) FROM t;
--> count:int8
--> 1
[a] ROLLBACK;
--> ROLLBACK

=== every_row_of_a_large_for_update_is_locked
-- Fixed (S2): FOR UPDATE silently locks only 16,384 rows, so SKIP LOCKED hands the others to a second transaction, and both commit.
[b] \connect
[a] CREATE TABLE jobs (id int PRIMARY KEY);
--> CREATE TABLE
[a] INSERT INTO jobs SELECT generate_series(1, 20000);
--> INSERT 0 20000
[a] BEGIN;
--> BEGIN
[a] SELECT count(*) FROM (SELECT id FROM jobs FOR UPDATE) AS locked;
--> count:int8
--> 20000
[b] BEGIN;
--> BEGIN
[b] SELECT count(*) FROM (SELECT id FROM jobs FOR UPDATE SKIP LOCKED) AS locked;
--> count:int8
--> 0
[b] COMMIT;
--> COMMIT
[a] COMMIT;
--> COMMIT

=== for_update_after_a_caught_exception_takes_its_lock
-- Fixed (S2): after a PL/pgSQL handler has run, FOR UPDATE returns a row without locking it, and two holders both commit.
[b] \connect
[a] CREATE TABLE seats (id int PRIMARY KEY, state text);
--> CREATE TABLE
[a] INSERT INTO seats VALUES (1, 'held');
--> INSERT 0 1
[a] CREATE FUNCTION lock_seat(wanted int) RETURNS text LANGUAGE plpgsql AS $$
        DECLARE found_state text;
        BEGIN
            SELECT state INTO STRICT found_state FROM seats WHERE id = wanted AND state = 'free' FOR UPDATE;
            RETURN found_state;
        EXCEPTION WHEN no_data_found THEN
            SELECT state INTO found_state FROM seats WHERE id = wanted FOR UPDATE;
            RETURN found_state;
        END $$;
--> CREATE FUNCTION
[a] BEGIN;
--> BEGIN
[a] SELECT lock_seat(1);
--> lock_seat:text
--> held
[b] SELECT id FROM seats WHERE id = 1 FOR UPDATE NOWAIT;
--> ERROR 55P03

=== for_update_locks_every_row_that_it_returns_1
-- Fixed (S2): beyond 16,384 rows (8,192 at READ COMMITTED) FOR UPDATE returns rows without locking them, so SKIP LOCKED gives the same jobs to two workers, and both commit.
[b] \connect
[a] CREATE TABLE jobs (id int PRIMARY KEY);
--> CREATE TABLE
[a] INSERT INTO jobs SELECT generate_series(1, 20000);
--> INSERT 0 20000
[a] BEGIN;
--> BEGIN
[a] SELECT count(*) FROM (SELECT id FROM jobs FOR UPDATE) taken;
--> count:int8
--> 20000
[b] SELECT count(*) FROM (SELECT id FROM jobs FOR UPDATE SKIP LOCKED) taken;
--> count:int8
--> 0
[a] COMMIT;
--> COMMIT

=== for_update_locks_every_row_that_it_returns_2
[b] \connect
[a] CREATE TABLE jobs (id int PRIMARY KEY);
--> CREATE TABLE
[a] INSERT INTO jobs SELECT generate_series(1, 10000);
--> INSERT 0 10000
[a] BEGIN;
--> BEGIN
[a] SELECT count(*) FROM (SELECT id FROM jobs FOR UPDATE) taken;
--> count:int8
--> 10000
[b] SELECT count(*) FROM (SELECT id FROM jobs FOR UPDATE SKIP LOCKED) taken;
--> count:int8
--> 0
[a] COMMIT;
--> COMMIT

=== moves_that_were_rolled_back_leave_room_for_others
-- Fixed (S2): under PostgreSQL's READ COMMITTED, a statement that had waited took a new row after a single change of a key, if its rival had rolled back many others.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE carts (id int, padding text, n int, PRIMARY KEY (id, padding));
--> CREATE TABLE
[a] INSERT INTO carts SELECT n, repeat('x', 4000), 0 FROM generate_series(1, 100) n;
--> INSERT 0 100
[a] BEGIN; SAVEPOINT s; UPDATE carts SET id = id + 1000; ROLLBACK TO s;
--> BEGIN
--> SAVEPOINT
--> UPDATE 100
--> ROLLBACK
[a] UPDATE carts SET id = 1000 WHERE id = 1; INSERT INTO carts VALUES (0, '', 0);
--> UPDATE 1
--> INSERT 0 1
[b] UPDATE carts SET n = 1 WHERE random() < 2;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 100

=== read_committed_holds_for_sessions_that_were_open
-- Fixed (S2): a session that connected before ALTER DATABASE ... SET ledgerline.read_committed walks through the table locks of all later sessions.
[setup] CREATE DATABASE shop;
--> CREATE DATABASE
[setup] \disconnect
[old] \connect database=shop
[old] CREATE TABLE t (id int PRIMARY KEY);
--> CREATE TABLE
[old] SET lock_timeout = '500ms';
--> SET
[other] ALTER DATABASE shop SET ledgerline.read_committed = 'postgresql';
--> ALTER DATABASE
--[postgres,ordinary]> ERROR 42501
[other] \disconnect
[holder] \connect database=shop
[holder] BEGIN; LOCK TABLE t;
--> BEGIN
--> LOCK TABLE
[old] INSERT INTO t VALUES (1);
--> ERROR 55P03
[holder] SELECT count(*) FROM t;
--> count:int8
--> 0
[holder] COMMIT;
--> COMMIT

=== a_lock_holder_at_repeatable_read_sees_all_that_was_committed_under_the_lock
-- Fixed (S2): in a database with PostgreSQL's READ COMMITTED, a holder left no mark. PostgreSQL's own REPEATABLE READ misses the ticket.
CREATE TABLE shows (id int PRIMARY KEY, note text); INSERT INTO shows SELECT generate_series(1, 9);
    CREATE TABLE carts (id int PRIMARY KEY, show int REFERENCES shows); CREATE TABLE tickets (show int, buyer text, PRIMARY KEY (show, buyer));
--> ok
[a] BEGIN; SELECT FROM shows WHERE id = 1 FOR SHARE;
--> ok
[a] INSERT INTO tickets VALUES (1, 'first');
--> INSERT 0 1
[b] BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT id FROM shows WHERE id = 1 FOR UPDATE;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> ok
[b] SELECT count(*) FROM tickets WHERE show = 1;
--> count:int8
--> 1
--[postgres]> count:int8
--[postgres]> 0
[b] COMMIT;
--> COMMIT
[a] BEGIN; SELECT FROM shows WHERE id = 2 FOR KEY SHARE;
--> ok
[a] INSERT INTO tickets VALUES (2, 'first');
--> INSERT 0 1
[b] BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT id FROM shows WHERE id = 2 FOR UPDATE;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> ok
[b] SELECT count(*) FROM tickets WHERE show = 2;
--> count:int8
--> 1
--[postgres]> count:int8
--[postgres]> 0
[b] COMMIT;
--> COMMIT
[a] BEGIN; INSERT INTO carts VALUES (3, 3);
--> ok
[a] INSERT INTO tickets VALUES (3, 'first');
--> INSERT 0 1
[b] BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT id FROM shows WHERE id = 3 FOR UPDATE;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> ok
[b] SELECT count(*) FROM tickets WHERE show = 3;
--> count:int8
--> 1
--[postgres]> count:int8
--[postgres]> 0
[b] COMMIT;
--> COMMIT
[a] BEGIN; INSERT INTO shows VALUES (4) ON CONFLICT (id) DO UPDATE SET note = 'again' WHERE false;
--> ok
[a] INSERT INTO tickets VALUES (4, 'first');
--> INSERT 0 1
[b] BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT id FROM shows WHERE id = 4 FOR UPDATE;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> ok
[b] SELECT count(*) FROM tickets WHERE show = 4;
--> count:int8
--> 1
--[postgres]> count:int8
--[postgres]> 0
[b] COMMIT;
--> COMMIT
[a] BEGIN; COPY carts FROM STDIN;
<-- "5\t5\n"
--> ok
[a] INSERT INTO tickets VALUES (5, 'first');
--> INSERT 0 1
[b] BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT id FROM shows WHERE id = 5 FOR UPDATE;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> ok
[b] SELECT count(*) FROM tickets WHERE show = 5;
--> count:int8
--> 1
--[postgres]> count:int8
--[postgres]> 0
[b] COMMIT;
--> COMMIT

=== a_rollback_of_thousands_of_locks_and_writes_keeps_all_from_before_its_savepoint
-- So many are undone in slices. Some were shared before the savepoint, and are shared again afterwards.
\except tiny: its writes would be staged
CREATE TABLE seats (id int PRIMARY KEY, price int, buyer text); INSERT INTO seats SELECT generate_series(1, 7000), 10;
--> CREATE TABLE
--> INSERT 0 7000
BEGIN; UPDATE seats SET buyer = 'Ann' WHERE id <= 100;
--> BEGIN
--> UPDATE 100
SELECT count(*) FROM (SELECT FROM seats WHERE id BETWEEN 101 AND 2500 FOR SHARE) shared;
--> count:int8
--> 2400
SAVEPOINT s; UPDATE seats SET buyer = 'Bob'; UPDATE seats SET price = price + 1; ROLLBACK TO s;
--> SAVEPOINT
--> UPDATE 7000
--> UPDATE 7000
--> ROLLBACK
[b] SELECT count(*), min(id) FROM (SELECT id FROM seats FOR SHARE SKIP LOCKED) shared;
--> count:int8 | min:int4
--> 6900 | 101
[b] SELECT count(*), min(id) FROM (SELECT id FROM seats FOR UPDATE SKIP LOCKED) free;
--> count:int8 | min:int4
--> 4500 | 2501
COMMIT;
--> COMMIT
SELECT buyer, count(*), sum(price) FROM seats WHERE buyer IS NOT NULL OR price <> 10 GROUP BY buyer;
--> buyer:text | count:int8 | sum:int8
--> Ann | 100 | 1000

=== a_lock_that_was_requested_beside_a_read_is_nobodys_until_it_is_wanted
-- Fixed (S2): a row that an UPDATE had only looked at stayed locked for the rest of its statement.
CREATE TABLE seats (id int PRIMARY KEY, buyer text); INSERT INTO seats VALUES (1, 'Ann');
--> CREATE TABLE
--> INSERT 0 1
WITH sold AS (UPDATE seats SET buyer = 'Bob' WHERE id = 1 AND buyer IS NULL RETURNING id) SELECT pg_sleep(count(*) + 2) IS NULL AS slept FROM sold;
--> waits 200 ms
[b] SELECT id FROM seats WHERE id = 1 FOR UPDATE SKIP LOCKED;
--> id:int4
--> 1
[b] SELECT id FROM seats WHERE id = 1 FOR UPDATE NOWAIT;
--> id:int4
--> 1
...
--> slept:bool
--> f
-- This one comes to want the row, which another has taken meanwhile.
BEGIN;
--> BEGIN
UPDATE seats SET buyer = 'Cy' WHERE id = 1 AND pg_sleep(id + 1) IS NOT NULL;
--> waits 200 ms
[b] BEGIN; SELECT id FROM seats WHERE id = 1 FOR UPDATE NOWAIT;
--> BEGIN
--> id:int4
--> 1
[b] SELECT pg_sleep(2.5) IS NULL AS slept;
--> slept:bool
--> f
...
--> waits
[b] ROLLBACK;
--> ROLLBACK
...
--> UPDATE 1
COMMIT;
--> COMMIT
