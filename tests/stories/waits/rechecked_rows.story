=== a_join_that_has_waited_for_a_moving_row_takes_no_new_rows
-- Fixed (S2): under PostgreSQL's READ COMMITTED, a DELETE with a join that waits for a row which moves to another partition also deletes a row that was added meanwhile.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[mover] \connect
[deleter] \connect
[other] CREATE TABLE orders (id int, year int, fan int, PRIMARY KEY (id, year)) PARTITION BY RANGE (year);
--> CREATE TABLE
[other] CREATE TABLE early PARTITION OF orders FOR VALUES FROM (2030) TO (2040);
--> CREATE TABLE
[other] CREATE TABLE late PARTITION OF orders DEFAULT;
--> CREATE TABLE
[other] CREATE TABLE banned (fan int PRIMARY KEY);
--> CREATE TABLE
[other] INSERT INTO banned VALUES (7);
--> INSERT 0 1
[other] INSERT INTO orders VALUES (1, 2030, 7);
--> INSERT 0 1
[mover] BEGIN;
--> BEGIN
[mover] UPDATE orders SET year = 2040;
--> UPDATE 1
[deleter] DELETE FROM orders USING banned WHERE orders.fan = banned.fan RETURNING id;
--> waits
[other] SELECT pg_blocking_pids({deleter.pid});
--> pg_blocking_pids:int4[]
--> {{mover.pid}}
[other] INSERT INTO orders VALUES (2, 2030, 7);
--> INSERT 0 1
[mover] COMMIT;
--> COMMIT
[deleter] ...
--> id:int4
--> 1
--[postgres]> ERROR 40001

=== a_join_that_waited_for_a_change_of_its_table_goes_on
-- Fixed (S5): at PostgreSQL's READ COMMITTED, an `UPDATE … FROM`, a `DELETE … USING` or a join with `FOR UPDATE` gets 40001 after it has waited for an `ALTER TABLE`.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[writer] \connect
[admin] CREATE TABLE stock (id int PRIMARY KEY, n int);
--> CREATE TABLE
[admin] INSERT INTO stock VALUES (1, 0), (2, 0);
--> INSERT 0 2
[admin] CREATE TABLE sales (id int PRIMARY KEY, n int);
--> CREATE TABLE
[admin] INSERT INTO sales VALUES (1, 0), (2, 0);
--> INSERT 0 2
[admin] CREATE TABLE log (id int);
--> CREATE TABLE
[admin] BEGIN;
--> BEGIN
[admin] ALTER TABLE stock ADD extra0 int;
--> ALTER TABLE
[writer] BEGIN;
--> BEGIN
[writer] INSERT INTO log VALUES (1);
--> INSERT 0 1
[writer] UPDATE stock SET n = 1;
--> waits
[admin] COMMIT;
--> COMMIT
[writer] ...
--> UPDATE 2
[writer] ROLLBACK;
--> ROLLBACK
[admin] BEGIN;
--> BEGIN
[admin] ALTER TABLE stock ADD extra1 int;
--> ALTER TABLE
[writer] BEGIN;
--> BEGIN
[writer] INSERT INTO log VALUES (1);
--> INSERT 0 1
[writer] UPDATE stock SET n = sales.n FROM sales WHERE sales.id = stock.id;
--> waits
[admin] COMMIT;
--> COMMIT
[writer] ...
--> UPDATE 2
[writer] ROLLBACK;
--> ROLLBACK
[admin] BEGIN;
--> BEGIN
[admin] ALTER TABLE stock ADD extra2 int;
--> ALTER TABLE
[writer] BEGIN;
--> BEGIN
[writer] INSERT INTO log VALUES (1);
--> INSERT 0 1
[writer] SELECT 2 FROM stock JOIN sales USING (id) FOR UPDATE;
--> waits
[admin] COMMIT;
--> COMMIT
[writer] ...
--> ?column?:int4
--> 2
--> 2
[writer] ROLLBACK;
--> ROLLBACK
[admin] BEGIN;
--> BEGIN
[admin] ALTER TABLE stock ADD extra3 int;
--> ALTER TABLE
[writer] BEGIN;
--> BEGIN
[writer] INSERT INTO log VALUES (1);
--> INSERT 0 1
[writer] DELETE FROM stock USING sales WHERE sales.id = stock.id;
--> waits
[admin] COMMIT;
--> COMMIT
[writer] ...
--> DELETE 2
[writer] ROLLBACK;
--> ROLLBACK

=== a_locked_partition_keeps_out_a_lock_by_way_of_its_table
-- Fixed (S5): At PostgreSQL's READ COMMITTED, `LOCK TABLE` of a partition does not keep out a `FOR UPDATE` of its rows that names the partitioned table.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[other] \connect
[holder] CREATE TABLE seats (id int PRIMARY KEY) PARTITION BY RANGE (id);
--> CREATE TABLE
[holder] CREATE TABLE stalls PARTITION OF seats DEFAULT;
--> CREATE TABLE
[holder] INSERT INTO seats VALUES (1);
--> INSERT 0 1
[holder] BEGIN;
--> BEGIN
[holder] LOCK TABLE stalls IN EXCLUSIVE MODE;
--> LOCK TABLE
[other] SET lock_timeout = 500;
--> SET
[other] SELECT id FROM stalls FOR UPDATE;
--> ERROR 55P03
[other] SELECT id FROM seats FOR UPDATE;
--> ERROR 55P03

=== a_staged_insert_holds_its_parents_at_read_committed
-- Fixed (S5): At PostgreSQL's READ COMMITTED, an `INSERT … SELECT` of over half a megabyte into a table that its transaction has truncated locks no parent. A rival deletes the parent at once, and the load's COMMIT gets 40001.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE events (id int PRIMARY KEY);
--> CREATE TABLE
[a] INSERT INTO events VALUES (1);
--> INSERT 0 1
[a] CREATE TABLE seats (id int PRIMARY KEY, event int REFERENCES events, notes text);
--> CREATE TABLE
[a] CREATE INDEX ON seats (event);
--> CREATE INDEX
[a] BEGIN;
--> BEGIN
[a] TRUNCATE seats;
--> TRUNCATE TABLE
[a] INSERT INTO seats SELECT n, 1, repeat('x', 1000) FROM generate_series(1, 700) n;
--> INSERT 0 700
[b] SELECT id FROM events FOR UPDATE NOWAIT;
--> ERROR 55P03
[b] DELETE FROM events;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> ERROR 23503

