=== a_failed_fetch_leaves_the_cursors_reads_in_force
-- Fixed (S1): at the default level, a transaction overwrites a rival's update of a row that it has read, if a FETCH from its FOR UPDATE cursor fails inside a savepoint.
[b] \connect
[a] CREATE TABLE wallets (id int PRIMARY KEY, balance int);
--> CREATE TABLE
[a] CREATE TABLE orders (id int PRIMARY KEY, wallet int, status text);
--> CREATE TABLE
[a] INSERT INTO wallets VALUES (1, 100);
--> INSERT 0 1
[a] INSERT INTO orders VALUES (1, 1, 'due'), (2, 1, 'due');
--> INSERT 0 2
[a] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[a] DECLARE due CURSOR FOR SELECT w.balance, o.id FROM orders o JOIN wallets w ON w.id = o.wallet ORDER BY o.id FOR UPDATE OF o;
--> DECLARE CURSOR
[a] FETCH due;
--> balance:int4 | id:int4
--> 100 | 1
[b] BEGIN;
--> BEGIN
[b] UPDATE orders SET status = 'paid' WHERE id = 2;
--> UPDATE 1
[b] UPDATE wallets SET balance = balance - 30 WHERE id = 1;
--> UPDATE 1
[b] COMMIT;
--> COMMIT
[a] SAVEPOINT statement;
--> SAVEPOINT
[a] FETCH due;
--> ERROR 40001
[a] ROLLBACK TO statement;
--> ROLLBACK
[a] UPDATE wallets SET balance = 90 WHERE id = 1;
--> ERROR 40001
[a] COMMIT;
--> ROLLBACK
[b] SELECT balance FROM wallets;
--> balance:int4
--> 70

=== a_cursor_for_update_fills_its_limit
-- Fixed (S2): A cursor with FOR UPDATE and LIMIT returns too few rows if its transaction changes one that it has not yet fetched.
CREATE TABLE jobs (id int PRIMARY KEY);
--> CREATE TABLE
INSERT INTO jobs SELECT generate_series(1, 9);
--> INSERT 0 9
BEGIN;
--> BEGIN
DECLARE c CURSOR FOR SELECT id FROM jobs ORDER BY id LIMIT 3 FOR UPDATE;
--> DECLARE CURSOR
FETCH c;
--> id:int4
--> 1
DELETE FROM jobs WHERE id = 3;
--> DELETE 1
\ordered FETCH ALL c;
--> id:int4
--> 2
--> 4

=== a_cursor_for_update_locks_only_the_rows_that_are_fetched
-- Fixed (S2): a cursor FOR UPDATE locks rows that it has not fetched, so another worker's SKIP LOCKED passes over them.
[b] \connect
[a] CREATE TABLE jobs (id int PRIMARY KEY);
--> CREATE TABLE
[a] INSERT INTO jobs VALUES (1), (2);
--> INSERT 0 2
[a] BEGIN; DECLARE open CURSOR FOR SELECT id FROM jobs ORDER BY id FOR UPDATE;
--> BEGIN
--> DECLARE CURSOR
[a] FETCH open;
--> id:int4
--> 1
[b] SELECT id FROM jobs FOR UPDATE SKIP LOCKED;
--> id:int4
--> 2

=== a_cursor_for_update_skips_rows_that_have_gone
-- Fixed (S2): a cursor FOR UPDATE returns rows that its own transaction has since deleted or updated, and locks rows that were never fetched.
CREATE TABLE invoices (id int PRIMARY KEY, paid bool);
--> CREATE TABLE
INSERT INTO invoices SELECT n, false FROM generate_series(1, 4) n;
--> INSERT 0 4
BEGIN; DECLARE unpaid CURSOR FOR SELECT id FROM invoices WHERE NOT paid ORDER BY id FOR UPDATE;
--> BEGIN
--> DECLARE CURSOR
FETCH unpaid;
--> id:int4
--> 1
UPDATE invoices SET paid = true WHERE id = 2;
--> UPDATE 1
DELETE FROM invoices WHERE id = 3;
--> DELETE 1
FETCH ALL unpaid;
--> id:int4
--> 4

