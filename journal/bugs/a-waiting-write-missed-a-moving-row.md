# A waiting write missed a row whose key was changing

## How it showed

Under PostgreSQL's READ COMMITTED, eight clients changed the primary keys of three rows, and updated all three. One in 35 of the updates with a volatile condition changed only two.

## Cause

A statement that [is run again](a-second-run-met-new-rows.md) asks whether any key has moved, and then which of its rows have been deleted. To the second question a checker also named deletions that came after the statement's snapshot.
So a row that moved between the two questions was taken for deleted, and nobody looked for it under its new key.

## Fix

A checker names only the deletions up to the snapshot. A later one is found when the row is locked, and the statement then looks again.

## Tests

`tests/bugs/locks/a_waiting_write_misses_no_row_whose_key_keeps_changing.py`.

## Attempts to break it

A second review ran twelve shapes of write and lock (joins, `MERGE`, routines, loops) at two gateways, while keys were moved, swapped and cascaded, and rows deleted and inserted again.
The keys were integers, or composite with a text, and the checkers were scaled in one run. Only the lone update of a counter missed rows, [for another reason](a-write-that-waited-twice-missed-a-moved-row.md).

## Cost

A statement may take one more look, where a row is deleted just as it looks again.
