# An unfinished check was copied

## How it showed

While `ADD CHECK` or `SET NOT NULL` looked through the old rows, `CREATE TABLE … (LIKE …)` or `CREATE DATABASE … TEMPLATE` copied its check.
The change then failed, and the copy went on refusing rows.

## Cause

The catalog did not tell such a check from one that had been added as `NOT VALID`.

## Fix

It is marked as tentative until its last commit. `LIKE` leaves it out, as it does an unfinished index. A template that has one is refused,
and nobody else may validate it.

## Tests

- `a_check_that_fails_to_be_added_is_in_no_copy_of_its_table`, in crates/sql/session/tests/migrations.rs

## Attempts to break it

A second review ran `LIKE`, `TEMPLATE` and `VALIDATE CONSTRAINT` beside a slow `ADD CHECK`, which then succeeded, failed, was cancelled, was renamed or lost its gateway.
No copy had the unfinished check. Finished ones were copied, also those added as `NOT VALID`, with a new column, with a change of type, or in the copy's own transaction.

## Cost

A check has one more field in the stored catalog.
