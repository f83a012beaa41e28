# A failed `REINDEX DATABASE` named no index

Found by the tester of the known bugs and leads, a model (L22).

## How it showed

Format 7 never computed a GIN index's expression, so it took rows for which that fails. The upgrade's `REINDEX DATABASE` then said only "invalid input syntax for type json".

## Cause

The filling of an index passed on the expression's error as it was.

## Fix

Such an error now has the index and its table as its context. The row itself must be mended or the index dropped, as in PostgreSQL: no index can hold it, and a dump of it does not load.

## Cost

None.

## Test

`backup/an_old_gin_expression_that_fails_stops_no_reindex_or_dump.py`.
