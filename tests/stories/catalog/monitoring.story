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
