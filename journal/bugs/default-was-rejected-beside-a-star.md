# DEFAULT was rejected beside a star

## How it showed

`SET (a, b) = ROW(v.*, DEFAULT)` failed with 42601.

## Cause

A row with a star was bound as one expression, in which `DEFAULT` means nothing.

## Fix

Its items are bound one by one.

## Tests

`tests/stories/writes/assigned_rows.story::default_may_stand_beside_a_star_in_an_assigned_row`.

## Attempts to break it

A second review compared eight statements with PostgreSQL, with generated and identity columns and `MERGE`. One differed, for [an older reason](an-update-through-a-view-took-the-tables-default.md).

## Cost

None.
