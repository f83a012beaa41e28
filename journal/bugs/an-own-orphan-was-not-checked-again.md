# An orphan that its transaction had written was not checked again

Found by two testers, both models.

## How it showed

A row was inserted under `session_replication_role = replica`, updated after the reset, and committed. An old orphan could also be updated after its transaction had rewritten the table. PostgreSQL gives 23503 for both.

## Cause

PostgreSQL checks an unchanged key if the row's last version is the transaction's own. We did so only for keys that are not valid, and never after a rewrite.

## Fix

A transaction remembers that it has skipped a key, and which tables PostgreSQL would have rewritten for it. After skipping a key it makes no short writes.
The first try took every rewrite of ours for one of PostgreSQL's. An existing story failed, because from `timestamp` to `timestamptz` PostgreSQL leaves the rows alone.

## Test

`foreign_keys/turned_off::a_row_that_was_written_with_keys_off_is_checked_by_its_next_update` and `foreign_keys/old_orphans::an_orphan_is_checked_after_its_transaction_has_rewritten_the_table`.