=== a_cursor_that_its_limit_has_filled_follows_a_moved_row
-- Fixed (S2): under PostgreSQL's READ COMMITTED, a cursor FOR UPDATE that its LIMIT has filled gives the next row in place of one whose primary key a rival has moved far away. Rows that trade keys trade places too.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] DROP TABLE IF EXISTS jobs;
--> DROP TABLE
[a] CREATE TABLE jobs (id int PRIMARY KEY, n int); INSERT INTO jobs SELECT n, n FROM generate_series(1, 6) n;
--> CREATE TABLE
--> INSERT 0 6
[b] BEGIN;
--> BEGIN
[b] DECLARE c CURSOR FOR SELECT id FROM jobs ORDER BY id LIMIT 3 FOR UPDATE;
--> DECLARE CURSOR
[b] FETCH c;
--> id:int4
--> 1
[a] UPDATE jobs SET id = 30, n = 0 WHERE id = 2; DELETE FROM jobs WHERE id = 6;
--> UPDATE 1
--> DELETE 1
[b] \ordered FETCH ALL c;
--> id:int4
--> 30
--> 3
[b] COMMIT;
--> COMMIT
[a] DROP TABLE IF EXISTS jobs;
--> DROP TABLE
[a] CREATE TABLE jobs (id int PRIMARY KEY, n int); INSERT INTO jobs SELECT n, n FROM generate_series(1, 6) n;
--> CREATE TABLE
--> INSERT 0 6
[b] BEGIN;
--> BEGIN
[b] DECLARE c CURSOR FOR SELECT id FROM jobs ORDER BY id LIMIT 3 FOR UPDATE;
--> DECLARE CURSOR
[b] FETCH c;
--> id:int4
--> 1
[a] UPDATE jobs SET id = 30, n = 0 WHERE id = 6; DELETE FROM jobs WHERE id = 2;
--> UPDATE 1
--> DELETE 1
[b] \ordered FETCH ALL c;
--> id:int4
--> 3
--> 4
[b] COMMIT;
--> COMMIT
[a] DROP TABLE IF EXISTS jobs;
--> DROP TABLE
[a] CREATE TABLE jobs (id int PRIMARY KEY, n int); INSERT INTO jobs SELECT n, n FROM generate_series(1, 6) n;
--> CREATE TABLE
--> INSERT 0 6
[b] BEGIN;
--> BEGIN
[b] DECLARE c CURSOR FOR SELECT id FROM jobs ORDER BY n FOR UPDATE;
--> DECLARE CURSOR
[b] FETCH c;
--> id:int4
--> 1
[a] UPDATE jobs SET id = 30 WHERE id = 3; UPDATE jobs SET id = 3 WHERE id = 2;
--> UPDATE 1
--> UPDATE 1
[b] \ordered FETCH ALL c;
--> id:int4
--> 3
--> 30
--> 4
--> 5
--> 6
[b] COMMIT;
--> COMMIT

=== a_locking_cursor_follows_a_row_whose_key_has_changed
-- Fixed (S2): at READ COMMITTED, a cursor FOR UPDATE leaves out a row whose primary key a rival has changed since the cursor was opened.
[b] \connect
[a] CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2), (3);
--> CREATE TABLE
--> INSERT 0 3
[b] BEGIN;
--> BEGIN
[b] DECLARE c CURSOR FOR SELECT id FROM jobs ORDER BY id FOR UPDATE;
--> DECLARE CURSOR
[b] FETCH c;
--> id:int4
--> 1
[a] UPDATE jobs SET id = 30 WHERE id = 3;
--> UPDATE 1
[b] \ordered FETCH ALL c;
--> id:int4
--> 2
--> 30

