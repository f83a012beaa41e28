# A member of a group forgot what its earlier search had found

## How it showed

A transaction's `SKIP LOCKED` found no job, and its next statement saw the count that had been raised with that job. The tester of transactions, a model, found it in 0.5.0.

## Cause

Only a first statement may follow. That was told by the lists of reads and writes being empty, and searches are in a third.

## Fix

A flag is set when the transaction is allowed into groups, and the end of any statement clears it.

## Tests

`only_a_first_statement_follows` in `crates/sql/session/tests/groups.rs`, and `tests/bugs/locks/a_member_of_a_group_keeps_to_what_its_earlier_search_found.py`.

## Cost

A transaction that begins with a statement that reads no row, such as `SELECT 1`, no longer joins a group. The manual never said that it did.