=== a_writer_that_waited_for_a_partitions_change_goes_on
-- Fixed (S5): at PostgreSQL's READ COMMITTED, a write through a partitioned table waits for a change of one partition, and then fails with 40001.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[writer] \connect
[admin] CREATE TABLE orders (id int PRIMARY KEY, total int) PARTITION BY RANGE (id);
--> CREATE TABLE
[admin] CREATE TABLE orders_low PARTITION OF orders FOR VALUES FROM (0) TO (100);
--> CREATE TABLE
[admin] CREATE TABLE payments (id int);
--> CREATE TABLE
[admin] BEGIN;
--> BEGIN
[admin] CREATE INDEX ON orders_low (total);
--> CREATE INDEX
[writer] BEGIN;
--> BEGIN
[writer] INSERT INTO payments VALUES (0);
--> INSERT 0 1
[writer] INSERT INTO orders VALUES (0, 10);
--> waits
[admin] COMMIT;
--> COMMIT
[writer] ...
--> INSERT 0 1
[writer] COMMIT;
--> COMMIT
[admin] BEGIN;
--> BEGIN
[admin] ALTER TABLE orders_low ADD CHECK (total > 0);
--> ALTER TABLE
[writer] BEGIN;
--> BEGIN
[writer] INSERT INTO payments VALUES (1);
--> INSERT 0 1
[writer] INSERT INTO orders VALUES (1, 10);
--> waits
[admin] COMMIT;
--> COMMIT
[writer] ...
--> INSERT 0 1
[writer] COMMIT;
--> COMMIT
[admin] BEGIN;
--> BEGIN
[admin] TRUNCATE orders_low;
--> TRUNCATE TABLE
[writer] BEGIN;
--> BEGIN
[writer] INSERT INTO payments VALUES (2);
--> INSERT 0 1
[writer] INSERT INTO orders VALUES (2, 10);
--> waits
[admin] COMMIT;
--> COMMIT
[writer] ...
--> INSERT 0 1
[writer] COMMIT;
--> COMMIT

=== an_insert_that_has_waited_for_a_key_keeps_its_snapshot
-- Fixed (S2): At PostgreSQL's READ COMMITTED, an `INSERT … SELECT` that has waited for a rival's key also copies rows that were committed after it began.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[copier] \connect
[rival] CREATE TABLE orders (id int PRIMARY KEY);
--> CREATE TABLE
[rival] CREATE TABLE billed (id int PRIMARY KEY);
--> CREATE TABLE
[rival] INSERT INTO orders VALUES (1);
--> INSERT 0 1
[rival] BEGIN;
--> BEGIN
[rival] INSERT INTO billed VALUES (1);
--> INSERT 0 1
[copier] INSERT INTO billed SELECT id FROM orders ON CONFLICT DO NOTHING;
--> waits
[rival] INSERT INTO orders VALUES (2);
--> INSERT 0 1
[rival] COMMIT;
--> COMMIT
[copier] ...
--> INSERT 0 0

