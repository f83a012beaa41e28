# A validation missed an orphan that was loaded with keys off

Found by the tester of schema changes, a model.

## How it showed

`VALIDATE CONSTRAINT` in a block called a key valid, although an orphan had been committed before the statement was sent.

## Cause

It read the transaction's snapshot and required nothing, since all writers were taken to uphold the key.

## Fix

It reads a fresh snapshot under the transaction's own writes, as PostgreSQL does. That costs one more snapshot.
The other design had unchecked writers touch a key that the validation requires. It gives 40001 for 23503, and the catalogs cannot vouch for that key once checkers have forgotten a long validation's snapshot.

## Test

`foreign_keys/turned_off::a_validation_finds_an_orphan_that_was_loaded_with_foreign_keys_off`.
