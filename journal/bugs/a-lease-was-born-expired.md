# A lease was born expired

## How it showed

A healthy session lost its temporary tables if it had made the first in a transaction of over five minutes.

## Cause

The lease was dated from the transaction's snapshot, and could not be renewed before the commit.

## Fix

Such a lease is committed without a date. Its time begins when its holder renews it, or when somebody who would reclaim it first sees it.

## Tests

- `a_temporary_table_is_leased_from_its_commit`, in crates/sql/session/tests/migrations.rs
- tests/bugs/schema/a_temporary_table_made_in_a_long_transaction_survives.py

## Attempts to break it

A second review made the first temporary table in four transactions of 320 s: plainly, and again after a rollback, a rollback to a savepoint and a caught exception. All had their rows 80 s after the commit.

## Cost

What a silent gateway leaves may last 45 seconds longer. An expiry of zero has a new meaning in a lease's row.