=== a_sharer_that_passes_a_waiter_still_keeps_it_out
-- Fixed (S5): a guard for the shared locks that go ahead of a waiter. That must wait until they have ended, even if it had been told that it was next.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[waiter] \connect
[sharer] \connect
[watcher] \connect
[holder] CREATE TABLE t (id int PRIMARY KEY);
--> CREATE TABLE
[holder] INSERT INTO t VALUES (1), (2);
--> INSERT 0 2
[holder] SELECT pg_advisory_lock(1);
--> pg_advisory_lock:void
-->
[holder] BEGIN;
--> BEGIN
[waiter] BEGIN;
--> BEGIN
[waiter] SELECT pg_advisory_xact_lock(1);
--> waits 800 ms
[holder] SELECT pg_advisory_xact_lock_shared(1);
--> pg_advisory_xact_lock_shared:void
-->
[holder] SELECT pg_advisory_unlock(1);
--> pg_advisory_unlock:bool
--> t
[waiter] ...
--> waits
[holder] COMMIT;
--> COMMIT
[waiter] ...
--> pg_advisory_xact_lock:void
-->
[watcher] SELECT pg_try_advisory_xact_lock_shared(1);
--> pg_try_advisory_xact_lock_shared:bool
--> f
[waiter] COMMIT;
--> COMMIT
[waiter] SELECT pg_advisory_unlock_all();
--> pg_advisory_unlock_all:void
-->
[holder] SELECT pg_advisory_lock(1);
--> pg_advisory_lock:void
-->
[holder] BEGIN;
--> BEGIN
[waiter] BEGIN;
--> BEGIN
[waiter] SELECT pg_advisory_xact_lock(1);
--> waits 800 ms
[holder] SELECT pg_advisory_xact_lock_shared(1);
--> pg_advisory_xact_lock_shared:void
-->
[holder] SELECT pg_advisory_unlock(1);
--> pg_advisory_unlock:bool
--> t
[waiter] ...
--> waits
[holder] ROLLBACK;
--> ROLLBACK
[waiter] ...
--> pg_advisory_xact_lock:void
-->
[watcher] SELECT pg_try_advisory_xact_lock_shared(1);
--> pg_try_advisory_xact_lock_shared:bool
--> f
[waiter] COMMIT;
--> COMMIT
[waiter] SELECT pg_advisory_unlock_all();
--> pg_advisory_unlock_all:void
-->
[holder] SELECT pg_advisory_lock(1);
--> pg_advisory_lock:void
-->
[holder] BEGIN;
--> BEGIN
[waiter] BEGIN;
--> BEGIN
[waiter] SELECT pg_advisory_xact_lock(1);
--> waits 800 ms
[holder] SELECT pg_advisory_xact_lock_shared(1);
--> pg_advisory_xact_lock_shared:void
-->
[holder] SELECT pg_advisory_unlock(1);
--> pg_advisory_unlock:bool
--> t
[holder] SELECT pg_advisory_lock(1);
--> pg_advisory_lock:void
-->
[waiter] ...
--> waits
[holder] ROLLBACK;
--> ROLLBACK
[waiter] ...
--> waits
[holder] SELECT pg_advisory_unlock(1);
--> pg_advisory_unlock:bool
--> t
[waiter] ...
--> pg_advisory_xact_lock:void
-->
[watcher] SELECT pg_try_advisory_xact_lock_shared(1);
--> pg_try_advisory_xact_lock_shared:bool
--> f
[waiter] COMMIT;
--> COMMIT
[waiter] SELECT pg_advisory_unlock_all();
--> pg_advisory_unlock_all:void
-->
[holder] SELECT pg_advisory_lock(1);
--> pg_advisory_lock:void
-->
[holder] BEGIN;
--> BEGIN
[waiter] BEGIN;
--> BEGIN
[waiter] SELECT pg_advisory_lock(1);
--> waits 800 ms
[holder] SELECT pg_advisory_xact_lock_shared(1);
--> pg_advisory_xact_lock_shared:void
-->
[holder] SELECT pg_advisory_unlock(1);
--> pg_advisory_unlock:bool
--> t
[waiter] ...
--> waits
[holder] COMMIT;
--> COMMIT
[waiter] ...
--> pg_advisory_lock:void
-->
[watcher] SELECT pg_try_advisory_xact_lock_shared(1);
--> pg_try_advisory_xact_lock_shared:bool
--> f
[waiter] COMMIT;
--> COMMIT
[waiter] SELECT pg_advisory_unlock_all();
--> pg_advisory_unlock_all:void
-->
[holder] SELECT pg_advisory_lock(1);
--> pg_advisory_lock:void
-->
[holder] BEGIN;
--> BEGIN
[waiter] BEGIN;
--> BEGIN
[waiter] SELECT pg_advisory_lock(1);
--> waits 800 ms
[holder] SELECT pg_advisory_xact_lock_shared(1);
--> pg_advisory_xact_lock_shared:void
-->
[holder] SELECT pg_advisory_unlock(1);
--> pg_advisory_unlock:bool
--> t
[waiter] ...
--> waits
[holder] ROLLBACK;
--> ROLLBACK
[waiter] ...
--> pg_advisory_lock:void
-->
[watcher] SELECT pg_try_advisory_xact_lock_shared(1);
--> pg_try_advisory_xact_lock_shared:bool
--> f
[waiter] COMMIT;
--> COMMIT
[waiter] SELECT pg_advisory_unlock_all();
--> pg_advisory_unlock_all:void
-->
[holder] SELECT pg_advisory_lock(1);
--> pg_advisory_lock:void
-->
[holder] BEGIN;
--> BEGIN
[waiter] BEGIN;
--> BEGIN
[waiter] SELECT pg_advisory_lock(1);
--> waits 800 ms
[holder] SELECT pg_advisory_xact_lock_shared(1);
--> pg_advisory_xact_lock_shared:void
-->
[holder] SELECT pg_advisory_unlock(1);
--> pg_advisory_unlock:bool
--> t
[holder] SELECT pg_advisory_lock(1);
--> pg_advisory_lock:void
-->
[waiter] ...
--> waits
[holder] ROLLBACK;
--> ROLLBACK
[waiter] ...
--> waits
[holder] SELECT pg_advisory_unlock(1);
--> pg_advisory_unlock:bool
--> t
[waiter] ...
--> pg_advisory_lock:void
-->
[watcher] SELECT pg_try_advisory_xact_lock_shared(1);
--> pg_try_advisory_xact_lock_shared:bool
--> f
[waiter] COMMIT;
--> COMMIT
[waiter] SELECT pg_advisory_unlock_all();
--> pg_advisory_unlock_all:void
-->
[holder] BEGIN;
--> BEGIN
[holder] SELECT pg_advisory_xact_lock_shared(2);
--> pg_advisory_xact_lock_shared:void
-->
[sharer] BEGIN;
--> BEGIN
[sharer] SELECT FROM t WHERE id = 2 FOR UPDATE;
-->
-->
[waiter] BEGIN;
--> BEGIN
[waiter] SELECT pg_advisory_xact_lock(2);
--> waits 800 ms
[sharer] SELECT pg_advisory_xact_lock_shared(2);
--> waits
[watcher] SELECT cardinality(pg_blocking_pids({sharer.pid})) > 0;
--> ?column?:bool
--> t
[holder] SELECT FROM t WHERE id = 2 FOR UPDATE;
--> waits
[sharer] ...
--> pg_advisory_xact_lock_shared:void
-->
[waiter] ...
--> waits
[sharer] COMMIT;
--> COMMIT
[holder] ...
-->
-->
[holder] COMMIT;
--> COMMIT
[waiter] ...
--> pg_advisory_xact_lock:void
-->
[waiter] COMMIT;
--> COMMIT
[holder] BEGIN;
--> BEGIN
[holder] SELECT FROM t WHERE id = 1 FOR SHARE;
-->
-->
[sharer] BEGIN;
--> BEGIN
[sharer] SELECT FROM t WHERE id = 2 FOR UPDATE;
-->
-->
[waiter] BEGIN;
--> BEGIN
[waiter] SELECT FROM t WHERE id = 1 FOR UPDATE;
--> waits 800 ms
[sharer] SELECT FROM t WHERE id = 1 FOR SHARE;
--> waits
--[postgres]>
--[postgres]>
[watcher] SELECT cardinality(pg_blocking_pids({sharer.pid})) > 0;
--> ?column?:bool
--> t
--[postgres]> ?column?:bool
--[postgres]> f
[holder] SELECT FROM t WHERE id = 2 FOR UPDATE;
--> waits
[sharer] ...
-->
-->
--[postgres]> idle
[waiter] ...
--> waits
[sharer] COMMIT;
--> COMMIT
[holder] ...
-->
-->
[holder] COMMIT;
--> COMMIT
[waiter] ...
-->
-->
[waiter] COMMIT;
--> COMMIT
[holder] BEGIN;
--> BEGIN
[holder] LOCK t IN ROW EXCLUSIVE MODE;
--> LOCK TABLE
[sharer] BEGIN;
--> BEGIN
[sharer] SELECT FROM t WHERE id = 2 FOR UPDATE;
-->
-->
[waiter] BEGIN;
--> BEGIN
[waiter] LOCK t IN SHARE MODE;
--> waits 800 ms
[sharer] LOCK t IN ROW EXCLUSIVE MODE;
--> waits
[watcher] SELECT cardinality(pg_blocking_pids({sharer.pid})) > 0;
--> ?column?:bool
--> t
[holder] SELECT FROM t WHERE id = 2 FOR UPDATE;
--> waits
[sharer] ...
--> LOCK TABLE
[waiter] ...
--> waits
[sharer] COMMIT;
--> COMMIT
[holder] ...
-->
-->
[holder] COMMIT;
--> COMMIT
[waiter] ...
--> LOCK TABLE
[waiter] COMMIT;
--> COMMIT

=== a_wait_behind_another_waiter_is_shown
-- Fixed (S5): `pg_blocking_pids` does not name a waiter that is ahead in the queue.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[c] \connect
[watcher] \connect
[a] CREATE TABLE t ();
--> CREATE TABLE
[a] BEGIN; LOCK t IN SHARE MODE;
--> BEGIN
--> LOCK TABLE
[b] BEGIN; LOCK t IN EXCLUSIVE MODE; COMMIT;
--> waits
[c] BEGIN; LOCK t IN SHARE MODE; COMMIT;
--> waits
[watcher] SELECT {b.pid} = ANY (pg_blocking_pids({c.pid}));
--> ?column?:bool
--> t
[a] COMMIT;
--> COMMIT
[b] ...
--> BEGIN
--> LOCK TABLE
--> COMMIT
[c] ...
--> BEGIN
--> LOCK TABLE
--> COMMIT

