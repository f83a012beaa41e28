# An import doubled the backslashes of a schema

## How it showed

With `standard_conforming_strings = off` in the source, defaults, checks and views changed their meaning.

## Cause

`pg_dump` wrote its constants by the source's setting, and its `SET` was thrown away.

## Fix

`pg_dump` gets the settings of the importer's own sessions.

## Tests

In `tests/bugs/import`: `an_import_keeps_the_backslashes_of_its_source.py`.

## Attempts to break it

None yet.

## Cost

None.
