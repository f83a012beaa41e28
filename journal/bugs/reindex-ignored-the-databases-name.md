# REINDEX DATABASE ignored its name

## How it showed

Given another database's name, it rebuilt the indexes of the session's own.

## Cause

The name was never read.

## Fix

Any other name is refused with 0A000, as in PostgreSQL. So it is for `REINDEX SYSTEM`.

## Tests

`tests/stories/indexes/expressions_and_rebuilds.story::reindex_of_another_database_is_refused`.

## Attempts to break it

A second review tried quoted and unknown names, `SYSTEM` and `CONCURRENTLY`, as the owner and as a stranger. All were answered as by PostgreSQL.

## Cost

None.
