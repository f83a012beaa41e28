# A spill hid changes from a locking cursor

## Who found it

The tester of the record, a model.

## How it showed

A `FOR UPDATE` cursor returned rows that its own transaction had deleted or updated, once that had written 32 MiB.

## Cause

The cursor looked for such changes in the write set, and a spill takes them out. A spill may also give the table new storage, after which later changes had other keys than the cursor's rows.

## Fix

A spill removes the changed rows from each locking cursor, and gives the others their new keys.

## Tries and cost

The same mistake was in a single statement that is large enough to rewrite or copy the table. Nothing records which rows that has changed, so the next fetch gets 0A000. A spill now goes once through each locking cursor's rows.

## Test

`tests/bugs/transactions/a_locking_cursor_skips_deleted_rows_after_they_are_staged.py`, and `a_locking_cursor_skips_the_rows_that_were_changed_before_and_after_a_spill` in `crates/sql/session/tests/loads.rs`.