=== a_waiting_delete_spares_a_row_that_was_deleted_and_inserted_again
-- Fixed (S2): under PostgreSQL's READ COMMITTED, a DELETE that has waited removes a row that its rival deleted and inserted again with the same key.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE tags (id int PRIMARY KEY);
--> CREATE TABLE
[a] INSERT INTO tags VALUES (1);
--> INSERT 0 1
[a] BEGIN;
--> BEGIN
[a] DELETE FROM tags;
--> DELETE 1
[a] INSERT INTO tags VALUES (1), (2);
--> INSERT 0 2
[b] DELETE FROM tags;
--> waits 900 ms
[a] COMMIT;
--> COMMIT
[b] ...
--> DELETE 0

=== a_waiting_delete_spares_rows_inserted_meanwhile
-- Fixed (S2): at READ COMMITTED a statement that has waited for a row is run again at a newer snapshot, so DELETE removes rows that were inserted after it began.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE carts (id int PRIMARY KEY, n int); INSERT INTO carts VALUES (1, 0);
--> CREATE TABLE
--> INSERT 0 1
[a] BEGIN; UPDATE carts SET n = 1 WHERE id = 1; INSERT INTO carts VALUES (2, 0);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] DELETE FROM carts;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> DELETE 1
[a] SELECT id FROM carts;
--> id:int4
--> 2

=== a_waiting_query_gives_its_rows_in_the_order_that_it_found
-- Fixed (S2): at READ COMMITTED, a query with ORDER BY and FOR UPDATE that has waited sorts its rows by their new values, unless it has a LIMIT.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE parcels (id int PRIMARY KEY, weight int);
--> CREATE TABLE
[a] DELETE FROM parcels; INSERT INTO parcels VALUES (1, 10), (2, 20), (3, 30);
--> DELETE 0
--> INSERT 0 3
[a] BEGIN; UPDATE parcels SET weight = 99 WHERE id = 2;
--> BEGIN
--> UPDATE 1
[b] SELECT id FROM parcels ORDER BY weight FOR UPDATE;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> id:int4
--> 1
--> 2
--> 3
[a] DELETE FROM parcels; INSERT INTO parcels VALUES (1, 10), (2, 20), (3, 30);
--> DELETE 3
--> INSERT 0 3
[a] BEGIN; UPDATE parcels SET weight = 99 WHERE id = 2;
--> BEGIN
--> UPDATE 1
[b] SELECT id FROM parcels ORDER BY weight FOR SHARE;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> id:int4
--> 1
--> 2
--> 3
[a] DELETE FROM parcels; INSERT INTO parcels VALUES (1, 10), (2, 20), (3, 30);
--> DELETE 3
--> INSERT 0 3
[a] BEGIN; UPDATE parcels SET weight = 99 WHERE id = 2;
--> BEGIN
--> UPDATE 1
[b] SELECT id FROM parcels ORDER BY weight LIMIT 3 FOR UPDATE;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> id:int4
--> 1
--> 2
--> 3

=== a_waiting_statement_of_any_shape_spares_rows_inserted_meanwhile
-- Fixed (S2): at READ COMMITTED, some statements that have waited still take rows that were inserted meanwhile: MERGE, and those with a volatile condition, a lock under LIMIT, or locks or writes in several places.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE carts (id int PRIMARY KEY, n int); CREATE TABLE expired (cart int);
--> CREATE TABLE
--> CREATE TABLE
[a] DELETE FROM carts; DELETE FROM expired; INSERT INTO carts VALUES (1, 0); INSERT INTO expired VALUES (1), (2);
--> DELETE 0
--> DELETE 0
--> INSERT 0 1
--> INSERT 0 2
[a] BEGIN; UPDATE carts SET n = 1; INSERT INTO carts VALUES (2, 0);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] MERGE INTO carts USING expired ON cart = id WHEN MATCHED THEN DELETE;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> MERGE 1
[a] DELETE FROM carts; DELETE FROM expired; INSERT INTO carts VALUES (1, 0); INSERT INTO expired VALUES (1), (2);
--> DELETE 1
--> DELETE 2
--> INSERT 0 1
--> INSERT 0 2
[a] BEGIN; UPDATE carts SET n = 1; INSERT INTO carts VALUES (2, 0);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] DELETE FROM carts WHERE random() < 2;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> DELETE 1
[a] DELETE FROM carts; DELETE FROM expired; INSERT INTO carts VALUES (1, 0); INSERT INTO expired VALUES (1), (2);
--> DELETE 1
--> DELETE 2
--> INSERT 0 1
--> INSERT 0 2
[a] BEGIN; UPDATE carts SET n = 1; INSERT INTO carts VALUES (2, 0);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] SELECT count(*) FROM (SELECT FROM carts LIMIT 9 FOR UPDATE) held;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> count:int8
--> 1
[a] DELETE FROM carts; DELETE FROM expired; INSERT INTO carts VALUES (1, 0); INSERT INTO expired VALUES (1), (2);
--> DELETE 2
--> DELETE 2
--> INSERT 0 1
--> INSERT 0 2
[a] BEGIN; UPDATE carts SET n = 1; INSERT INTO carts VALUES (2, 0);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] SELECT count(*) FROM (SELECT FROM carts JOIN expired ON cart = id FOR UPDATE) held;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> count:int8
--> 1
[a] DELETE FROM carts; DELETE FROM expired; INSERT INTO carts VALUES (1, 0); INSERT INTO expired VALUES (1), (2);
--> DELETE 2
--> DELETE 2
--> INSERT 0 1
--> INSERT 0 2
[a] BEGIN; UPDATE carts SET n = 1; INSERT INTO carts VALUES (2, 0);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] WITH gone AS (DELETE FROM expired) DELETE FROM carts USING expired WHERE cart = id;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> DELETE 1

=== a_waiting_statement_takes_no_new_row_after_a_key_has_moved
-- Fixed (S2): under PostgreSQL's READ COMMITTED, a statement that has waited for a row may take rows that were inserted meanwhile, if a primary key of its table was changed too. It then also joins its rows anew, and with a LIMIT sorts them anew.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE carts (id int PRIMARY KEY, n int);
--> CREATE TABLE
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 0), (2, 0), (3, 0);
--> DELETE 0
--> INSERT 0 3
[a] BEGIN; UPDATE carts SET id = 12 WHERE id = 2; INSERT INTO carts VALUES (9, 0);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] WITH done AS (UPDATE carts SET n = 1 WHERE random() < 2 RETURNING id) SELECT id FROM done ORDER BY id;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> id:int4
--> 1
--> 3
--> 12
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 0), (2, 0), (3, 0);
--> DELETE 4
--> INSERT 0 3
[a] BEGIN; UPDATE carts SET id = 12 WHERE id = 2; INSERT INTO carts VALUES (9, 0);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] SELECT id FROM carts ORDER BY id LIMIT 2 FOR UPDATE;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> id:int4
--> 1
--> 12

