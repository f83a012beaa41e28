# The planner panicked at a partition with its columns in another order

Found by the tester of the commit path, a model.

## How it showed

A plain join ended its connection with XX000, if the table had a partial index.

## Cause

`guess` gave the parent's conditions to the first leaf without moving their columns.

## Fix

It moves them with the same function as the real planning.

## Tests

`tests/stories/queries/joins_and_alternatives.story::a_join_with_a_partition_of_another_column_order_is_planned`.
