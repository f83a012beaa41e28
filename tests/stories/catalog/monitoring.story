=== the_exporter_measures_from_the_start_of_the_log
SELECT pg_wal_lsn_diff('0/10', pg_lsn('0/0')), pg_lsn(16);
--> pg_wal_lsn_diff:numeric | pg_lsn:pg_lsn
--> 16 | 0/10