=== a_waiting_statement_takes_no_new_row_after_very_many_keys_have_moved
-- Fixed (S2): under PostgreSQL's READ COMMITTED, a statement that has waited may still take rows that were inserted meanwhile, if one transaction has changed more than about 10,000 primary keys, or the checkers have forgotten a change of one.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE carts (id int, padding text, n int, PRIMARY KEY (id, padding));
--> CREATE TABLE
[a] INSERT INTO carts SELECT n, repeat('x', 4000), 0 FROM generate_series(1, 100) n;
--> INSERT 0 100
[a] BEGIN; UPDATE carts SET id = id + 1000; INSERT INTO carts VALUES (0, '', 0);
--> BEGIN
--> UPDATE 100
--> INSERT 0 1
[b] UPDATE carts SET n = 1 WHERE random() < 2;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 100

=== a_waiting_update_computes_and_finds_as_postgresql_does
-- Fixed (S2): at READ COMMITTED, a subquery in the SET of an UPDATE that has waited sees the rival's commit, and a lone update of a counter changes a row that the rival has deleted and inserted again.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE carts (id int PRIMARY KEY, n int);
--> CREATE TABLE
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 0), (2, 0);
--> DELETE 0
--> INSERT 0 2
[a] BEGIN; UPDATE carts SET n = 5;
--> BEGIN
--> UPDATE 2
[b] UPDATE carts SET n = (SELECT n FROM carts WHERE id = 2) WHERE id = 1;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 1
[a] SELECT n FROM carts WHERE id = 1;
--> n:int4
--> 0
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 0), (2, 0);
--> DELETE 2
--> INSERT 0 2
[a] BEGIN; DELETE FROM carts; INSERT INTO carts VALUES (1, 0);
--> BEGIN
--> DELETE 2
--> INSERT 0 1
[b] UPDATE carts SET n = n + 1 WHERE id = 1;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 0
[a] SELECT n FROM carts WHERE id = 1;
--> n:int4
--> 0

=== a_waiting_write_misses_no_row_of_very_many_that_have_moved
-- Fixed (S1): under PostgreSQL's READ COMMITTED, a write that has waited must change every row, even if its rival has moved more of them than a commit tells of.
\except tiny: its UPDATE would rewrite the table, which fails the other writer and does not wait
[b] \connect
[a] CREATE TABLE carts (id int, padding text, n int, PRIMARY KEY (id, padding));
--> CREATE TABLE
[a] DELETE FROM carts;
--> DELETE 0
[a] INSERT INTO carts SELECT n, repeat('x', 4000), 0 FROM generate_series(1, 100) n;
--> INSERT 0 100
[a] BEGIN; UPDATE carts SET id = id + 1000;
--> BEGIN
--> UPDATE 100
[b] UPDATE carts SET n = n + 1;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 100
[a] SELECT count(*) FROM carts WHERE n = 1;
--> count:int8
--> 100
[a] DELETE FROM carts;
--> DELETE 100
[a] INSERT INTO carts SELECT n, repeat('x', 4000), 0 FROM generate_series(1, 100) n;
--> INSERT 0 100
[a] BEGIN; UPDATE carts SET id = id + 1000;
--> BEGIN
--> UPDATE 100
[b] UPDATE carts SET n = n + 1 WHERE random() < 2;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 100
[a] SELECT count(*) FROM carts WHERE n = 1;
--> count:int8
--> 100
[a] DELETE FROM carts;
--> DELETE 100
[a] INSERT INTO carts SELECT n, repeat('x', 4000), 0 FROM generate_series(1, 100) n;
--> INSERT 0 100
[a] BEGIN; UPDATE carts SET id = id + 1000;
--> BEGIN
--> UPDATE 100
[b] UPDATE carts SET n = n + 1 FROM (VALUES (0)) zero (z) WHERE z = n;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 100
[a] SELECT count(*) FROM carts WHERE n = 1;
--> count:int8
--> 100
[a] DELETE FROM carts;
--> DELETE 100
[a] INSERT INTO carts SELECT n, repeat('x', 4000), 0 FROM generate_series(1, 100) n;
--> INSERT 0 100
[a] BEGIN; UPDATE carts SET id = id + 1000 WHERE id <= 20; UPDATE carts SET id = id + 2000;
--> BEGIN
--> UPDATE 20
--> UPDATE 100
[b] UPDATE carts SET n = n + 1;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 100
[a] SELECT count(*) FROM carts WHERE n = 1;
--> count:int8
--> 100
[a] DELETE FROM carts;
--> DELETE 100
[a] INSERT INTO carts SELECT n, repeat('x', 4000), 0 FROM generate_series(1, 100) n;
--> INSERT 0 100
[a] BEGIN; UPDATE carts SET id = id + 1000 WHERE id <= 20; UPDATE carts SET id = id + 2000;
--> BEGIN
--> UPDATE 20
--> UPDATE 100
[b] UPDATE carts SET n = n + 1 WHERE random() < 2;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 100
[a] SELECT count(*) FROM carts WHERE n = 1;
--> count:int8
--> 100
[a] DELETE FROM carts;
--> DELETE 100
[a] INSERT INTO carts SELECT n, repeat('x', 4000), 0 FROM generate_series(1, 100) n;
--> INSERT 0 100
[a] BEGIN; UPDATE carts SET id = id + 1000 WHERE id <= 20; UPDATE carts SET id = id + 2000;
--> BEGIN
--> UPDATE 20
--> UPDATE 100
[b] UPDATE carts SET n = n + 1 FROM (VALUES (0)) zero (z) WHERE z = n;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 100
[a] SELECT count(*) FROM carts WHERE n = 1;
--> count:int8
--> 100
[a] DELETE FROM carts;
--> DELETE 100
[a] INSERT INTO carts SELECT n, repeat('x', 4000), 0 FROM generate_series(1, 100) n;
--> INSERT 0 100
[a] BEGIN; UPDATE carts SET id = id + 1000; UPDATE carts SET id = id - 1000 WHERE id = 1001;
--> BEGIN
--> UPDATE 100
--> UPDATE 1
[b] UPDATE carts SET n = n + 1;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 100
[a] SELECT count(*) FROM carts WHERE n = 1;
--> count:int8
--> 100
[a] DELETE FROM carts;
--> DELETE 100
[a] INSERT INTO carts SELECT n, repeat('x', 4000), 0 FROM generate_series(1, 100) n;
--> INSERT 0 100
[a] BEGIN; UPDATE carts SET id = id + 1000; UPDATE carts SET id = id - 1000 WHERE id = 1001;
--> BEGIN
--> UPDATE 100
--> UPDATE 1
[b] UPDATE carts SET n = n + 1 WHERE random() < 2;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 100
[a] SELECT count(*) FROM carts WHERE n = 1;
--> count:int8
--> 100
[a] DELETE FROM carts;
--> DELETE 100
[a] INSERT INTO carts SELECT n, repeat('x', 4000), 0 FROM generate_series(1, 100) n;
--> INSERT 0 100
[a] BEGIN; UPDATE carts SET id = id + 1000; UPDATE carts SET id = id - 1000 WHERE id = 1001;
--> BEGIN
--> UPDATE 100
--> UPDATE 1
[b] UPDATE carts SET n = n + 1 FROM (VALUES (0)) zero (z) WHERE z = n;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 100
[a] SELECT count(*) FROM carts WHERE n = 1;
--> count:int8
--> 100

