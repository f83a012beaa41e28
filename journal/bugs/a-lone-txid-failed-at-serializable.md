# A lone txid_current failed at SERIALIZABLE

## How it showed

`SELECT txid_current()` always failed with 54000.

## Cause

A lone query stops tracking its reads, but an id is a write, and a serializable commit needs all reads.

## Fix

A lone query runs at snapshot isolation, as a read-only transaction does.

## Tests

In `crates/sql/session/tests/outcomes.rs`: `a_lone_query_may_ask_for_its_id_at_serializable`.
In `tests/bugs/outcomes`: `a_lone_txid_current_works_at_serializable`.

## Attempts to break it

A second engineer, who did not write the fix, asked for the id through routines, `EXPLAIN ANALYZE`, `COPY`, `EXECUTE`, a held cursor, a portal and a read-only block. All agreed with PostgreSQL.

## Cost

None.
