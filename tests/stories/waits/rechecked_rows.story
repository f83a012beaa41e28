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
