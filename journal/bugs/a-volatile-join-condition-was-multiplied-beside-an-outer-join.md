# A volatile join condition was multiplied beside an outer join

Found by a tester of the fixes, a model.

## How it showed

An order was charged once for each ticket if its join was a left one, lay under an outer join, or was the source of a `MERGE`.

## Cause

[The first fix](a-volatile-condition-on-two-tables-was-multiplied.md) looked only at the topmost inner joins, and only where a statement has a `WHERE`.

## Fix

`bind/pairing.rs` visits every join, also for `MERGE`. If a condition's inputs cannot be singled out, its answers are remembered for each pair of its own join's rows.

## Test

`volatile_functions/number_of_calls::a_volatile_join_condition_beside_an_outer_join_or_in_a_merge_is_not_multiplied`.