=== a_locking_cursor_gives_a_moved_row_in_its_place
-- Fixed (S2): at READ COMMITTED, a cursor FOR UPDATE leaves out the rows whose primary keys a rival has changed, whatever their place.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] DROP TABLE IF EXISTS jobs;
--> DROP TABLE
[a] CREATE TABLE jobs (id int PRIMARY KEY, n int); INSERT INTO jobs VALUES (1, 1), (2, 2), (3, 3), (4, 4), (5, 9);
--> CREATE TABLE
--> INSERT 0 5
[b] BEGIN;
--> BEGIN
[b] DECLARE c CURSOR FOR SELECT id FROM jobs WHERE n < 9 ORDER BY id FOR UPDATE;
--> DECLARE CURSOR
[b] FETCH c;
--> id:int4
--> 1
[a] UPDATE jobs SET id = 30 WHERE id = 2;
--> UPDATE 1
[b] FETCH c;
--> id:int4
--> 30
[b] \ordered FETCH ALL c;
--> id:int4
--> 3
--> 4
[a] SELECT count(*) FROM (SELECT FROM jobs WHERE id = ANY ('{30, 3, 4}') FOR UPDATE SKIP LOCKED) free;
--> count:int8
--> 0
[b] COMMIT;
--> COMMIT
[a] DROP TABLE IF EXISTS jobs;
--> DROP TABLE
[a] CREATE TABLE jobs (id int PRIMARY KEY, n int); INSERT INTO jobs VALUES (1, 1), (2, 2), (3, 3), (4, 4), (5, 9);
--> CREATE TABLE
--> INSERT 0 5
[b] BEGIN;
--> BEGIN
[b] DECLARE c CURSOR FOR SELECT id FROM jobs WHERE n < 9 ORDER BY id FOR UPDATE;
--> DECLARE CURSOR
[b] FETCH c;
--> id:int4
--> 1
[a] UPDATE jobs SET id = -1 WHERE id = 4;
--> UPDATE 1
[b] FETCH c;
--> id:int4
--> 2
[b] \ordered FETCH ALL c;
--> id:int4
--> 3
--> -1
[a] SELECT count(*) FROM (SELECT FROM jobs WHERE id = ANY ('{2, 3, -1}') FOR UPDATE SKIP LOCKED) free;
--> count:int8
--> 0
[b] COMMIT;
--> COMMIT
[a] DROP TABLE IF EXISTS jobs;
--> DROP TABLE
[a] CREATE TABLE jobs (id int PRIMARY KEY, n int); INSERT INTO jobs VALUES (1, 1), (2, 2), (3, 3), (4, 4), (5, 9);
--> CREATE TABLE
--> INSERT 0 5
[b] BEGIN;
--> BEGIN
[b] DECLARE c CURSOR FOR SELECT id FROM jobs WHERE n < 9 ORDER BY id FOR UPDATE;
--> DECLARE CURSOR
[b] FETCH c;
--> id:int4
--> 1
[a] UPDATE jobs SET id = id + 100 WHERE id > 1;
--> UPDATE 4
[b] FETCH c;
--> id:int4
--> 102
[b] \ordered FETCH ALL c;
--> id:int4
--> 103
--> 104
[a] SELECT count(*) FROM (SELECT FROM jobs WHERE id = ANY ('{102, 103, 104}') FOR UPDATE SKIP LOCKED) free;
--> count:int8
--> 0
[b] COMMIT;
--> COMMIT
[a] DROP TABLE IF EXISTS jobs;
--> DROP TABLE
[a] CREATE TABLE jobs (id int PRIMARY KEY, n int); INSERT INTO jobs VALUES (1, 1), (2, 2), (3, 3), (4, 4), (5, 9);
--> CREATE TABLE
--> INSERT 0 5
[b] BEGIN;
--> BEGIN
[b] DECLARE c CURSOR FOR SELECT id FROM jobs WHERE n < 9 ORDER BY id FOR UPDATE;
--> DECLARE CURSOR
[b] FETCH c;
--> id:int4
--> 1
[a] UPDATE jobs SET id = 30 WHERE id = 2; UPDATE jobs SET id = 40 WHERE id = 30;
--> UPDATE 1
--> UPDATE 1
[b] FETCH c;
--> id:int4
--> 40
[b] \ordered FETCH ALL c;
--> id:int4
--> 3
--> 4
[a] SELECT count(*) FROM (SELECT FROM jobs WHERE id = ANY ('{40, 3, 4}') FOR UPDATE SKIP LOCKED) free;
--> count:int8
--> 0
[b] COMMIT;
--> COMMIT
[a] DROP TABLE IF EXISTS jobs;
--> DROP TABLE
[a] CREATE TABLE jobs (id int PRIMARY KEY, n int); INSERT INTO jobs VALUES (1, 1), (2, 2), (3, 3), (4, 4), (5, 9);
--> CREATE TABLE
--> INSERT 0 5
[b] BEGIN;
--> BEGIN
[b] DECLARE c CURSOR FOR SELECT id FROM jobs WHERE n < 9 ORDER BY id FOR UPDATE;
--> DECLARE CURSOR
[b] FETCH c;
--> id:int4
--> 1
[a] UPDATE jobs SET id = 30, n = 9 WHERE id = 2;
--> UPDATE 1
[b] FETCH c;
--> id:int4
--> 3
[b] FETCH ALL c;
--> id:int4
--> 4
[a] SELECT count(*) FROM (SELECT FROM jobs WHERE id = ANY ('{3, 4}') FOR UPDATE SKIP LOCKED) free;
--> count:int8
--> 0
[b] COMMIT;
--> COMMIT
[a] DROP TABLE IF EXISTS jobs;
--> DROP TABLE
[a] CREATE TABLE jobs (id int PRIMARY KEY, n int); INSERT INTO jobs VALUES (1, 1), (2, 2), (3, 3), (4, 4), (5, 9);
--> CREATE TABLE
--> INSERT 0 5
[b] BEGIN;
--> BEGIN
[b] DECLARE c CURSOR FOR SELECT id FROM jobs WHERE n < 9 ORDER BY id FOR UPDATE;
--> DECLARE CURSOR
[b] FETCH c;
--> id:int4
--> 1
[a] DELETE FROM jobs WHERE id = 2; UPDATE jobs SET id = 40 WHERE id = 4;
--> DELETE 1
--> UPDATE 1
[b] FETCH c;
--> id:int4
--> 3
[b] FETCH ALL c;
--> id:int4
--> 40
[a] SELECT count(*) FROM (SELECT FROM jobs WHERE id = ANY ('{3, 40}') FOR UPDATE SKIP LOCKED) free;
--> count:int8
--> 0
[b] COMMIT;
--> COMMIT
[a] DROP TABLE IF EXISTS jobs;
--> DROP TABLE
[a] CREATE TABLE jobs (id int PRIMARY KEY, n int); INSERT INTO jobs VALUES (1, 1), (2, 2), (3, 3), (4, 4), (5, 9);
--> CREATE TABLE
--> INSERT 0 5
[b] BEGIN;
--> BEGIN
[b] DECLARE c CURSOR FOR SELECT id FROM jobs WHERE n < 9 ORDER BY n FOR UPDATE;
--> DECLARE CURSOR
[b] FETCH c;
--> id:int4
--> 1
[a] DELETE FROM jobs WHERE id = 4; UPDATE jobs SET id = 20 WHERE id = 2;
--> DELETE 1
--> UPDATE 1
[b] FETCH c;
--> id:int4
--> 20
[b] FETCH ALL c;
--> id:int4
--> 3
[a] SELECT count(*) FROM (SELECT FROM jobs WHERE id = ANY ('{20, 3}') FOR UPDATE SKIP LOCKED) free;
--> count:int8
--> 0
[b] COMMIT;
--> COMMIT
[a] DROP TABLE IF EXISTS jobs;
--> DROP TABLE
[a] CREATE TABLE jobs (id int PRIMARY KEY, n int); INSERT INTO jobs VALUES (1, 1), (2, 2), (3, 3), (4, 4), (5, 9);
--> CREATE TABLE
--> INSERT 0 5
[b] BEGIN;
--> BEGIN
[b] DECLARE c CURSOR FOR SELECT a.id FROM jobs a JOIN jobs b USING (n) WHERE n < 9 ORDER BY n FOR UPDATE;
--> DECLARE CURSOR
[b] FETCH c;
--> id:int4
--> 1
[a] UPDATE jobs SET id = 30 WHERE id = 3;
--> UPDATE 1
[b] FETCH c;
--> id:int4
--> 2
[b] \ordered FETCH ALL c;
--> id:int4
--> 30
--> 4
[a] SELECT count(*) FROM (SELECT FROM jobs WHERE id = ANY ('{2, 30, 4}') FOR UPDATE SKIP LOCKED) free;
--> count:int8
--> 0
[b] COMMIT;
--> COMMIT
[a] DROP TABLE IF EXISTS jobs;
--> DROP TABLE
[a] CREATE TABLE jobs (id int PRIMARY KEY, n int); INSERT INTO jobs VALUES (1, 1), (2, 2), (3, 3), (4, 4), (5, 9);
--> CREATE TABLE
--> INSERT 0 5
[b] BEGIN;
--> BEGIN
[b] DECLARE c CURSOR FOR SELECT id FROM jobs WHERE n < 9 ORDER BY id FOR UPDATE;
--> DECLARE CURSOR
[b] FETCH c;
--> id:int4
--> 1
[a] DELETE FROM jobs WHERE id = 2; INSERT INTO jobs VALUES (6, 6);
--> DELETE 1
--> INSERT 0 1
[b] FETCH c;
--> id:int4
--> 3
[b] FETCH ALL c;
--> id:int4
--> 4
[a] SELECT count(*) FROM (SELECT FROM jobs WHERE id = ANY ('{3, 4}') FOR UPDATE SKIP LOCKED) free;
--> count:int8
--> 0
[b] COMMIT;
--> COMMIT
[a] DROP TABLE IF EXISTS jobs;
--> DROP TABLE
[a] CREATE TABLE jobs (id int PRIMARY KEY, n int); INSERT INTO jobs VALUES (1, 1), (2, 2), (3, 3), (4, 4), (5, 9);
--> CREATE TABLE
--> INSERT 0 5
[b] BEGIN;
--> BEGIN
[b] DECLARE c CURSOR FOR SELECT id FROM jobs WHERE n < 9 ORDER BY id FOR UPDATE;
--> DECLARE CURSOR
[b] FETCH c;
--> id:int4
--> 1
[a] UPDATE jobs SET id = 50 WHERE id = 5; UPDATE jobs SET n = 0 WHERE id = 3; INSERT INTO jobs VALUES (6, 6);
--> UPDATE 1
--> UPDATE 1
--> INSERT 0 1
[b] FETCH c;
--> id:int4
--> 2
[b] \ordered FETCH ALL c;
--> id:int4
--> 3
--> 4
[a] SELECT count(*) FROM (SELECT FROM jobs WHERE id = ANY ('{2, 3, 4}') FOR UPDATE SKIP LOCKED) free;
--> count:int8
--> 0
[b] COMMIT;
--> COMMIT

