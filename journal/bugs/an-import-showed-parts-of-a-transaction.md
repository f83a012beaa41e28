# An import showed parts of a large transaction

## How it showed

Readers of the target saw a count of rows that the source never had.

## Cause

A transaction with over 16 MB of changes was committed in parts, from when a commit could take no more.

## Fix

Its parts are sent within one transaction. If the target cannot take that, the copy starts again at a later snapshot.

## Tests

In `tests/bugs/import`: `an_import_shows_only_whole_transactions.py`.

## Attempts to break it

A second engineer, who did not write the fix, tried a transaction of 19 MB that truncates a table in its first and last parts, and in the last changes and deletes rows of the first. The result was right. No reader watched meanwhile.

## Cost

An importer that is interrupted applies such a transaction again from its start.
