# Foreign keys could be switched without a superuser

Found by a tester, a model.

## How it showed

A table's owner could undo a superuser's `DISABLE TRIGGER ALL`. A session whose role had ceased to be a superuser could create a function with `SET session_replication_role`.

## Cause

Only disabling asked for the right. The function was tested against what the session had been at its login.

## Fix

Both ask the catalog. An owner's `ENABLE TRIGGER ALL` now fails with 42501 if the table is in a foreign key, as in PostgreSQL.

## Test

`foreign_keys/turned_off::only_a_superuser_turns_foreign_keys_off` and `foreign_keys/turned_off::a_former_superuser_gives_no_function_the_setting`.