=== a_locking_cursor_keeps_its_order_beside_moves_and_migrations
-- Fixed (S2): at READ COMMITTED, a cursor FOR UPDATE sorts a changed row by its new value if any primary key of its table has changed, or if it calls a stable routine and any table has been made or altered.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE jobs (id int PRIMARY KEY, n int); CREATE TABLE other (id int);
--> CREATE TABLE
--> CREATE TABLE
[a] CREATE FUNCTION yes() RETURNS bool STABLE LANGUAGE plpgsql AS 'begin RETURN EXISTS (TABLE jobs); END';
--> CREATE FUNCTION
[a] DELETE FROM jobs; INSERT INTO jobs VALUES (1, 0), (2, 0), (3, 0), (9, 0);
--> DELETE 0
--> INSERT 0 4
[b] BEGIN;
--> BEGIN
[b] DECLARE c CURSOR FOR SELECT id FROM jobs WHERE id < 9 OR false ORDER BY n, id FOR UPDATE;
--> DECLARE CURSOR
[b] FETCH c;
--> id:int4
--> 1
[a] UPDATE jobs SET id = 10 WHERE id = 9;
--> UPDATE 1
[b] TABLE other;
--> id:int4
[a] UPDATE jobs SET n = 5 WHERE id = 2;
--> UPDATE 1
[b] \ordered FETCH ALL c;
--> id:int4
--> 2
--> 3
[b] ROLLBACK;
--> ROLLBACK
[a] DELETE FROM jobs; INSERT INTO jobs VALUES (1, 0), (2, 0), (3, 0), (9, 0);
--> DELETE 4
--> INSERT 0 4
[b] BEGIN;
--> BEGIN
[b] DECLARE c CURSOR FOR SELECT id FROM jobs WHERE id < 9 OR id > 99 AND yes() ORDER BY n, id FOR UPDATE;
--> DECLARE CURSOR
[b] FETCH c;
--> id:int4
--> 1
[a] ALTER TABLE other ADD note text;
--> ALTER TABLE
[b] TABLE other;
--> id:int4 | note:text
[a] UPDATE jobs SET n = 5 WHERE id = 2;
--> UPDATE 1
[b] \ordered FETCH ALL c;
--> id:int4
--> 2
--> 3
[b] ROLLBACK;
--> ROLLBACK