=== a_waiting_write_tells_a_moved_row_from_a_new_one
-- Fixed (S2): at READ COMMITTED, a plain write that has waited for a row takes every row that was inserted meanwhile, if a primary key of its table was changed too.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE carts (id int PRIMARY KEY, n int);
--> CREATE TABLE
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 1), (2, 2), (3, 3);
--> DELETE 0
--> INSERT 0 3
[a] BEGIN; UPDATE carts SET id = 12 WHERE id = 2; INSERT INTO carts VALUES (9, 0);
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
[b] UPDATE carts SET n = -1 WHERE true;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 3
[a] SELECT array_agg(id ORDER BY id) FROM carts WHERE n = -1;
--> array_agg:int4[]
--> {1,3,12}
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 1), (2, 2), (3, 3);
--> DELETE 4
--> INSERT 0 3
[a] BEGIN; UPDATE carts SET id = 12 WHERE id = 2; INSERT INTO carts VALUES (9, 0); UPDATE carts SET n = 5 WHERE id = 1;
--> BEGIN
--> UPDATE 1
--> INSERT 0 1
--> UPDATE 1
[b] UPDATE carts SET n = -1 WHERE id NOT IN (2, 12);
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 2
[a] SELECT array_agg(id ORDER BY id) FROM carts WHERE n = -1;
--> array_agg:int4[]
--> {1,3}
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 1), (2, 2), (3, 3);
--> DELETE 4
--> INSERT 0 3
[a] BEGIN; UPDATE carts SET id = id + 100; UPDATE carts SET id = id + 100 WHERE id = 102;
--> BEGIN
--> UPDATE 3
--> UPDATE 1
[b] UPDATE carts SET n = -1 WHERE true;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 3
[a] SELECT array_agg(id ORDER BY id) FROM carts WHERE n = -1;
--> array_agg:int4[]
--> {101,103,202}
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 1), (2, 2), (3, 3);
--> DELETE 3
--> INSERT 0 3
[a] BEGIN; UPDATE carts SET id = 4 WHERE id = 3; UPDATE carts SET id = 3 WHERE id = 2; UPDATE carts SET id = 2 WHERE id = 4;
--> BEGIN
--> UPDATE 1
--> UPDATE 1
--> UPDATE 1
[b] UPDATE carts SET n = -1 WHERE n = 2;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 1
[a] SELECT array_agg(id ORDER BY id) FROM carts WHERE n = -1;
--> array_agg:int4[]
--> {3}

=== a_write_that_waits_twice_misses_no_moved_row
-- Fixed (S1): at READ COMMITTED, an UPDATE that is run again, and then has to wait once more, misses a row whose primary key is changed during that second wait.
[second] \connect
[writer] \connect
[watcher] \connect
[first] CREATE TABLE carts (id int PRIMARY KEY, n int); INSERT INTO carts VALUES (1, 0), (2, 0), (3, 0);
--> CREATE TABLE
--> INSERT 0 3
[first] BEGIN; DELETE FROM carts WHERE id = 1;
--> BEGIN
--> DELETE 1
[writer] UPDATE carts SET n = n + 1;
--> waits 900 ms
[second] BEGIN; UPDATE carts SET id = 13 WHERE id = 3;
--> BEGIN
--> UPDATE 1
[first] COMMIT;
--> COMMIT
[writer] ...
--> waits
[second] COMMIT;
--> COMMIT
[writer] ...
--> UPDATE 2
[watcher] SELECT * FROM carts ORDER BY id;
--> id:int4 | n:int4
--> 2 | 1
--> 13 | 1

