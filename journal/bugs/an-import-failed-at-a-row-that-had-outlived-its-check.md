# An import failed at a row that had outlived its check

## How it showed

Found by a tester of the import, a model. A table with `CHECK (a > now())` passed the import's check, and its copy then failed with 23514 at every attempt.

## Cause

PostgreSQL tests a check when a row is written, and calls it valid ever after. The importer created each valid check before the copy, so the target tested it again later.

## Fix

A check that reads the clock or the session, or calls a user's function that may, is added at the switch as `NOT VALID` (`schema/momentary.rs`). It is validated afterwards. If old rows fail it, it stays as it is, and the importer says so.

## What is left

A domain's check cannot be put off in this way: `ALTER DOMAIN … NOT VALID` was tried, and is refused with 0A000. To refuse all such domains would stop imports that work, as with `VALUE <= now()`.
`an_import_copies_rows_that_have_outlived_their_domains_check.py` is expected to fail.

## Tests

- `tests/bugs/import/an_import_copies_rows_that_have_outlived_their_check.py`

## Cost

Each such check reads its table once more, while the target is in use.