=== a_locking_cursor_keeps_its_order_with_a_limit_or_a_join
-- Fixed (S2): at READ COMMITTED, once a primary key of its table has changed, a cursor FOR UPDATE with a LIMIT loses a row that a rival sorts to the end, and one with a join gives it late.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE jobs (id int PRIMARY KEY, n int); CREATE TABLE steps AS SELECT generate_series(1, 2) AS step;
--> CREATE TABLE
--> SELECT 2
[a] DELETE FROM jobs; INSERT INTO jobs SELECT generate_series(1, 300), 0;
--> DELETE 0
--> INSERT 0 300
[b] BEGIN;
--> BEGIN
[b] DECLARE c CURSOR FOR SELECT id FROM jobs ORDER BY n, id LIMIT 4 FOR UPDATE;
--> DECLARE CURSOR
[b] FETCH c;
--> id:int4
--> 1
[a] UPDATE jobs SET id = 301 WHERE id = 300;
--> UPDATE 1
[a] UPDATE jobs SET n = 5 WHERE id = 2;
--> UPDATE 1
[b] \ordered FETCH ALL c;
--> id:int4
--> 2
--> 3
--> 4
[b] ROLLBACK;
--> ROLLBACK
[a] DELETE FROM jobs; INSERT INTO jobs SELECT generate_series(1, 300), 0;
--> DELETE 300
--> INSERT 0 300
[b] BEGIN;
--> BEGIN
[b] DECLARE c CURSOR FOR SELECT id FROM jobs ORDER BY n, id LIMIT 4 FOR UPDATE;
--> DECLARE CURSOR
[b] FETCH c;
--> id:int4
--> 1
[a] UPDATE jobs SET id = 301 WHERE id = 300;
--> UPDATE 1
[a] UPDATE jobs SET n = 5 WHERE id = 2; DELETE FROM jobs WHERE id = 3;
--> UPDATE 1
--> DELETE 1
[b] \ordered FETCH ALL c;
--> id:int4
--> 2
--> 4
--> 5
[b] ROLLBACK;
--> ROLLBACK
[a] DELETE FROM jobs; INSERT INTO jobs SELECT generate_series(1, 300), 0;
--> DELETE 299
--> INSERT 0 300
[b] BEGIN;
--> BEGIN
[b] DECLARE c CURSOR FOR SELECT id FROM jobs ORDER BY n, id LIMIT 4 FOR UPDATE;
--> DECLARE CURSOR
[b] FETCH c;
--> id:int4
--> 1
[a] UPDATE jobs SET id = 301 WHERE id = 300;
--> UPDATE 1
[a] UPDATE jobs SET n = -1 WHERE id = 4;
--> UPDATE 1
[b] \ordered FETCH ALL c;
--> id:int4
--> 2
--> 3
--> 4
[b] ROLLBACK;
--> ROLLBACK
[a] DELETE FROM jobs; INSERT INTO jobs SELECT generate_series(1, 300), 0;
--> DELETE 300
--> INSERT 0 300
[b] BEGIN;
--> BEGIN
[b] DECLARE c CURSOR FOR SELECT id FROM jobs ORDER BY n, id LIMIT 4 FOR UPDATE;
--> DECLARE CURSOR
[b] FETCH c;
--> id:int4
--> 1
[a] UPDATE jobs SET id = 301 WHERE id = 300;
--> UPDATE 1
[a] DELETE FROM jobs WHERE id = 3; INSERT INTO jobs VALUES (3, 5);
--> DELETE 1
--> INSERT 0 1
[b] \ordered FETCH ALL c;
--> id:int4
--> 2
--> 4
--> 5
[b] ROLLBACK;
--> ROLLBACK
[a] DELETE FROM jobs; INSERT INTO jobs SELECT generate_series(1, 300), 0;
--> DELETE 300
--> INSERT 0 300
[b] BEGIN;
--> BEGIN
[b] DECLARE c CURSOR FOR SELECT id FROM jobs, steps WHERE id < 4 ORDER BY step, n, id FOR UPDATE OF jobs;
--> DECLARE CURSOR
[b] FETCH c;
--> id:int4
--> 1
[a] UPDATE jobs SET id = 301 WHERE id = 300;
--> UPDATE 1
[a] UPDATE jobs SET n = 5 WHERE id = 2;
--> UPDATE 1
[b] \ordered FETCH ALL c;
--> id:int4
--> 2
--> 3
--> 1
--> 2
--> 3
[b] ROLLBACK;
--> ROLLBACK

