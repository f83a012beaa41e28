# An extension hid a user's function that came before it

Found by the tester of backups and upgrades, a model.

## How it showed

After `CREATE EXTENSION unaccent`, the user's own `unaccent` was no longer called, though its schema came first.

## Cause

An extension's functions were ranked as those of `pg_catalog`.

## Fix

They are ranked by their schema's place on the path. Within that schema the user's function wins. PostgreSQL would refuse to have both there.

## Tests

`tests/stories/queries/name_resolution.story::an_extension_does_not_hide_a_users_function_before_it`.
