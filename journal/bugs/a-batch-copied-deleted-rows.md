# A batch of an online build copied deleted rows

## How it showed

Rows whose `DELETE` had been acknowledged came back at the end of a rewrite beside writers, if a checker had been replaced meanwhile.

## Cause

A batch relies on its conflict with a writer who deletes an entry that is still absent. When the checkers had forgotten, its commit compared
values at two snapshots instead, and found the entry absent at both.

## Fix

A batch pins its snapshot. If the checkers cannot judge it from there, it is made again from the rows of the present.

## Tests

- `a_batch_that_outlasts_its_checkers_adds_nothing_for_a_deleted_row`, in crates/sql/session/tests/migrations.rs
- tests/bugs/schema/a_rewrite_beside_writers_brings_no_deleted_row_back.py

## Attempts to break it

A second engineer, who did not write the fix, tried 25 rewrites and 25 index builds beside 2,600 deletes, while a checker was killed 15 times. No row
came back. It was one short run, which did not force the race.

## Cost

None to speak of.
