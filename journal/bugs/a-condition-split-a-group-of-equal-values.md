# A condition split a group of equal values

Found by the tester of public reports, a model.

## How it showed

`WHERE buyer::text = 'box'` above a window that is partitioned by the `citext` column `buyer` left the other spelling out of the total. The same went for groups, `DISTINCT` and set operations, and for `numeric`, floats, intervals, `char(n)` and `jsonb`.

## Cause

A condition that read only the keys was moved below the operator.

## Fix

It moves only if it just compares such a key, or if the key's type is on a list of those whose equal values are identical. Other conditions are now tested after the grouping.
PostgreSQL 18 has mended this only for `citext`, so the story records its other answers as variants.

## Test

`queries/equal_and_not_the_same::a_condition_does_not_split_a_group_of_equal_values`.
