# A subtotal lost a key that had a literal

## How it showed

`to_char(day, 'YYYY-MM')` was NULL in its own subtotals.

## Cause

The select list's literal became a parameter and that of GROUP BY did not, so the two no longer matched.

## Fix

A statement with grouping sets keeps its literals.

## Tests

`queries/grouping::subtotals_keep_a_key_that_has_a_literal` in `tests/stories`.

## Attempts to break it

A second engineer, who did not write the fix, tried grouping sets in subqueries, `WITH`, unions and `INSERT`, with `HAVING`, and by alias and
position. All behaved as on PostgreSQL 15.

## Cost

Such a statement is planned for each of its texts.
