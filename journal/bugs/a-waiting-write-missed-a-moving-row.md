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

None yet.

## Cost

A statement may take one more look, where a row is deleted just as it looks again.
