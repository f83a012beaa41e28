=== the_exporter_measures_from_the_start_of_the_log
SELECT pg_wal_lsn_diff('0/10', pg_lsn('0/0')), pg_lsn(16);
--> pg_wal_lsn_diff:numeric | pg_lsn:pg_lsn
--> 16 | 0/10

=== a_draw_stays_in_pg_locks_after_a_rollback_to_a_savepoint
-- Fixed (S2): ROLLBACK TO took the sequence out of pg_locks, so a poller took a gap for final that the transaction then filled.
CREATE TABLE outbox (id bigserial PRIMARY KEY, slug text UNIQUE); INSERT INTO outbox (slug) VALUES ('taken');
--> CREATE TABLE
--> INSERT 0 1
BEGIN; SAVEPOINT attempt;
--> BEGIN
--> SAVEPOINT
INSERT INTO outbox (slug) VALUES ('taken');
--> ERROR 23505
[poller] SELECT relation::regclass FROM pg_locks WHERE relation IN ('outbox'::regclass, 'outbox_id_seq'::regclass) AND mode = 'RowExclusiveLock';
--> relation:regclass
--> outbox_id_seq
ROLLBACK TO attempt;
--> ROLLBACK
[poller] SELECT relation::regclass FROM pg_locks WHERE relation IN ('outbox'::regclass, 'outbox_id_seq'::regclass) AND mode = 'RowExclusiveLock';
--> relation:regclass
--> outbox_id_seq
INSERT INTO outbox VALUES (currval('outbox_id_seq'), 'free'); COMMIT;
--> INSERT 0 1
--> COMMIT
[poller] SELECT count(*) FROM pg_locks WHERE relation IN ('outbox'::regclass, 'outbox_id_seq'::regclass) AND mode = 'RowExclusiveLock';
--> count:int8
--> 0

=== a_whole_row_of_a_statistics_view_has_no_false_null
CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats SELECT generate_series(1, 1000); ANALYZE seats;
--> CREATE TABLE
--> INSERT 0 1000
--> ANALYZE
-- S2: `SELECT *` and whole rows of `pg_stat_user_tables`, `pg_stat_activity`, `pg_locks` and other views show NULL for the counts and times that are not kept, and `relpages` is always zero.
SELECT to_jsonb(t) ->> 'idx_scan' IS NULL AS is_null FROM pg_stat_user_tables t WHERE relname = 'seats';
--> is_null:bool
--> f
--[bug]> is_null:bool
--[bug]> t
SELECT relpages > 0 AS has_pages FROM pg_class WHERE relname = 'seats';
--> has_pages:bool
--> t
--[bug]> has_pages:bool
--[bug]> f
