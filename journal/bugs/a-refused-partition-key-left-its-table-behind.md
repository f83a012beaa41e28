# A refused partition key left its table behind

Found by the tester of connectors, a model.

## How it showed

After `PARTITION BY HASH` on a `numeric`, `pg_dump` 18 failed for the whole database, as did any query of all tables' statistics.

## Cause

A key of plain columns was first bound when a partition was added, or when a sample was taken for `reltuples`.

## Fix

`CREATE TABLE` binds the key. A partitioned table without partitions is not sampled, so one that 0.4.0 accepted does no harm.

## Test

`feed/a_table_with_a_refused_hash_key_spoils_no_dump.py`.