=== every_part_of_a_waiting_statement_keeps_to_its_rows
-- Fixed (S2): at READ COMMITTED, more shapes of statement that have waited see a rival's other rows, or take one that only the rival's change has made match.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[watcher] \connect
[a] CREATE TABLE carts (id int PRIMARY KEY, n int); CREATE TABLE log (n int, place serial);
--> CREATE TABLE
--> CREATE TABLE
[a] CREATE TABLE sizes (size int PRIMARY KEY); INSERT INTO sizes VALUES (1), (2), (4);
--> CREATE TABLE
--> INSERT 0 3
[a] CREATE FUNCTION yes() RETURNS bool LANGUAGE plpgsql AS 'begin RETURN true; END';
--> CREATE FUNCTION
[a] CREATE FUNCTION total() RETURNS int STABLE LANGUAGE plpgsql AS 'begin RETURN (SELECT sum(n) FROM carts); END';
--> CREATE FUNCTION
[a] DELETE FROM log; DELETE FROM carts; INSERT INTO carts VALUES (1, 0), (2, 1), (3, 3);
--> DELETE 0
--> DELETE 0
--> INSERT 0 3
[a] BEGIN; UPDATE carts SET n = n + 5 WHERE id > 1; INSERT INTO carts VALUES (9, 1);
--> BEGIN
--> UPDATE 2
--> INSERT 0 1
[b] UPDATE carts SET n = total() WHERE id = 2 RETURNING n;
--> waits
[watcher] SELECT cardinality(pg_blocking_pids({b.pid})) > 0;
--> ?column?:bool
--> t
[a] COMMIT;
--> COMMIT
[b] ...
--> n:int4
--> 4
[a] DELETE FROM log; DELETE FROM carts; INSERT INTO carts VALUES (1, 0), (2, 1), (3, 3);
--> DELETE 0
--> DELETE 4
--> INSERT 0 3
[a] BEGIN; UPDATE carts SET n = n + 5 WHERE id > 1; INSERT INTO carts VALUES (9, 1);
--> BEGIN
--> UPDATE 2
--> INSERT 0 1
[b] UPDATE carts SET n = n WHERE id = 2 RETURNING (SELECT count(*) FROM carts);
--> waits
[watcher] SELECT cardinality(pg_blocking_pids({b.pid})) > 0;
--> ?column?:bool
--> t
[a] COMMIT;
--> COMMIT
[b] ...
--> count:int8
--> 3
[a] DELETE FROM log; DELETE FROM carts; INSERT INTO carts VALUES (1, 0), (2, 1), (3, 3);
--> DELETE 0
--> DELETE 4
--> INSERT 0 3
[a] BEGIN; UPDATE carts SET n = n + 5 WHERE id > 1; INSERT INTO carts VALUES (9, 1);
--> BEGIN
--> UPDATE 2
--> INSERT 0 1
[b] UPDATE carts SET n = (SELECT n FROM carts WHERE id = 3 FOR UPDATE) + 100 * total() WHERE id = 2 RETURNING n;
--> waits
[watcher] SELECT cardinality(pg_blocking_pids({b.pid})) > 0;
--> ?column?:bool
--> t
[a] COMMIT;
--> COMMIT
[b] ...
--> n:int4
--> 408
[a] DELETE FROM log; DELETE FROM carts; INSERT INTO carts VALUES (1, 0), (2, 1), (3, 3);
--> DELETE 0
--> DELETE 4
--> INSERT 0 3
[a] BEGIN; UPDATE carts SET n = n + 5 WHERE id > 1; INSERT INTO carts VALUES (9, 1);
--> BEGIN
--> UPDATE 2
--> INSERT 0 1
[b] SELECT n + 100 * total() FROM carts WHERE id = 2 FOR UPDATE;
--> waits
[watcher] SELECT cardinality(pg_blocking_pids({b.pid})) > 0;
--> ?column?:bool
--> t
[a] COMMIT;
--> COMMIT
[b] ...
--> ?column?:int4
--> 406
[a] DELETE FROM log; DELETE FROM carts; INSERT INTO carts VALUES (1, 0), (2, 1), (3, 3);
--> DELETE 0
--> DELETE 4
--> INSERT 0 3
[a] BEGIN; UPDATE carts SET n = n + 5 WHERE id > 1; INSERT INTO carts VALUES (9, 1);
--> BEGIN
--> UPDATE 2
--> INSERT 0 1
[b] SELECT id FROM carts LEFT JOIN sizes ON size = n WHERE size IS NULL ORDER BY id LIMIT 9 FOR UPDATE OF carts;
--> waits
[watcher] SELECT cardinality(pg_blocking_pids({b.pid})) > 0;
--> ?column?:bool
--> t
[a] COMMIT;
--> COMMIT
[b] ...
--> id:int4
--> 1
--> 3
[a] DELETE FROM log; DELETE FROM carts; INSERT INTO carts VALUES (1, 0), (2, 1), (3, 3);
--> DELETE 0
--> DELETE 4
--> INSERT 0 3
[a] BEGIN; UPDATE carts SET n = n + 5 WHERE id > 1; INSERT INTO carts VALUES (9, 1);
--> BEGIN
--> UPDATE 2
--> INSERT 0 1
[b] SELECT id FROM carts WHERE id = 2 AND NOT EXISTS (SELECT FROM sizes WHERE size = n) LIMIT 9 FOR UPDATE;
--> id:int4
[a] COMMIT;
--> COMMIT
[a] DELETE FROM log; DELETE FROM carts; INSERT INTO carts VALUES (1, 0), (2, 1), (3, 3);
--> DELETE 0
--> DELETE 4
--> INSERT 0 3
[a] BEGIN; UPDATE carts SET n = n + 5 WHERE id > 1; INSERT INTO carts VALUES (9, 1);
--> BEGIN
--> UPDATE 2
--> INSERT 0 1
[b] SELECT size FROM carts JOIN sizes ON size BETWEEN 0 AND n WHERE id = 2 LIMIT 9 FOR UPDATE OF carts;
--> waits
[watcher] SELECT cardinality(pg_blocking_pids({b.pid})) > 0;
--> ?column?:bool
--> t
[a] COMMIT;
--> COMMIT
[b] ...
--> size:int4
--> 1
[a] DELETE FROM log; DELETE FROM carts; INSERT INTO carts VALUES (1, 0), (2, 1), (3, 3);
--> DELETE 0
--> DELETE 4
--> INSERT 0 3
[a] BEGIN; UPDATE carts SET n = n + 5 WHERE id > 1; INSERT INTO carts VALUES (9, 1);
--> BEGIN
--> UPDATE 2
--> INSERT 0 1
[b] DO $$ DECLARE r record; BEGIN FOR r IN SELECT n + size AS n FROM carts JOIN sizes ON size <= n WHERE yes() ORDER BY id, size FOR UPDATE OF carts LOOP INSERT INTO log VALUES (r.n); END LOOP; END $$;
--> waits
[watcher] SELECT cardinality(pg_blocking_pids({b.pid})) > 0;
--> ?column?:bool
--> t
[a] COMMIT;
--> COMMIT
[b] ...
--> DO
[b] SELECT n FROM log ORDER BY place;
--> n:int4
--> 7
--> 9
--> 10
[a] DELETE FROM log; DELETE FROM carts; INSERT INTO carts VALUES (1, 0), (2, 1), (3, 3);
--> DELETE 3
--> DELETE 4
--> INSERT 0 3
[a] BEGIN; UPDATE carts SET n = n + 5 WHERE id > 1; INSERT INTO carts VALUES (9, 1);
--> BEGIN
--> UPDATE 2
--> INSERT 0 1
[b] DO $$ DECLARE r record; BEGIN FOR r IN WITH mine AS (SELECT n FROM carts ORDER BY id FOR UPDATE) TABLE mine LOOP INSERT INTO log VALUES (r.n); END LOOP; END $$;
--> waits
[watcher] SELECT cardinality(pg_blocking_pids({b.pid})) > 0;
--> ?column?:bool
--> t
[a] COMMIT;
--> COMMIT
[b] ...
--> DO
[b] SELECT n FROM log ORDER BY place;
--> n:int4
--> 0
--> 6
--> 8
[a] DELETE FROM log; DELETE FROM carts; INSERT INTO carts VALUES (1, 0), (2, 1), (3, 3);
--> DELETE 3
--> DELETE 4
--> INSERT 0 3
[a] BEGIN; UPDATE carts SET n = n + 5 WHERE id > 1; INSERT INTO carts VALUES (9, 1);
--> BEGIN
--> UPDATE 2
--> INSERT 0 1
[b] DO $$ DECLARE r record; BEGIN FOR r IN SELECT * FROM carts ORDER BY id FOR NO KEY UPDATE LOOP INSERT INTO log SELECT r.n + n FROM carts WHERE id = 9; UPDATE carts SET n = -1 WHERE n = 1 AND r.id = 1; END LOOP; END $$;
--> waits
[watcher] SELECT cardinality(pg_blocking_pids({b.pid})) > 0;
--> ?column?:bool
--> t
[a] COMMIT;
--> COMMIT
[b] ...
--> DO
[b] SELECT n FROM log ORDER BY place;
--> n:int4
--> 7
--> 9

