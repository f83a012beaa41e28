# A stranger's check had her function run as the importer

## How it showed

A `CHECK` in the source called `set_config` to put `public` before `pg_catalog`. Once a row had been applied, the importer's next
`pg_export_snapshot()` was hers, and ran as the target's superuser.

## Cause

A check is evaluated in the session of whoever writes the row, and could change that session's settings.

## Fix

`set_config` in a check is refused, also in a domain's and as a parameter's default. It was the only effect that a check could have.

## Tests

`tests/bugs/import/an_import_runs_no_strangers_code_as_its_user.py`.

## Attempts to break it

A second engineer, who did not write the fix, tried `set_config` within SQL and PL/pgSQL functions in checks, indexes and generated columns,
and `setval`, `pg_notify`, advisory locks, signals, a cast and a materialized view. None was carried over, and none ran as the importer on
either side.

## Cost

A table that has such a check cannot be imported, and one from an old backup takes no rows until the check is dropped.
