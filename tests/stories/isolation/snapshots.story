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
