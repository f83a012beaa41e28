# An import deleted a row that looked alike

## How it showed

In a table without a key, two rows differed only in trailing spaces. The source deleted one, and the target kept the wrong one, so the cut-over was called off.

## Cause

Rows were compared after a cast to `text`, which trims a `bpchar`.

## Fix

They are compared by their output, byte for byte.

## Tests

`an_import_tells_rows_apart_by_their_trailing_spaces` in tests/bugs/import.

## Attempts to break it

A second review deleted rows that differed only as `1.0` and `1.00`, `0` and `-0`, a day and 24 hours, or by a space in an array. Both sides ended the same.

## Cost

None.
