# The current LSN was ahead of its transaction's snapshot

Found by the tester of clients and connectors, a model.

## How it showed

Debezium missed 23 to 42 rows in each of four runs, when it took its first snapshot beside a slot that existed.

## Cause

It reads the catalog, `pg_current_wal_lsn()` and the tables in one transaction at READ COMMITTED, and counts on later statements seeing all up to that position. Here that level keeps its first snapshot, and the function took a new one.

## Fix

At READ COMMITTED the function gives the position of the transaction's snapshot. At the levels at which PostgreSQL keeps its snapshot too, it is still the present one.

Moving the snapshot would keep both of PostgreSQL's properties, but would fail a reader with 40001 whenever a row that it had read has changed.

Cost: within one transaction at the default level, the position stands still.

## Test

`tests/bugs/feed/debeziums_snapshot_beside_an_existing_slot_misses_no_commit.py`
