# An unfinished change had lasting effects

## How it showed

- `ADD FOREIGN KEY … ON DELETE CASCADE` failed, and had deleted rows.
- `CREATE UNIQUE INDEX IF NOT EXISTS` succeeded on a half-built index, which was then removed.
- After its gateway had died, a `VALIDATE CONSTRAINT` kept old rows from moving for ever.

## Cause

An online change commits its index or constraint first, so that writers uphold it. Others took that for a finished one. And a validation had no lease.

## Fix

A write that would set off the action of a foreign key that is still tentative fails as a conflict, and so does a `TRUNCATE` that would cascade through it. Nobody else may validate that key.
`IF NOT EXISTS` waits for the end of the build, or fails with 40001 in a block or if the builder is gone. A spell of validation has a lease, and ends with it.

## Tests

- `a_foreign_key_that_fails_to_be_added_has_changed_no_row`, in crates/sql/session/tests/migrations.rs
- `if_not_exists_vouches_only_for_an_index_that_is_finished`, in crates/sql/session/tests/migrations.rs
- `a_validation_that_is_abandoned_ends`, in crates/sql/session/tests/migrations.rs
- `two_who_make_the_same_index_if_it_is_not_there_both_get_it` and `nobody_waits_long_for_an_index_whose_builder_is_gone`, in the same file
- tests/bugs/schema/a_foreign_key_that_fails_to_be_added_deletes_no_rows.py
- tests/bugs/schema/if_not_exists_does_not_vouch_for_a_half_built_index.py
- tests/bugs/schema/a_validation_whose_gateway_died_leaves_no_trace.py

## Attempts to break it

A second engineer, who did not write the fix, found that `LIKE` and `TEMPLATE` [copied an unfinished check](an-unfinished-check-was-copied.md).

## Cost

While a new foreign key is being validated, deleting a parent that has children gets 40001, where PostgreSQL would wait.
