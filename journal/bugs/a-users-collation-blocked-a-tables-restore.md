# A user's collation or an extension's type blocked a table's restore

Found by the tester of backups and upgrades; public reports, a model.

## How it showed

`restore --table` said that the collation or `citext` did not exist.

## Cause

It wrote a collation's stored form, and an extension's type without its schema.

## Fix

Both are named by the living catalog. A collation that is gone gives way to the built-in one that it was like.

## Test

`backup/a_table_with_a_users_collation_or_citext_is_restored_alone.py`.
