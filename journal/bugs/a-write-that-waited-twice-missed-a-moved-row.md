# A write that waited twice missed a moved row

## How it showed

Under PostgreSQL's READ COMMITTED, five clients changed the primary keys of three rows, and updated all three. About one in ten lone updates of a counter left rows out, and reported success.

## Cause

Such an update is [run again](a-second-run-met-new-rows.md) if its deltas are refused, and then keeps to the rows of its first run, provided that no key has moved.
It asked that only once. If it then had to wait and look again, a row that had moved during that wait seemed to have been deleted.

## Fix

A statement that keeps to its first run asks again before each further look, and starts afresh if a key has moved.

## Tests

`tests/stories/waits/rechecked_rows.story::a_write_that_waits_twice_misses_no_moved_row`.

## Attempts to break it

A second review ran 1,972 statements that waited up to five times, 305 of them three times or more: updates, deletes, `MERGE`, `FOR UPDATE`, routines and loops, in and out of a transaction block.
Meanwhile rows were deleted, locked, changed, moved, moved back, and moved to a key that another had left. No row was missed or changed twice, and no earlier insert was repeated. On 782cca0b, 21 of as many went wrong.

Two faults that 782cca0b has too came to light. Their tests are in `tests/bugs/locks`, and [the first](a-write-never-caught-up-with-moving-rows.md) and [the second](a-lone-counter-was-too-old-after-a-change-of-checkers.md) were fixed later:

- `a_joined_update_ends_while_keys_keep_moving.py`: beside six clients that move its rows without pause, an `UPDATE … FROM` of six rows took seconds, and often over ten.
- `a_lone_update_of_a_counter_outlasts_a_change_of_checkers.py`: during `scale`, such an update could get 40001, "snapshot too old".

The first test could hold by luck with ten updates, and now makes sixty. A further reader checked that change: each update has the same limit of time, so the test is stricter.

## Cost

One more question to a checker for each further wait of such a statement.
