=== a_cast_in_a_counters_update_bounds_it
-- Fixed (S2): two concurrent updates take a counter past the limit of the cast that each of them applies, as in `SET n = (n + 1)::smallint`.
[b] \connect
[a] CREATE TABLE tallies (id int PRIMARY KEY, whole int, exact numeric);
--> CREATE TABLE
[a] INSERT INTO tallies VALUES (1, 32766, 98);
--> INSERT 0 1
[a] BEGIN;
--> BEGIN
[a] UPDATE tallies SET whole = (whole + 1)::smallint WHERE id = 1;
--> UPDATE 1
[b] BEGIN;
--> BEGIN
[b] UPDATE tallies SET whole = (whole + 1)::smallint WHERE id = 1;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> ERROR 22003
[b] COMMIT;
--> ROLLBACK
[a] SELECT whole FROM tallies;
--> whole:int4
--> 32767
[a] BEGIN;
--> BEGIN
[a] UPDATE tallies SET exact = (exact + 1)::numeric(2) WHERE id = 1;
--> UPDATE 1
[b] BEGIN;
--> BEGIN
[b] UPDATE tallies SET exact = (exact + 1)::numeric(2) WHERE id = 1;
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> ERROR 22003
[b] COMMIT;
--> ROLLBACK
[a] SELECT exact FROM tallies;
--> exact:numeric
--> 99

=== a_lone_txid_current_works_at_serializable
-- Fixed (S2): where SERIALIZABLE is the default, a lone `SELECT txid_current()` always fails with "reads too many separate rows" (54000).
SET default_transaction_isolation = 'serializable';
--> SET
SELECT txid_current() > 0;
--> ?column?:bool
--> t

=== serializable_counts_the_columns_that_checks_and_triggers_read
-- Fixed (S2): SERIALIZABLE commits a write skew, because the columns that a CHECK or a trigger reads of the old row are not recorded as read.
[b] \connect
[a] CREATE TABLE halls (id int PRIMARY KEY, booked int, capacity int, CHECK (booked <= capacity));
--> CREATE TABLE
[a] INSERT INTO halls VALUES (1, 0, 10), (2, 0, 10);
--> INSERT 0 2
[a] BEGIN ISOLATION LEVEL SERIALIZABLE;
--> BEGIN
[a] SAVEPOINT booking;
--> SAVEPOINT
[a] UPDATE halls SET booked = 50 WHERE id = 1;
--> ERROR 23514
[a] ROLLBACK TO booking;
--> ROLLBACK
[b] BEGIN ISOLATION LEVEL SERIALIZABLE;
--> BEGIN
[b] SAVEPOINT booking;
--> SAVEPOINT
[b] UPDATE halls SET booked = 50 WHERE id = 2;
--> ERROR 23514
[b] ROLLBACK TO booking;
--> ROLLBACK
[a] UPDATE halls SET capacity = capacity + 90 WHERE id = 2;
--> UPDATE 1
[b] UPDATE halls SET capacity = capacity + 90 WHERE id = 1;
--> UPDATE 1
[a] COMMIT;
--> COMMIT
[b] COMMIT;
--> ERROR 40001

=== a_snapshot_does_not_move_past_what_skip_locked_has_read
-- Fixed (S2): at REPEATABLE READ, a transaction that has searched with SKIP LOCKED goes on to see half of a rival's transaction, and commits.
[b] \connect
[a] CREATE TABLE seats (id int PRIMARY KEY, status text);
--> CREATE TABLE
[a] CREATE TABLE events (id int PRIMARY KEY, remaining int, is_open bool);
--> CREATE TABLE
[a] INSERT INTO events VALUES (1, 0, true);
--> INSERT 0 1
[a] DELETE FROM seats;
--> DELETE 0
[a] INSERT INTO seats VALUES (1, 'sold');
--> INSERT 0 1
[a] UPDATE events SET remaining = 0;
--> UPDATE 1
[a] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[a] SELECT id FROM seats WHERE status = 'free' ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED;
--> id:int4
[b] BEGIN;
--> BEGIN
[b] UPDATE seats SET status = 'free' WHERE id = 1;
--> UPDATE 1
[b] UPDATE events SET remaining = remaining + 1, is_open = true WHERE id = 1;
--> UPDATE 1
[b] COMMIT;
--> COMMIT
[a] UPDATE events SET is_open = false WHERE id = 1 RETURNING remaining;
--> ERROR 40001
[a] COMMIT;
--> ROLLBACK
[a] DELETE FROM seats;
--> DELETE 1
[a] INSERT INTO seats VALUES (1, 'sold');
--> INSERT 0 1
[a] UPDATE events SET remaining = 0;
--> UPDATE 1
[a] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[a] SELECT id FROM seats WHERE status = 'free' ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED;
--> id:int4
[b] BEGIN;
--> BEGIN
[b] INSERT INTO seats VALUES (2, 'free');
--> INSERT 0 1
[b] UPDATE events SET remaining = remaining + 1, is_open = true WHERE id = 1;
--> UPDATE 1
[b] COMMIT;
--> COMMIT
[a] UPDATE events SET is_open = false WHERE id = 1 RETURNING remaining;
--> ERROR 40001
[a] COMMIT;
--> ROLLBACK

=== a_snapshot_moves_past_any_number_of_harmless_changes
-- Fixed (S5): a writer gets 40001 once 17 of the rows that it has read have changed, although only in columns that it has not read.
\except postgres: there, the `UPDATE events SET` of session b has to wait
\except rc-postgresql: there, the `UPDATE events SET` of session b has to wait
[b] \connect
[a] CREATE TABLE events (id int PRIMARY KEY, name text, note text, remaining int);
--> CREATE TABLE
[a] INSERT INTO events SELECT id, 'tour', '', 100 FROM generate_series(1, 20) id;
--> INSERT 0 20
[a] BEGIN;
--> BEGIN
[a] SELECT id, name FROM events;
--> id:int4 | name:text
--> 1 | tour
--> 10 | tour
--> 11 | tour
--> 12 | tour
--> 13 | tour
--> 14 | tour
--> 15 | tour
--> 16 | tour
--> 17 | tour
--> 18 | tour
--> 19 | tour
--> 2 | tour
--> 20 | tour
--> 3 | tour
--> 4 | tour
--> 5 | tour
--> 6 | tour
--> 7 | tour
--> 8 | tour
--> 9 | tour
[b] UPDATE events SET note = note || '!';
--> UPDATE 20
[a] UPDATE events SET name = 'show' WHERE id = 1;
--> UPDATE 1
[a] COMMIT;
--> COMMIT
[a] BEGIN;
--> BEGIN
[a] UPDATE events SET remaining = remaining - 1;
--> UPDATE 20
[b] UPDATE events SET note = note || '!';
--> UPDATE 20
[a] SELECT 1;
--> ?column?:int4
--> 1
[a] COMMIT;
--> COMMIT

=== lock_table_takes_no_snapshot
-- Fixed (S2): at REPEATABLE READ, LOCK TABLE fixes the snapshot, so the first query misses what was acknowledged before it was sent.
\except rc-snapshot: it is about PostgreSQL's READ COMMITTED
[b] \connect
[a] CREATE TABLE orders (id int);
--> CREATE TABLE
[a] CREATE TABLE payments (id int);
--> CREATE TABLE
[a] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[a] LOCK TABLE orders IN SHARE MODE;
--> LOCK TABLE
[b] INSERT INTO payments VALUES (1);
--> INSERT 0 1
[a] SELECT count(*) FROM payments;
--> count:int8
--> 1
