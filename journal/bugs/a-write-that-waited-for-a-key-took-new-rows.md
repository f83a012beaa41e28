# A write that waited for a key took new rows

## Who found it

The fixer of transactions, a model, among variants of [a related bug](a-lone-upsert-counted-a-sale-twice.md).

## How it showed

Under PostgreSQL's READ COMMITTED, `WITH i AS (INSERT … ON CONFLICT DO NOTHING) UPDATE sales …` waited for the inserted key. It then updated four rows where PostgreSQL updates two, since the rival had added two.

## Cause

After a wait for a unique key or a parent, only a statement that updates, deletes and locks nothing kept to its first run. A plain `UPDATE` kept its rows, but its subqueries saw the newer snapshot.

## Fix

`keeping_to_its_source` now covers every write of a client.

## Tries and cost

Nothing else was tried. A second run reads from storage, and not from the cache.

## Test

`a_write_that_waited_for_a_key_or_a_parent_keeps_to_its_rows` in `crates/sql/session/tests/after_waits.rs`.
