# A star in an assigned row was one value

## How it showed

`SET (a, b) = ROW(v.*, 1)` stored the text of the whole row `v` in `a`. `SET (a, b) = ROW(v.*)` was rejected.

## Cause

The items of the row were matched with the columns before any was bound.

## Fix

A row with a star is bound first, as a subquery is.

## Tests

`tests/stories/writes/assigned_rows.story::a_star_in_an_assigned_row_stands_for_its_columns`.

## Attempts to break it

A second review compared 30 statements with PostgreSQL: upserts, `MERGE`, views, outer joins, variables, literals and volatile calls beside the star. None stored another value. `DEFAULT` beside a star was rejected with 42601, and an array's element as a target is refused.
The first is [fixed since](default-was-rejected-beside-a-star.md).

## Cost

None.
