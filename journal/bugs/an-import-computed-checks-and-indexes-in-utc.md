# An import computed checks and indexes in UTC

## How it showed

Found by the testers of connectors and of open leads, both models. The copy failed a check with 23514, and a unique index on a time's day took a duplicate.

## Cause

The importer's sessions were in UTC, so that both sides print times alike. An index keeps its author's zone.

## Fix

Every session of the target takes the source's zone, and only what is compared is read in UTC. The source's sessions stay in UTC, so the comparison does not depend on two copies of the zones' rules.

## Tests

- `tests/bugs/import/an_import_copies_rows_whose_check_depends_on_the_time_zone.py`
- `tests/bugs/import/an_imported_unique_index_has_the_days_of_its_source.py`
