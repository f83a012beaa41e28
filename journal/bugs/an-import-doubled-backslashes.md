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

A second engineer, who did not write the fix, tried backslashes in defaults, arrays, `bytea`, a check and an enum, with seven settings of the source's database changed, among them `array_nulls`, `IntervalStyle` and `quote_all_identifiers`. These held. A line of a function's text that begins with `\restrict ` was dropped, by another cause. That is [fixed since](an-import-dropped-lines-of-constants.md).

## Cost

None.
