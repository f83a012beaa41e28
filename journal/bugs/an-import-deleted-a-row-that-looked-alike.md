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

None yet.

## Cost

None.