=== a_locking_cursor_takes_no_other_row_for_one_that_has_moved
-- Fixed (S2): under PostgreSQL's READ COMMITTED, a cursor FOR UPDATE takes another row for a moved one, if it has the key that the moved one had for a while.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] DROP TABLE IF EXISTS jobs;
--> DROP TABLE
[a] CREATE TABLE jobs (id int PRIMARY KEY, n int); INSERT INTO jobs SELECT n, n FROM generate_series(1, 6) n;
--> CREATE TABLE
--> INSERT 0 6
[b] BEGIN;
--> BEGIN
[b] DECLARE c CURSOR FOR SELECT id FROM jobs ORDER BY id LIMIT 3 FOR UPDATE;
--> DECLARE CURSOR
[b] FETCH c;
--> id:int4
--> 1
[a] UPDATE jobs SET id = 90 WHERE id = 2;
--> UPDATE 1
[a] DELETE FROM jobs WHERE id = 90;
--> DELETE 1
[a] INSERT INTO jobs VALUES (90, 0);
--> INSERT 0 1
[b] \ordered FETCH ALL c;
--> id:int4
--> 3
--> 4
[b] COMMIT;
--> COMMIT
[a] DROP TABLE IF EXISTS jobs;
--> DROP TABLE
[a] CREATE TABLE jobs (id int PRIMARY KEY, n int); INSERT INTO jobs SELECT n, n FROM generate_series(1, 6) n;
--> CREATE TABLE
--> INSERT 0 6
[b] BEGIN;
--> BEGIN
[b] DECLARE c CURSOR FOR SELECT id FROM jobs ORDER BY id FOR UPDATE;
--> DECLARE CURSOR
[b] FETCH c;
--> id:int4
--> 1
[a] UPDATE jobs SET id = 90 WHERE id = 2;
--> UPDATE 1
[a] UPDATE jobs SET id = 40 WHERE id = 90;
--> UPDATE 1
[a] UPDATE jobs SET id = 90 WHERE id = 5;
--> UPDATE 1
[b] \ordered FETCH ALL c;
--> id:int4
--> 40
--> 3
--> 4
--> 90
--> 6
[b] COMMIT;
--> COMMIT

