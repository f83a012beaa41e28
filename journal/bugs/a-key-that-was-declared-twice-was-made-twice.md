# A key that was declared twice was made twice

Found by the tester of a user's work, a model.

## How it showed

`seat int UNIQUE` with a named constraint on the same column made two constraints. After a migration had dropped the named one, the other still refused rows.

## Cause

`CREATE TABLE` added each key that was written.

## Fix

It merges equal primary and unique keys, as PostgreSQL does. So does `ADD COLUMN`. Tables that exist keep both.

## Test

`constraints/declared_constraints::a_key_that_is_declared_twice_is_one_constraint`, and the story `tests/stories/constraints/pending_checks.story`.