=== the_last_shapes_of_waiting_statement_keep_to_their_rows
-- Fixed (S2): at READ COMMITTED, a few statements that have waited still take other rows than PostgreSQL's: a lone update of a counter, a routine's loop, a routine's statement that calls a volatile routine, and one whose rows a rival has reordered or made to match.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE carts (id int PRIMARY KEY, n int, marks int DEFAULT 0);
--> CREATE TABLE
[a] CREATE FUNCTION yes() RETURNS bool LANGUAGE plpgsql AS 'begin RETURN true; END';
--> CREATE FUNCTION
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 0), (2, 1);
--> DELETE 0
--> INSERT 0 2
[a] BEGIN; UPDATE carts SET n = 5 - id; INSERT INTO carts VALUES (3, 9);
--> BEGIN
--> UPDATE 2
--> INSERT 0 1
[b] UPDATE carts SET marks = marks + 1 WHERE id <> 2;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 1
[a] SELECT array_agg(id ORDER BY id) FROM carts WHERE marks > 0;
--> array_agg:int4[]
--> {1}
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 0), (2, 1);
--> DELETE 3
--> INSERT 0 2
[a] BEGIN; UPDATE carts SET n = 5 - id; INSERT INTO carts VALUES (3, 9);
--> BEGIN
--> UPDATE 2
--> INSERT 0 1
[b] DO 'declare c int; begin FOR c IN SELECT id FROM carts WHERE id <> 2 FOR UPDATE LOOP UPDATE carts SET marks = 1 WHERE id = c; END LOOP; END';
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> DO
[a] SELECT array_agg(id ORDER BY id) FROM carts WHERE marks > 0;
--> array_agg:int4[]
--> {1}
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 0), (2, 1);
--> DELETE 3
--> INSERT 0 2
[a] BEGIN; UPDATE carts SET n = 5 - id; INSERT INTO carts VALUES (3, 9);
--> BEGIN
--> UPDATE 2
--> INSERT 0 1
[b] DO 'begin UPDATE carts SET marks = 1 WHERE id <> 2 AND yes(); END';
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> DO
[a] SELECT array_agg(id ORDER BY id) FROM carts WHERE marks > 0;
--> array_agg:int4[]
--> {1}
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 0), (2, 1);
--> DELETE 3
--> INSERT 0 2
[a] BEGIN; UPDATE carts SET n = 5 - id; INSERT INTO carts VALUES (3, 9);
--> BEGIN
--> UPDATE 2
--> INSERT 0 1
[b] UPDATE carts SET marks = 1 WHERE id = (SELECT id FROM carts ORDER BY n LIMIT 1 FOR UPDATE);
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 1
[a] SELECT array_agg(id ORDER BY id) FROM carts WHERE marks > 0;
--> array_agg:int4[]
--> {1}
[a] DELETE FROM carts; INSERT INTO carts VALUES (1, 0), (2, 1);
--> DELETE 3
--> INSERT 0 2
[a] BEGIN; UPDATE carts SET n = 5 - id; INSERT INTO carts VALUES (3, 9);
--> BEGIN
--> UPDATE 2
--> INSERT 0 1
[b] UPDATE carts SET marks = 1 WHERE id IN (1, 2) AND n <> 1 AND random() < 2;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> UPDATE 1
[a] SELECT array_agg(id ORDER BY id) FROM carts WHERE marks > 0;
--> array_agg:int4[]
--> {1}

=== a_condition_is_not_shown_a_row_that_left_its_barrier_view_during_a_wait
-- Fixed (S3): a view's volatile condition was tested again only after the outer query's, whose error then quoted the hidden row.
CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (1);
    CREATE TABLE payouts (id int PRIMARY KEY, event int, promoter int, account text); INSERT INTO payouts VALUES (1, 1, 1, '100'), (2, 1, 1, '100'), (3, 1, 1, '100');
    CREATE FUNCTION my_promoter() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
    CREATE VIEW joined WITH (security_barrier) AS SELECT payouts.id, account FROM payouts JOIN events ON events.id = event WHERE promoter = my_promoter();
    CREATE VIEW open_payouts AS SELECT * FROM payouts WHERE id > 0;
    CREATE VIEW layered WITH (security_barrier) AS SELECT id, account FROM open_payouts WHERE promoter = my_promoter();
--> ok
BEGIN; UPDATE payouts SET promoter = 2, account = 'secret' WHERE id = 1;
--> BEGIN
--> UPDATE 1
[b] SELECT id FROM joined WHERE id = 1 AND account::int > 0 FOR UPDATE;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> id:int4
BEGIN; UPDATE payouts SET promoter = 2, account = 'secret' WHERE id = 2;
--> BEGIN
--> UPDATE 1
[b] SELECT account::int FROM layered WHERE id = 2 AND account::int > 0 FOR SHARE;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> account:int4
BEGIN; UPDATE payouts SET promoter = 2, account = 'secret' WHERE id = 3;
--> BEGIN
--> UPDATE 1
[b] DELETE FROM layered WHERE account::int > 0;
--> waits
COMMIT;
--> COMMIT
[b] ...
--> DELETE 0

=== a_query_waits_for_a_row_that_an_open_writer_is_bringing_back
-- Fixed (S2): it left the first seat out without waiting for its writer, and then saw the other half of that exchange.
\except rc-snapshot: there the statement runs again
CREATE TABLE seats (id int PRIMARY KEY, buyer text); INSERT INTO seats VALUES (1, NULL), (2, NULL), (3, NULL);
--> ok
[first] BEGIN; UPDATE seats SET buyer = 'Ann' WHERE id = 1;
--> ok
[a] SELECT id FROM seats WHERE buyer IS NULL ORDER BY id LIMIT 1 FOR UPDATE;
--> waits
[rival] UPDATE seats SET buyer = 'Bob' WHERE id = 2;
--> UPDATE 1
[rival] BEGIN; UPDATE seats SET buyer = NULL WHERE id = 2; UPDATE seats SET buyer = 'Bob' WHERE id = 3;
--> ok
[first] COMMIT;
--> COMMIT
[a] ...
--> waits
[rival] COMMIT;
--> COMMIT
[a] ...
--> id:int4
--> 2