=== a_fetch_of_all_waits_for_a_row_that_an_open_writer_is_bringing_back
-- Fixed (S2): it left the first seat out without waiting for its writer, and then saw the other half of that exchange.
\except rc-snapshot: there the statement runs again
CREATE TABLE seats (id int PRIMARY KEY, buyer text); INSERT INTO seats VALUES (1, NULL), (2, NULL), (3, NULL);
--> ok
BEGIN; DECLARE free CURSOR FOR SELECT id FROM seats WHERE id > 1 AND buyer IS NULL ORDER BY id FOR UPDATE;
--> ok
[rival] UPDATE seats SET buyer = 'Bob' WHERE id = 2;
--> UPDATE 1
[rival] BEGIN; UPDATE seats SET buyer = NULL WHERE id = 2; UPDATE seats SET buyer = 'Bob' WHERE id = 3;
--> ok
[a] FETCH ALL FROM free;
--> waits
[rival] COMMIT;
--> COMMIT
[a] ...
--> id:int4
--> 2

=== a_fetch_of_one_waits_for_a_row_that_an_open_writer_is_bringing_back
-- Fixed (S2): it left the first seat out without waiting for its writer, and then saw the other half of that exchange.
\except rc-snapshot: there the statement runs again
CREATE TABLE seats (id int PRIMARY KEY, buyer text); INSERT INTO seats VALUES (1, NULL), (2, NULL), (3, NULL);
--> ok
BEGIN; DECLARE free CURSOR FOR SELECT id FROM seats WHERE id > 1 AND buyer IS NULL ORDER BY id FOR UPDATE;
--> ok
[rival] UPDATE seats SET buyer = 'Bob' WHERE id = 2;
--> UPDATE 1
[rival] BEGIN; UPDATE seats SET buyer = NULL WHERE id = 2; UPDATE seats SET buyer = 'Bob' WHERE id = 3;
--> ok
[a] FETCH 1 FROM free;
--> waits
[rival] COMMIT;
--> COMMIT
[a] ...
--> id:int4
--> 2
